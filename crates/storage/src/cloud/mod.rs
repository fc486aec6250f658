//! S3, GCS and Azure, through the `object_store` crate.
//!
//! `providers` reads the URL and the variables. `credential_refresh` renews the keys in the background,
//! which may come from an `aws_profile`. Requests go through `http` to a `connection_pool`.
//! `operation` tells storage's own answers from others, and `diagnosis` names the cause of each failure,
//! after `redaction`.

mod aws_profile;
mod connection_pool;
mod credential_refresh;
mod diagnosis;
mod etag_quoting;
mod http;
mod operation;
mod providers;
mod redaction;

use std::ops::Range;
use std::sync::{Arc, Once};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion,
};
use tidemark_env::{Env, Pool};

use self::etag_quoting::EtagQuoting;
use self::http::Http;
use self::providers::{AnyError, Location, Provider};
use crate::constants::{
    BODY_PIECE_BYTES, IDLE_LONG_CONNECTIONS, IDLE_SHORT_CONNECTIONS, LONG_CONNECTION_BYTES,
    LONG_RANGE_BYTES,
};
use crate::{Bucket, Condition, Error, Listed, Object, OnBody, Tag, TooLarge, Visitor};

/// A [`Bucket`] at a cloud provider, or at anything that speaks S3.
pub struct Cloud {
    /// For each thread of [`Pool::Storage`], since a connection runs on the thread that opened it.
    clients: Arc<[Client]>,
    io: Env,
    provider: Provider,
    http: Http,
    quoting: Arc<EtagQuoting>,
    versions_warning: Once,
}

struct Client {
    store: Arc<dyn ObjectStore>,
    /// The same objects, for long ranges.
    bulk: Arc<dyn ObjectStore>,
}

/// The storage URL cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use this storage URL: {0}")]
pub struct OpenError(String);

impl Cloud {
    /// Opens `s3://bucket/prefix`, `gs://bucket/prefix`, `az://container/prefix`, or
    /// `http(s)://host:port/bucket/prefix` for another S3 server. Credentials and options come from
    /// the provider's usual variables, files and metadata service.
    ///
    /// Requests run on [`Pool::Storage`], whoever makes them. Otherwise a connection that a
    /// compaction opened would go on running on its threads when a lease renewal reuses it.
    pub fn open(url: &str, io: Env) -> Result<Self, OpenError> {
        Self::open_within(url, io, u64::MAX)
    }

    /// As [`Cloud::open`], with about `idle_bytes` at most in the large buffers of idle connections.
    pub fn open_within(url: &str, io: Env, idle_bytes: u64) -> Result<Self, OpenError> {
        let idle_long = (idle_bytes / LONG_CONNECTION_BYTES).clamp(1, IDLE_LONG_CONNECTIONS);
        let open = || -> Result<_, AnyError> {
            let location = Location::parse(url)?;
            let http = Http::new(io.clone(), location.provider);
            let connect = location.connector(&http, &io)?;
            let open = |idle_connections: usize| -> Result<_, AnyError> {
                let store = connect(idle_connections.div_ceil(io.storage_threads()).to_string())?;
                Ok(Arc::new(PrefixStore::new(store, location.prefix.clone())))
            };
            let client = |_| {
                Ok(Client { store: open(IDLE_SHORT_CONNECTIONS)?, bulk: open(idle_long as usize)? })
            };
            let clients = (0..io.storage_threads()).map(client).collect::<Result<_, AnyError>>()?;
            Ok(Self::new(clients, io.clone(), location.provider, http))
        };
        open().map_err(|error| OpenError(redaction::redact(&error.to_string())))
    }

    /// An empty bucket in this process's memory, for tests.
    pub fn in_memory(io: Env) -> Self {
        let store = Arc::new(InMemory::new());
        let client = |_| Client { store: store.clone(), bulk: store.clone() };
        let http = Http::new(io.clone(), Provider::S3);
        Self::new((0..io.storage_threads()).map(client).collect(), io, Provider::S3, http)
    }

    fn new(clients: Arc<[Client]>, io: Env, provider: Provider, http: Http) -> Self {
        Self { clients, io, provider, http, quoting: Arc::default(), versions_warning: Once::new() }
    }

    /// GCS gives every object a version, so there this cannot be seen.
    fn warn_if_versions_are_kept(&self, written: &Tag) {
        let is_kept = written.version.as_ref().is_some_and(|version| version != "null");
        if is_kept && self.provider != Provider::Gcs {
            self.versions_warning.call_once(|| {
                tracing::warn!(
                    "this bucket keeps old versions, and each node rewrites its lease every second: \
                     it needs a lifecycle rule that expires old versions under cluster/ \
                     (see docs/storage.md)"
                );
            });
        }
    }

