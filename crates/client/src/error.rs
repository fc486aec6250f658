//! Errors, and which of them the refusals of nodes and of the log become.

use tidemark_protocol::wire::Description;
use tidemark_protocol::{Invalid, PartitionId, Reason};
use tidemark_rpc::CallError;

use crate::LogError;

/// What went wrong, by what the caller should do next.
///
/// "Nothing changed" is about rows and commits. An open that fails in any way may have fenced the last owner.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A newer owner has the task. Drop it; open it again only if it is still assigned here.
    ///
    /// If it is, do open it: a rebuild fences an owner too.
    #[error("fenced: {0}")]
    Fenced(String),
    /// A commit's outcome is unknown, or the log is away. Drop the task and open it again: the log decides.
    ///
    /// From an open, a drop, a rebuild or a restore: it may take effect, now or later. Call it again to finish.
    #[error("open the task again: {0}")]
    Reopen(String),
    /// Nothing changed. Try the same call again.
    #[error("try again: {0}")]
    Retry(String),
    /// Nothing changed. Fix the input.
    #[error("{0}")]
    Invalid(String),
    /// Nothing changed. The token, or the login to the log, is missing, wrong or does not allow this.
    #[error("denied: {0}")]
    Denied(String),
    /// The store or the log is corrupt, or they do not belong together. Call an operator.
    #[error("corrupt: {0}")]
    Corrupt(String),
}

impl Error {
    /// A node's reply breaks the protocol.
    pub(crate) fn malformed(what: &str) -> Self {
        Self::Corrupt(format!("a node's reply is malformed: {what}"))
    }

    /// For a snapshot's failure once its commit is saved.
    pub(crate) fn after_commit(self) -> Self {
        match self {
            Self::Invalid(why) | Self::Denied(why) => {
                Self::Reopen(format!("a commit was made, but its snapshot was refused: {why}"))
            }
            error => error,
        }
    }

    /// For a failure once a drop has been sent. Nothing can call that back, so it is no [`Error::Retry`].
    #[must_use]
    pub fn after_drop(self, partition: &PartitionId) -> Self {
        self.in_doubt(partition, "dropped")
    }

    /// The same for any request after which the partition may be `changed`.
    pub(crate) fn in_doubt(self, partition: &PartitionId, changed: &str) -> Self {
        match self {
            Self::Retry(why) => Self::Reopen(format!(
                "{partition} may be {changed} already, or once storage answers. Run this again to \
                 finish: {why}"
            )),
            other => other,
        }
    }

    /// For a partition whose `description` says that it does not exist.
    pub fn absent(partition: &PartitionId, description: &Description) -> Self {
        Self::Invalid(match description.can_be_put_back {
            true => format!(
                "{partition} was dropped for a replay that has not begun. Its rows are kept: \
                 rebuild it, or start its job"
            ),
            false => format!("{partition} was never opened, or was dropped"),
        })
    }

    /// As `From`, for an owner: a store that it opened is unknown only if it has been dropped.
    pub(crate) fn for_owner(error: CallError) -> Self {
        match reason(&error) {
            Some(Reason::UnknownStore) => Self::Fenced(format!("the store was dropped: {error}")),
            _ => error.into(),
        }
    }
}

/// Why the node refused, if it did.
pub(crate) fn reason(error: &CallError) -> Option<Reason> {
    match error {
        CallError::Refused(refusal) => Some(refusal.reason()),
        CallError::Unreachable(_) | CallError::TimedOut => None,
    }
}

/// Whether sending the same request again cannot help.
pub(crate) fn is_final(error: &CallError) -> bool {
    use Reason::{
        Corrupt, Denied, Fenced, Invalid, Mismatch, OldFormat, UnknownSnapshot, UnknownStore,
    };
    matches!(
        reason(error),
        Some(
            Invalid
                | UnknownStore
                | Fenced
                | Corrupt
                | Mismatch
                | Denied
                | OldFormat
                | UnknownSnapshot
        )
    )
}

impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        let message = error.to_string();
        match reason(&error) {
            Some(
                Reason::Invalid
                | Reason::UnknownStore
                | Reason::OldFormat
                | Reason::UnknownSnapshot,
            ) => Self::Invalid(message),
            Some(Reason::Fenced) => Self::Fenced(message),
            // Nodes before format 3 call a later format corrupt, and a drop would take their word.
            Some(Reason::Corrupt) if message.contains("its format is unknown") => {
                Self::Invalid(format!("upgrade the node, and drop nothing: {message}"))
            }
            Some(Reason::Corrupt | Reason::Mismatch) => Self::Corrupt(message),
            Some(Reason::Denied) => Self::Denied(message),
            _ => Self::Retry(message),
        }
    }
}

impl From<LogError> for Error {
    fn from(error: LogError) -> Self {
        let message = error.to_string();
        match error {
            LogError::Fenced => Self::Fenced(message),
            LogError::Unavailable(_) => Self::Reopen(message),
            LogError::Lost(_) => Self::Corrupt(message),
            LogError::Invalid(_) => Self::Invalid(message),
            LogError::Denied(_) => Self::Denied(message),
        }
    }
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Self::Invalid(invalid.to_string())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::Refusal;

    use super::*;

    #[test]
    fn a_manifest_that_is_too_new_for_an_earlier_releases_node_is_not_corrupt() {
        let is_corrupt = |why: &str| {
            let refusal = Refusal::new(Reason::Corrupt, format!("manifests/a/b/0: {why}"));
            matches!(CallError::Refused(refusal.into()).into(), Error::Corrupt(_))
        };
        assert!(is_corrupt("a checksum does not match"));
        assert!(!is_corrupt("its format is unknown to this version of Tidemark"));
    }
}
