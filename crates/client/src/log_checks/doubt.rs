//! What the data of an earlier version leaves in doubt.

use std::fmt;

use tidemark_protocol::{Offset, PartitionId};

use crate::Error;

/// What a partition may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It is empty, may be a backup, and its log has been trimmed below this offset.
    TrimmedRecords(Offset),
    /// Its log has no record at this offset, its next. That was a transaction marker, or a record is lost.
    Marker(Offset),
    /// Its log may have forgotten a delete that moved stream time, and the store may not have that time.
    StreamTime,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TrimmedRecords(start) => write!(
                f,
                "is empty, and its log has lost the records below offset {start}: if it is a backup, \
                 it may lack their rows"
            ),
            Self::Marker(offset) => write!(
                f,
                "may lack one record: its log has none at offset {offset}, which was a transaction \
                 marker if the job has always had exactly_once_v2"
            ),
            Self::StreamTime => write!(
                f,
                "may lack the stream time of a delete that log compaction has removed, so rows that \
                 had expired may show until a write moves stream time as far again"
            ),
        }
    }
}

impl Doubt {
    /// The error of whatever stops for it.
    pub fn error(self, partition: &PartitionId) -> Error {
        let job = &partition.task.job;
        Error::Corrupt(format!(
            "{partition} {self}. `tidemark upgrade {job}` lists all such partitions, and `tidemark \
             upgrade {job} --accept` lets them go on with the rows that they have"
        ))
    }
}
