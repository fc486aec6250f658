//! When an imported store was last in step with its log.
//!
//! Kafka keeps a delete for `delete.retention.ms` after it has removed the record that was deleted.
//! So for that long after a store was empty, or held all that was decided, no delete that it needs
//! can be gone. Half of that time is left as slack, for clocks and for a cleaner's long pass.
//!
//! Marks are the committed offsets of the group `JOB-tidemark-import`, where any machine finds them.
//! The Java client keeps the same marks for the stores that it owns.

use std::time::{Duration, SystemTime};

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use tidemark_client::LogError;
use tidemark_protocol::Offset;

use crate::blocking_calls::{log_error, retry_for};
use crate::group_offsets::{add_offset, committed};

/// At `time` the log was decided up to `offset`, or the store was empty and `offset` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ImportCheckpoint {
    pub(crate) incarnation: u64,
    pub(crate) offset: Offset,
    pub(crate) time: SystemTime,
    /// The shortest time for which the log was seen to keep deletes since, unless for ever. Raising
    /// `delete.retention.ms` brings no delete back.
    pub(crate) kept: Option<Duration>,
}

impl ImportCheckpoint {
    /// Under the log's present setting, if that is shorter.
    pub(crate) fn limited_by(self, kept: Duration) -> Self {
        Self { kept: Some(self.kept.map_or(kept, |earlier| earlier.min(kept))), ..self }
    }

    /// Until when the log may be read on.
    pub(crate) fn deadline(&self) -> Option<SystemTime> {
        self.time.checked_add(self.kept? / 2)
    }

    /// Whether a store of `incarnation` at `offset` may go on. A mark from the future
    /// tells only that some clock is wrong.
    pub(crate) fn vouches_for(
        &self,
        (incarnation, offset): (u64, Offset),
        now: SystemTime,
    ) -> bool {
        let age = now.duration_since(self.time).unwrap_or_else(|ahead| ahead.duration());
        self.incarnation == incarnation
            && self.offset <= offset
            && self.kept.is_none_or(|kept| age < kept / 2)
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
            let kept = numbers.next().flatten().map(Duration::from_millis);
            Some(Self { incarnation, offset: Offset(offset), time, kept })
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
        let kept = self.kept.map(|kept| format!(" {}", kept.as_millis())).unwrap_or_default();
        let text = format!("{} {ms}{kept}", self.incarnation);
        add_offset(&mut list, partition, self.offset.0, &text).map_err(log_error)?;
        retry_for(timeout, || group.commit(&list, CommitMode::Sync))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_vouches_for_its_own_store_from_its_offset_on_for_half_the_retention() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let mark =
            ImportCheckpoint { incarnation: 2, offset: Offset(10), time: at(1000), kept: None };
        let mark = mark.limited_by(Duration::from_secs(100));
        let vouches =
            |incarnation, offset, now| mark.vouches_for((incarnation, Offset(offset)), at(now));
        assert!(vouches(2, 10, 1049) && vouches(2, 11, 999));
        assert!(!vouches(2, 10, 1050) && !vouches(2, 10, 900));
        assert!(!vouches(3, 10, 1000) && !vouches(2, 9, 1000));
    }

    #[test]
    fn a_raised_retention_does_not_revive_a_mark() {
        let (time, kept) = (SystemTime::UNIX_EPOCH, Duration::from_secs(100));
        let mark = ImportCheckpoint { incarnation: 2, offset: Offset(10), time, kept: Some(kept) };
        assert!(!mark.limited_by(10 * kept).vouches_for((2, Offset(10)), time + kept));
        assert_eq!(mark.limited_by(kept / 10).deadline(), Some(time + kept / 20));
    }
}
