//! The words for a node's trouble, in logs, `status` and metrics.

use crate::wire::Trouble;

impl Trouble {
    /// Every trouble, worst first.
    pub const ALL: [Self; 6] = [
        Self::Unreachable,
        Self::StorageFails,
        Self::UploadsFail,
        Self::SlowAnswers,
        Self::SlowDisk,
        Self::SlowStorage,
    ];

    /// What follows the node's name in a sentence.
    pub fn describe(self) -> &'static str {
        match self {
            Self::None => "is well",
            Self::Unreachable => {
                "does not answer other nodes in time (check its --advertise, firewall, CPU and disk)"
            }
            Self::StorageFails => {
                "gets no timely answers from object storage, while other nodes do"
            }
            Self::UploadsFail => {
                "cannot upload or read files in object storage, while other nodes can"
            }
            Self::SlowAnswers => "answers much more slowly than other nodes",
            Self::SlowDisk => "reads its disk cache much more slowly than other nodes",
            Self::SlowStorage => "waits much longer for object storage than other nodes",
        }
    }

    /// The gauge that is 1 while a node has this trouble.
    pub fn metric(self) -> &'static str {
        match self {
            Self::None => "trouble.none",
            Self::Unreachable => "trouble.unreachable",
            Self::StorageFails => "trouble.storage_fails",
            Self::UploadsFail => "trouble.uploads_fail",
            Self::SlowAnswers => "trouble.slow_answers",
            Self::SlowDisk => "trouble.slow_disk",
            Self::SlowStorage => "trouble.slow_storage",
        }
    }
}