    async fn request<T, F>(
        &self,
        request: impl FnOnce(Arc<dyn ObjectStore>) -> F + Send + 'static,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send,
    {
        self.request_with(|client| &client.store, request).await
    }

    async fn request_with<T, F>(
        &self,
        pick: fn(&Client) -> &Arc<dyn ObjectStore>,
        request: impl FnOnce(Arc<dyn ObjectStore>) -> F + Send + 'static,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send,
    {
        let (clients, io) = (self.clients.clone(), self.io.clone());
        let request = async move { request(pick(&clients[io.storage_thread()]).clone()).await };
        self.io.spawn_on(Pool::Storage, request.boxed()).await.map_err(diagnosis::of_request)
    }
}

async fn whole(result: GetResult) -> object_store::Result<Object> {
    let tag = Tag { etag: result.meta.e_tag.clone(), version: result.meta.version.clone() };
    Ok(Object { bytes: result.bytes().await?, tag })
}

#[async_trait]
impl Bucket for Cloud {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        let path = Path::from(path);
        let options = GetOptions::new().with_if_none_match(unless.and_then(|tag| tag.etag.clone()));
        self.request(|store| async move { whole(store.get_opts(&path, options).await?).await })
            .await
    }

    async fn get_within(
        &self,
        path: &str,
        max_bytes: u64,
    ) -> Result<Result<Object, TooLarge>, Error> {
        let path = Path::from(path);
        self.request(move |store| async move {
            let result = store.get(&path).await?;
            match result.meta.size {
                size_bytes if size_bytes > max_bytes => Ok(Err(TooLarge { size_bytes })),
                _ => whole(result).await.map(Ok),
            }
        })
        .await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.download(path, range, Arc::new(|| Box::new(()))).await
    }

    async fn download(
        &self,
        path: &str,
        range: Range<u64>,
        on_body: OnBody,
    ) -> Result<Bytes, Error> {
        let path = Path::from(path);
        let is_long = range.end.saturating_sub(range.start) > LONG_RANGE_BYTES;
        let pick: fn(&Client) -> &_ = if is_long { |it| &it.bulk } else { |it| &it.store };
        self.request_with(pick, |store| async move {
            let options = GetOptions::new().with_range(Some(range.clone()));
            let error = match store.get_opts(&path, options).await {
                Ok(result) => {
                    let _allocated = on_body();
                    return result.bytes().await;
                }
                Err(error @ object_store::Error::Generic { .. }) => error,
                Err(other) => return Err(other),
            };
            // A range beyond a truncated object's end has no error class of its own, and must not
            // pass for an outage.
            let text = error.to_string();
            let beyond_end = ["416 Range Not Satisfiable", "InvalidRange", "Invalid range"];
            if beyond_end.iter().any(|sign| text.contains(sign))
                && store.head(&path).await?.size <= range.start
            {
                return Ok(Bytes::new());
            }
            Err(error)
        })
        .await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        let path = Path::from(path);
        let mode = match condition {
            Condition::None => PutMode::Overwrite,
            Condition::Absent => PutMode::Create,
            Condition::Is(tag) => PutMode::Update(UpdateVersion {
                e_tag: tag.etag.clone(),
                version: tag.version.clone(),
            }),
        };
        let pieces = bytes.chunks(BODY_PIECE_BYTES).map(|piece| bytes.slice_ref(piece));
        let body = PutPayload::from_iter(pieces);
        let quoting = (self.provider == Provider::S3).then(|| self.quoting.clone());
        let put = self.request(|store| async move {
            match (mode, quoting) {
                (PutMode::Update(expected), Some(quoting)) => {
                    quoting.replace(&store, &path, body, expected).await
                }
                (mode, _) => store.put_opts(&path, body, mode.into()).await,
            }
        });
        let tag = put.await.map(|result| Tag { etag: result.e_tag, version: result.version })?;
        self.warn_if_versions_are_kept(&tag);
        Ok(tag)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let prefix = Path::from(prefix);
        let listing = move |store: Arc<dyn ObjectStore>| {
            let objects = store.list(Some(&prefix));
            objects
                .map_ok(|meta| Listed {
                    path: meta.location.into(),
                    size_bytes: meta.size,
                    etag: meta.e_tag,
                })
                .try_collect::<Vec<_>>()
        };
        let mut listed = self.request(listing).await?;
        listed.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(listed)
    }

    async fn walk(&self, prefix: &str, visit: Visitor) -> Result<(), Error> {
        let prefix = Path::from(prefix);
        let walk = move |store: Arc<dyn ObjectStore>| {
            store
                .list(Some(&prefix))
                .map_ok(move |meta| visit(meta.location.as_ref()))
                .try_collect()
        };
        self.request(walk).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        let paths: Vec<_> = paths.iter().map(|path| Ok(Path::from(path.as_str()))).collect();
        self.request(|store| async move {
            let mut results = store.delete_stream(futures::stream::iter(paths).boxed());
            let mut outcome = Ok(());
            while let Some(result) = results.next().await {
                if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                    outcome = outcome.and(result.map(drop));
                }
            }
            outcome
        })
        .await
    }

    fn write_interval(&self) -> Duration {
        self.http.write_interval()
    }
}
