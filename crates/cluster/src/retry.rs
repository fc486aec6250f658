//! Requests that must succeed, and soon.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_env::Env;
use tidemark_storage::Error;

const MAX_IN_FLIGHT: u32 = 8;
const MIN_TIMEOUT: Duration = Duration::from_millis(250);

/// Starts `attempt` again and again, without waiting for earlier ones, until one succeeds. Storage
/// takes most of a lease to give up on a request that hangs, which is too long here.
pub(crate) async fn persist<T, F>(env: &Env, lease: Duration, attempt: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, Error>>,
{
    let timeout = (lease / 8).max(MIN_TIMEOUT);
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(env.timeout(timeout * MAX_IN_FLIGHT, attempt()));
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

/// Turns "not found" into `None`, which [`persist`] takes for a success.
pub(crate) fn if_found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::NotFound) => Ok(None),
        other => other.map(Some),
    }
}
