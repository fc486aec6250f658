//! The exit codes, and which error gives which.

use std::io;
use std::process::ExitCode;

use tidemark_client::{Error, LogError};
use tidemark_rpc::CallError;

pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed, or not confirmed
  2  the arguments are wrong
  3  there is no such key, store, job or object
  4  a node or the storage did not answer in time: try again
  5  an object is corrupt
  6  the token is missing, does not allow this, or would be sent unencrypted; or Kafka refused the login
  7  `status` has found something wrong
  8  `verify` found no fault, but left a partition uncompared";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    Failed = 1,
    Usage = 2,
    Absent = 3,
    Unavailable = 4,
    Corrupt = 5,
    Denied = 6,
    Unhealthy = 7,
    #[cfg(any(feature = "kafka", feature = "lab"))]
    Uncompared = 8,
}

/// An error with a code of its own.
#[derive(Debug, thiserror::Error)]
#[error("{1}")]
struct Coded(Exit, String);

impl Exit {
    pub fn because(self, why: impl Into<String>) -> anyhow::Error {
        Coded(self, why.into()).into()
    }

    pub fn of(error: &anyhow::Error) -> Self {
        let called = error.downcast_ref::<CallError>().cloned().map(Error::from);
        let logged = error.downcast_ref::<LogError>().cloned().map(Error::from);
        let from_client =
            called.or(logged).or(error.downcast_ref().cloned()).map(|error| match error {
                Error::Invalid(_) => Self::Usage,
                Error::Retry(_) | Error::Reopen(_) => Self::Unavailable,
                Error::Corrupt(_) => Self::Corrupt,
                Error::Denied(_) => Self::Denied,
                Error::Fenced(_) => Self::Failed,
            });
        let from_tree = error.downcast_ref().map(|error| match error {
            tidemark_tree::Error::Corrupt { .. } => Self::Corrupt,
            _ => Self::Unavailable,
        });
        let from_storage = error.downcast_ref().map(|error| match error {
            tidemark_storage::Error::Refused(_) => Self::Failed,
            _ => Self::Unavailable,
        });
        let own = error.downcast_ref().map(|Coded(exit, _)| *exit);
        own.or(from_client).or(from_tree).or(from_storage).unwrap_or(Self::Failed)
    }
}

/// For an error of work on a log, which is refused for what the log or the store has, and not for
/// the command's arguments.
pub fn log_work_error(error: Error) -> anyhow::Error {
    match error {
        Error::Invalid(_) => Exit::Failed.because(error.to_string()),
        _ => operator_error(error),
    }
}

/// An operator has no task to open again.
pub fn operator_error(error: Error) -> anyhow::Error {
    match error {
        Error::Reopen(why) => Exit::Unavailable.because(why),
        _ => error.into(),
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// Prints the error, unless it is a broken pipe, as from `| head`.
pub fn report(error: anyhow::Error) -> ExitCode {
    if error.is::<Closed>() {
        return ExitCode::SUCCESS;
    }
    if crate::logging::is_json() {
        tracing::error!("{error:#}");
    } else {
        crate::log_queue::write_line(&format!("error: {error:#}"));
    }
    Exit::of(&error).into()
}

#[derive(Debug, thiserror::Error)]
#[error("the output was closed")]
struct Closed;

/// For an error in writing to stdout.
pub fn stdout_error(error: io::Error) -> anyhow::Error {
    if error.kind() == io::ErrorKind::BrokenPipe { Closed.into() } else { error.into() }
}
