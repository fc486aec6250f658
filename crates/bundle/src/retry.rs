//! Requests that all of a node's commits wait for.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use tidemark_env::{Backoff, Env};
use tidemark_storage::Error;

use crate::constants::{BACKOFF, HEDGE_AFTER, HEDGE_BYTES_PER_S};

/// Repeats `request` until it succeeds. If that is slow, a second series of requests runs beside the first.
pub(crate) async fn hedged<T, F: Future<Output = Result<T, Error>>>(
    env: &Env,
    size_bytes: usize,
    request: impl Fn() -> F,
) -> T {
    let insist = async |delay: Option<Duration>| {
        if let Some(delay) = delay {
            env.sleep(delay).await;
        }
        let mut backoff = Backoff::new(BACKOFF[0], BACKOFF[1]);
        loop {
            match request().await {
                Ok(output) => return output,
                Err(error) => tracing::debug!(%error, "trying again"),
            }
            backoff.wait(env).await;
        }
    };
    let delay = HEDGE_AFTER + Duration::from_secs_f64(size_bytes as f64 / HEDGE_BYTES_PER_S);
    select(pin!(insist(None)), pin!(insist(Some(delay)))).await.factor_first().0
}
