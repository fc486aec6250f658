//! Records when an import last caught up with its log, to tell whether it can safely be resumed.
//!
//! Log compaction keeps a tombstone for `delete.retention.ms`. So for that long after a store was
//! empty or had caught up, no tombstone that it needs can be gone. Only half of that time is used,
//! to allow for clock skew and a long pass of the log cleaner.
//!
//! Checkpoints are the committed offsets of the group `JOB-tidemark-import`, where any machine
//! finds them. The Java client keeps the same checkpoints for the stores that it owns.

use std::time::{Duration, SystemTime};

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use tidemark_client::LogError;
use tidemark_protocol::Offset;

use crate::blocking_calls::{log_error, retry_for};
use crate::group_offsets::{add_offset, committed};

/// At `time` the log's last stable offset was `offset`, or the store was empty and `offset` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ImportCheckpoint {
    pub(crate) incarnation: u64,
    pub(crate) offset: Offset,
    pub(crate) time: SystemTime,
    /// The lowest `delete.retention.ms` seen since, if the topic has log compaction. Raising it
    /// brings no tombstone back.
    pub(crate) delete_retention: Option<Duration>,
}

impl ImportCheckpoint {
    /// Under the log's present setting, if that is shorter.
    pub(crate) fn limited_by(self, delete_retention: Duration) -> Self {
        Self {
            delete_retention: Some(
                self.delete_retention
                    .map_or(delete_retention, |earlier| earlier.min(delete_retention)),
            ),
            ..self
        }
    }

    /// Until when the log may be read on.
    pub(crate) fn deadline(&self) -> Option<SystemTime> {
        self.time.checked_add(self.delete_retention? / 2)
    }

    /// Whether a store of `incarnation` at `offset` may go on. A checkpoint from the future
    /// tells only that some clock is wrong.
    pub(crate) fn covers(&self, (incarnation, offset): (u64, Offset), now: SystemTime) -> bool {
        let age = now.duration_since(self.time).unwrap_or_else(|ahead| ahead.duration());
        self.incarnation == incarnation
            && self.offset <= offset
            && self.delete_retention.is_none_or(|delete_retention| age < delete_retention / 2)
    }

    pub(crate) fn load(
        group: &BaseConsumer,
        (topic, partition): (&str, i32),
        timeout: Duration,
    ) -> Result<Option<Self>, LogError> {
        let parse = |(offset, text): (u64, String)| {
            let mut numbers = text.split(' ').map(|word| word.parse().ok());
            let incarnation = numbers.next()??;
            let time =
                SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(numbers.next()??))?;
            let delete_retention = numbers.next().flatten().map(Duration::from_millis);
            Some(Self { incarnation, offset: Offset(offset), time, delete_retention })
        };
        Ok(committed(group, &[topic.into()], partition, timeout)?.pop().and_then(parse))
    }

    pub(crate) fn save(
        &self,
        group: &BaseConsumer,
        partition: (&str, i32),
        timeout: Duration,
    ) -> Result<(), LogError> {
        let ms = self.time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
        let mut list = TopicPartitionList::new();
        let delete_retention = self
            .delete_retention
            .map(|delete_retention| format!(" {}", delete_retention.as_millis()))
            .unwrap_or_default();
        let text = format!("{} {ms}{delete_retention}", self.incarnation);
        add_offset(&mut list, partition, self.offset.0, &text).map_err(log_error)?;
        retry_for(timeout, || group.commit(&list, CommitMode::Sync))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_covers_its_own_store_from_its_offset_on_for_half_the_retention() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let checkpoint = ImportCheckpoint {
            incarnation: 2,
            offset: Offset(10),
            time: at(1000),
            delete_retention: None,
        };
        let checkpoint = checkpoint.limited_by(Duration::from_secs(100));
        let covers =
            |incarnation, offset, now| checkpoint.covers((incarnation, Offset(offset)), at(now));
        assert!(covers(2, 10, 1049) && covers(2, 11, 999));
        assert!(!covers(2, 10, 1050) && !covers(2, 10, 900));
        assert!(!covers(3, 10, 1000) && !covers(2, 9, 1000));
    }

    #[test]
    fn a_raised_retention_does_not_revive_a_checkpoint() {
        let (time, delete_retention) = (SystemTime::UNIX_EPOCH, Duration::from_secs(100));
        let checkpoint = ImportCheckpoint {
            incarnation: 2,
            offset: Offset(10),
            time,
            delete_retention: Some(delete_retention),
        };
        assert!(
            !checkpoint
                .limited_by(10 * delete_retention)
                .covers((2, Offset(10)), time + delete_retention)
        );
        assert_eq!(
            checkpoint.limited_by(delete_retention / 10).deadline(),
            Some(time + delete_retention / 20)
        );
    }
}
