//! Reads and commits a consumer group's offsets. Their metadata holds our checkpoints and input
//! positions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use tidemark_client::LogError;
use tidemark_protocol::wire::InputOffset;

use crate::connection::blocking_calls::retry_for;

/// By topic and partition.
pub(crate) type Offsets = BTreeMap<(String, u32), InputOffset>;

pub(crate) fn place(input: &InputOffset) -> (String, u32) {
    (input.topic.clone(), input.partition)
}

pub(crate) fn by_place(inputs: Vec<InputOffset>) -> Offsets {
    inputs.into_iter().map(|it| (place(&it), it)).collect()
}

pub(crate) fn topics_of(offsets: &Offsets) -> BTreeSet<String> {
    offsets.values().map(|it| it.topic.clone()).collect()
}

/// Adds an offset to those that are to be committed.
pub(crate) fn add_offset(
    list: &mut TopicPartitionList,
    (topic, partition): (&str, i32),
    offset: u64,
    metadata: &str,
) -> Result<(), KafkaError> {
    let mut entry = list.add_partition(topic, partition);
    entry.set_metadata(metadata);
    entry.set_offset(rdkafka::Offset::Offset(offset.cast_signed()))
}

/// The topic, the offset and its metadata, for those of `topics` that the group has an offset for in
/// `partition`.
pub(crate) fn committed(
    group: &BaseConsumer,
    topics: &[String],
    partition: i32,
    timeout: Duration,
) -> Result<Vec<(String, u64, String)>, LogError> {
    if topics.is_empty() {
        return Ok(Vec::new());
    }
    retry_for(timeout, || {
        let (mut list, mut found) = (TopicPartitionList::new(), Vec::new());
        topics.iter().for_each(|topic| _ = list.add_partition(topic, partition));
        for entry in group.committed_offsets(list, timeout)?.elements() {
            entry.error()?;
            if let rdkafka::Offset::Offset(offset) = entry.offset() {
                found.push((entry.topic().into(), offset.cast_unsigned(), entry.metadata().into()));
            }
        }
        Ok(found)
    })
}
