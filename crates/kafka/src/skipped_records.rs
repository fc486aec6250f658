//! A deposed leader can tell an open that a changelog ends earlier than it does. The offset of the task's first
//! record shows that, since only the true leader can acknowledge one.

use std::ops::Range;

use tidemark_client::{Changelog, LogError};
use tidemark_protocol::{Offset, PartitionId};

use crate::KafkaLog;

impl KafkaLog {
    /// Fails unless the `gap` before an owner's first record is seen to have no committed one. It may have
    /// markers, and on some brokers the start of a transaction.
    pub(crate) async fn check_nothing_skipped(
        &self,
        partition: &PartitionId,
        gap: Range<Offset>,
    ) -> Result<(), LogError> {
        let mut from = gap.start;
        // A committed record takes two offsets with its marker.
        while from.next() < gap.end {
            let segment = self.read(partition, from, gap.end, 1).await?;
            if segment.end == from || !segment.records.is_empty() {
                return Err(LogError::Unavailable(format!(
                    "{partition} was opened at offset {}, but its changelog went on to {}",
                    gap.start, gap.end
                )));
            }
            from = segment.end;
        }
        Ok(())
    }
}
