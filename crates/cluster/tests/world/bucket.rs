//! Object storage that takes 20 to 200 ms a request, and fails as told.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bundle::BundleId;
use tidemark_env::Env;
use tidemark_storage::{Bucket, Condition, Error, Listed, Object, Tag};
use xxhash_rust::xxh3::xxh3_64;

/// Nobody can read it.
pub const BAD_FILE: &str = "files/0";

/// Whether it is a heartbeat or a trial upload.
pub fn is_never_read(path: &str) -> bool {
    path.starts_with("cluster/heartbeats/") || path.starts_with("files/trial-")
}

#[derive(Clone, Copy, Default)]
pub struct Faults {
    /// No request is answered.
    pub cut: bool,
    /// It is `cut` from its first PUT on whose path starts so.
    pub cut_at_put: Option<&'static str>,
    pub writes_fail: bool,
    /// Only the PUTs that have a body and no condition.
    pub uploads_fail: bool,
    pub reads_fail: bool,
    pub file_reads_fail: bool,
    /// Its node keeps trying them.
    pub file_listings_fail: bool,
    /// Every PUT under `files/`.
    pub file_writes_fail: bool,
    /// This many GETs in a hundred fail.
    pub failing_reads_percent: u64,
    pub listing_delay: Duration,
    /// Listings and GETs differ in the quotes around ETags, as on Azure.
    pub quotes_differ: bool,
    /// Reads of the placement fail, and all else works.
    pub placement_hidden: bool,
    pub answer_delay: Duration,
    /// Only heartbeats wait this long, as for a bucket that has no lease.
    pub heartbeat_delay: Duration,
    /// This many heartbeats in a hundred hang.
    pub heartbeat_hang_percent: u64,
    /// This many requests in a hundred hang, lose their answer, or are applied again much later.
    pub flaky_percent: u64,
}

#[derive(Default)]
pub struct Store {
    pub objects: BTreeMap<String, Object>,
    pub requests: BTreeMap<&'static str, u64>,
}

/// One node's way to the store.
pub struct Link {
    pub env: Env,
    pub store: Arc<Mutex<Store>>,
    pub faults: Mutex<Faults>,
}

impl Link {
    async fn request<T: Send>(
        &self,
        kind: &'static str,
        apply: impl Fn(&mut Store) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        *self.store.lock().requests.entry(kind).or_default() += 1;
        let one_way = || self.env.sleep(Duration::from_millis(10 + self.env.random() % 91));
        one_way().await;
        let faults = *self.faults.lock();
        let flaw = (self.env.random() % 100 < faults.flaky_percent).then(|| self.env.random() % 3);
        if faults.cut || flaw == Some(0) {
            std::future::pending::<()>().await;
        }
        if faults.writes_fail && kind == "PUT" {
            return Err(Error::Unavailable("writes fail".into()));
        }
        let percent = faults.failing_reads_percent;
        if kind == "GET" && (faults.reads_fail || percent > 0 && self.env.random() % 100 < percent)
        {
            return Err(Error::Unavailable("reads fail".into()));
        }
        let answer = apply(&mut self.store.lock());
        if flaw == Some(1) {
            let delay = self.env.sleep(Duration::from_millis(self.env.random() % 20_000));
            let store = self.store.clone();
            self.env.detach(async move {
                delay.await;
                let _ = apply(&mut store.lock());
            });
        }
        one_way().await;
        if !faults.answer_delay.is_zero() {
            self.env.sleep(faults.answer_delay).await;
        }
        if flaw == Some(2) { Err(Error::Unavailable("the answer was lost".into())) } else { answer }
    }
}

