//! Input positions that versions before 0.1.0 left in the offsets of the group `JOB-tidemark`.
//!
//! Whoever first writes a task's record in the topic of positions takes the position from there.

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerGroupMetadata};
use rdkafka::error::KafkaError;
use tidemark_client::LogError;
use tidemark_protocol::Name;

use crate::StoreFormat;
use crate::connection::blocking_calls::{Disposable, invalid};
use crate::connection::group_offsets::{add_offset, committed};
use crate::log::kafka_log::{Shared, Topic};
use crate::positions::saved::SavedPosition;

/// What takes a position's place in the group's offsets. It is no number, so that a stale position is
/// not taken over twice.
const MOVED: (u64, &str) = (1 << 62, "moved");

/// The group `JOB-tidemark`. Its calls block.
pub(crate) struct EarlierPositions(Disposable<BaseConsumer>);

impl EarlierPositions {
    pub(crate) fn new(log: &Shared, job: &Name) -> Result<Self, LogError> {
        log.config.consumer(&format!("{job}-tidemark")).map(Self)
    }

    /// The position of the task `index`, under any of the job's `topics`. It goes with those that have
    /// an offset, since Kafka deletes a topic's offsets with the topic.
    pub(crate) fn load(
        &self,
        log: &Shared,
        topics: &[String],
        index: u32,
    ) -> Result<Option<SavedPosition>, LogError> {
        let offsets = committed(&self.0, topics, index.cast_signed(), log.config.timeout)?;
        let Some(position) = latest(&offsets) else { return Ok(None) };
        let mut changelogs = Vec::new();
        for (topic, ..) in offsets {
            changelogs.extend(log.describe(topic, StoreFormat::Plain)?);
        }
        let saved = SavedPosition { position: Some(position), ..SavedPosition::default() };
        Ok(Some(saved.tied_to(&changelogs)))
    }

    pub(crate) fn group(&self) -> Result<ConsumerGroupMetadata, LogError> {
        self.0.group_metadata().ok_or_else(|| invalid("the group has no metadata"))
    }
}

/// The offsets that say that the group no longer holds the position.
pub(crate) fn moved_marks(
    topics: &[Topic],
    partition: i32,
) -> Result<TopicPartitionList, KafkaError> {
    let mut list = TopicPartitionList::new();
    for topic in topics {
        add_offset(&mut list, (&topic.name, partition), MOVED.0, MOVED.1)?;
    }
    Ok(list)
}

/// The offsets counted the commits, but began again if a task kept none of its stores. So the
/// highest count is believed only if it has the highest position too.
fn latest(offsets: &[(String, u64, String)]) -> Option<u64> {
    let parsed = offsets.iter().map(|(_, commits, text)| Some((*commits, text.parse().ok()?)));
    let parsed: Vec<(u64, u64)> = parsed.collect::<Option<_>>()?;
    let &(_, latest) = parsed.iter().max()?;
    parsed.iter().all(|&(_, position)| position <= latest).then_some(latest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_versions_position_is_taken_only_if_it_is_clearly_the_latest() {
        let offset = |commits, text: &str| (String::new(), commits, text.to_owned());
        assert_eq!(latest(&[offset(3, "30"), offset(5, "50")]), Some(50));
        assert_eq!(latest(&[offset(3, "80"), offset(5, "50")]), None);
        assert_eq!(latest(&[offset(3, "30"), offset(MOVED.0, MOVED.1)]), None);
    }
}
