//! Turns a tree's errors and timeouts into the protocol's refusals.

use std::time::Duration;

use tidemark_env::Env;
use tidemark_protocol::{Reason, Refusal};
use tidemark_tree::Error;

/// `CorruptionLog::refuse` does the same, and also reports corruption to operators.
pub(crate) fn refusal(error: Error) -> Refusal {
    let reason = match error {
        Error::Unavailable(_) | Error::Outdated | Error::SpillLost => Reason::Unavailable,
        Error::NoRoom | Error::TooManyFiles => Reason::Busy,
        Error::Corrupt { .. } => Reason::Corrupt,
        Error::UnknownFormat(_) => Reason::OldFormat,
        Error::Superseded => Reason::NotPrimary,
    };
    Refusal::new(reason, error.to_string())
}

pub(crate) fn unknown_store() -> Refusal {
    Refusal::new(Reason::UnknownStore, "the partition was never opened, or was dropped")
}

/// Cancels `work` after `timeout`, and blames object storage: nothing else can take that long.
pub(crate) async fn with_storage_timeout<T>(
    env: &Env,
    timeout: Duration,
    work: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let timed_out = |_| {
        let message = format!("object storage has not answered in {timeout:.0?}");
        Err(Refusal::new(Reason::Unavailable, message))
    };
    env.timeout(timeout, work).await.unwrap_or_else(timed_out)
}