#[async_trait]
impl Bucket for Link {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        if self.faults.lock().placement_hidden && path == "cluster/placement" {
            return Err(Error::Unavailable("it is hidden".into()));
        }
        let (path, unless) = (path.to_owned(), unless.cloned());
        let get = move |store: &mut Store| match store.objects.get(&path) {
            Some(object) if Some(&object.tag) == unless.as_ref() => Err(Error::ConditionFailed),
            found => found.cloned().ok_or(Error::NotFound),
        };
        self.request("GET", get).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        if BundleId::of_path(path).is_some() {
            return Ok(self.get(path, None).await?.bytes.slice(range.start as usize..));
        }
        if self.faults.lock().file_reads_fail || path == BAD_FILE {
            return Err(Error::Unavailable("reads of files fail".into()));
        }
        self.request("GET", |_| Ok(Bytes::new())).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        let Faults { heartbeat_delay: delay, heartbeat_hang_percent: percent, .. } =
            *self.faults.lock();
        if self.faults.lock().cut_at_put.is_some_and(|it| path.starts_with(it)) {
            self.faults.lock().cut = true;
        }
        if self.faults.lock().file_writes_fail && path.starts_with("files/") {
            return Err(Error::Unavailable("writes of files fail".into()));
        }
        if is_never_read(path) {
            if self.faults.lock().uploads_fail && !bytes.is_empty() {
                return Err(Error::Unavailable("uploads fail".into()));
            }
            if percent > 0 && self.env.random() % 100 < percent {
                std::future::pending::<()>().await;
            }
            if !delay.is_zero() {
                self.env.sleep(delay).await;
            }
        }
        let expected = match condition {
            Condition::Is(tag) => Some(Some(tag.clone())),
            Condition::Absent => Some(None),
            Condition::None if bytes.is_empty() || is_never_read(path) => None,
            Condition::None if BundleId::of_path(path).is_some() => None,
            Condition::None => unreachable!("leases and placements change only by swap"),
        };
        // As in S3, the same bytes get the same tag.
        let tag = Tag { etag: Some(xxh3_64(&bytes).to_string()), version: None };
        let (path, object) = (path.to_owned(), Object { bytes, tag });
        let put = move |store: &mut Store| {
            let found = store.objects.get(&path).map(|object| &object.tag);
            if expected.as_ref().is_some_and(|expected| found != expected.as_ref()) {
                return Err(Error::ConditionFailed);
            }
            store.objects.insert(path.clone(), object.clone());
            Ok(object.tag.clone())
        };
        self.request("PUT", put).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        if self.faults.lock().file_listings_fail && prefix.starts_with("files/") {
            return Err(Error::Unavailable("listings of files fail".into()));
        }
        let (prefix, delay) = (prefix.to_owned(), self.faults.lock().listing_delay);
        if !delay.is_zero() {
            self.env.sleep(delay).await;
        }
        let quote = if self.faults.lock().quotes_differ { "\"" } else { "" };
        let line = move |(path, object): (&String, &Object)| Listed {
            path: path.clone(),
            size_bytes: object.bytes.len() as u64,
            etag: object.tag.etag.as_ref().map(|etag| format!("{quote}{etag}{quote}")),
        };
        let list = move |store: &mut Store| {
            Ok(store
                .objects
                .iter()
                .filter(|(path, _)| path.starts_with(&prefix))
                .map(line)
                .collect())
        };
        let listed: Vec<_> = self.request("LIST", list).await?;
        // Each further page of a thousand objects takes 200 ms.
        for _ in listed.chunks(1000).skip(1).filter(|page| page[0].path.starts_with("manifests/")) {
            self.env.sleep(Duration::from_millis(200)).await;
        }
        Ok(listed)
    }

    /// The first object shows before the later pages have come.
    async fn walk(&self, prefix: &str, visit: tidemark_storage::Visitor) -> Result<(), Error> {
        let first = self.store.lock().objects.keys().find(|it| it.starts_with(prefix)).cloned();
        first.iter().for_each(|path| visit(path));
        self.list(prefix).await.map(|listed| listed.iter().for_each(|it| visit(&it.path)))
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        let paths = paths.to_vec();
        let delete = move |store: &mut Store| {
            store.objects.retain(|path, _| !paths.contains(path));
            Ok(())
        };
        self.request("DELETE", delete).await
    }
}
