//! Overlapping retries, for the requests that leases depend on.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_env::Env;
use tidemark_storage::Error;

use crate::constants::{MAX_ATTEMPTS_IN_FLIGHT, MIN_RETRY_INTERVAL};

/// Starts `attempt` every eighth of a lease, without waiting for earlier ones, until one succeeds.
/// Storage takes most of a lease to give up on a request that hangs, which is too long here.
pub(crate) async fn retry_until_available<T, F>(
    env: &Env,
    lease: Duration,
    attempt: impl Fn() -> F,
) -> T
where
    F: Future<Output = Result<T, Error>>,
{
    let timeout = (lease / 8).max(MIN_RETRY_INTERVAL);
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(env.timeout(timeout * MAX_ATTEMPTS_IN_FLIGHT, attempt()));
        let success = async {
            while let Some(outcome) = attempts.next().await {
                match outcome {
                    Ok(Ok(output)) => return output,
                    Ok(Err(error)) => tracing::debug!(%error, "a request failed"),
                    Err(_) => tracing::debug!("a request got no answer"),
                }
            }
            std::future::pending().await
        };
        if let Ok(output) = env.timeout(timeout, success).await {
            return output;
        }
    }
}

/// Turns "not found" into `None`, which [`retry_until_available`] takes for a success.
pub(crate) fn if_found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::NotFound) => Ok(None),
        other => other.map(Some),
    }
}
