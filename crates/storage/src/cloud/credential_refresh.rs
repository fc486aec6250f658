//! Refreshes credentials in the background, so that no request waits for their source or fails
//! with it.
//!
//! `object_store` fetches new keys inside a request once the old ones have four or five minutes left,
//! and fails the request if that fails. Here requests use the last keys that were fetched. Whether
//! those have expired is left to the provider, which refuses them then.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::CredentialProvider;
use tidemark_env::{Backoff, Env, Spawned};
use tokio::sync::watch;

use super::diagnosis;
use super::providers::Provider;
use crate::Error;
use crate::constants::{
    CREDENTIAL_FETCH_TIMEOUT, CREDENTIAL_POLL_INTERVAL, CREDENTIAL_WARN_INTERVAL,
};

type Source<T> = Arc<dyn CredentialProvider<Credential = T>>;
/// The keys and when to fetch them again, or an error that quotes no secret.
type Fetch<T> = dyn Fn() -> BoxFuture<'static, Result<(Arc<T>, Duration), Error>> + Send + Sync;
/// `None` until the first fetch has ended. Keys are never replaced by an error.
type Latest<T> = Option<Result<Arc<T>, Error>>;

pub(crate) struct Refreshing<T> {
    io: Env,
    fetch: Arc<Fetch<T>>,
    latest: watch::Sender<Latest<T>>,
    /// The first request starts it, so a bucket whose requests are not signed asks for no keys.
    task: OnceLock<Spawned<()>>,
}

impl<T: Send + Sync + 'static> Refreshing<T> {
    pub fn provider(io: &Env, fetch: Arc<Fetch<T>>) -> Source<T> {
        let (latest, task) = Default::default();
        Arc::new(Self { io: io.clone(), fetch, latest, task })
    }

    /// For one of `object_store`'s own sources.
    pub fn around(io: &Env, provider: Provider, source: &Source<T>) -> Source<T> {
        let source = source.clone();
        let fetch = move || {
            let source = source.clone();
            let diagnose = move |error| diagnosis::of_credentials(provider, &error);
            let keys = async move { source.get_credential().await.map_err(diagnose) };
            keys.map(|keys| Ok((keys?, CREDENTIAL_POLL_INTERVAL))).boxed()
        };
        Self::provider(io, Arc::new(fetch))
    }
}

async fn refresh<T>(io: Env, fetch: Arc<Fetch<T>>, latest: watch::Sender<Latest<T>>) {
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(5));
    let mut warned_at = None;
    loop {
        let timed_out = |_| {
            Error::Unavailable(format!(
                "no credentials: their source gave no answer in {CREDENTIAL_FETCH_TIMEOUT:?}"
            ))
        };
        match io.timeout(CREDENTIAL_FETCH_TIMEOUT, fetch()).await.map_err(timed_out).flatten() {
            Ok((keys, interval)) => {
                latest.send_replace(Some(Ok(keys)));
                if warned_at.take().is_some() {
                    tracing::info!("credentials are refreshed again");
                }
                backoff.reset();
                io.sleep(interval).await;
            }
            Err(error) => {
                if warned_at.is_none_or(|at| io.now() - at >= CREDENTIAL_WARN_INTERVAL) {
                    warned_at = Some(io.now());
                    tracing::warn!(%error, "cannot refresh credentials; keeping any earlier ones");
                }
                if !matches!(*latest.borrow(), Some(Ok(_))) {
                    latest.send_replace(Some(Err(error)));
                }
                backoff.wait(&io).await;
            }
        }
    }
}

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for Refreshing<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let Self { io, fetch, latest, task } = self;
        task.get_or_init(|| io.spawn(refresh(io.clone(), fetch.clone(), latest.clone())));
        let keys =
            latest.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        let keys = keys.expect("the sender is a part of self");
        keys.map_err(|why| object_store::Error::Generic {
            store: "credentials",
            source: why.into(),
        })
    }
}

/// Shows no keys.
impl<T> fmt::Debug for Refreshing<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Refreshing")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn old_keys_serve_through_errors_and_hangs_until_new_ones_come() {
        let (env, fetches) = (Env::seeded(1), Arc::new(AtomicU32::new(0)));
        let counted = fetches.clone();
        let fetch = move || match counted.fetch_add(1, Relaxed) {
            0 | 2 => async { Err(Error::Refused("refused".into())) }.boxed(),
            1 => async { Ok((Arc::new("old"), CREDENTIAL_POLL_INTERVAL)) }.boxed(),
            3 => std::future::pending().boxed(),
            _ => async { Ok((Arc::new("new"), CREDENTIAL_POLL_INTERVAL)) }.boxed(),
        };
        let provider = Refreshing::provider(&env, Arc::new(fetch));
        env.sleep(CREDENTIAL_FETCH_TIMEOUT).await;
        assert_eq!(fetches.load(Relaxed), 0);
        assert!(provider.get_credential().await.unwrap_err().to_string().contains("refused"));
        let mut seen = Vec::new();
        for _ in 0..60 {
            env.sleep(Duration::from_secs(1)).await;
            seen.push(*provider.get_credential().now_or_never().unwrap().unwrap());
        }
        seen.dedup();
        assert_eq!(seen, ["old", "new"]);
    }
}
