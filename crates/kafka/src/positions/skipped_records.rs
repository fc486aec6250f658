//! A deposed leader can tell an open that a partition ends earlier than it does. Only the true leader can
//! acknowledge a record, so only a write shows that.
//!
//! An open writes to the topic of positions before it reads there, and the position tells how far each changelog
//! had come. One of an earlier version or of an operator does not, so a store's first record is checked too.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::Range;

use tidemark_client::LogError;
use tidemark_protocol::{Offset, PartitionId};

use crate::KafkaLog;
use crate::log::kafka_log::Topic;

/// The header of a position's record that holds [`CommittedEnds`]. Earlier versions ignore it.
pub(crate) const ENDS_HEADER: &CStr = c"tidemark-ends";

/// For each changelog that a task has written, by the topic's id, an offset that its commits have reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CommittedEnds(BTreeMap<[u8; 16], Offset>);

impl CommittedEnds {
    pub(crate) fn insert(&mut self, topic: &Topic, end: Offset) {
        self.0.insert(topic.id, end);
    }

    pub(crate) fn of(&self, topic: &Topic) -> Offset {
        self.get(topic).unwrap_or_default()
    }

    pub(crate) fn get(&self, topic: &Topic) -> Option<Offset> {
        self.0.get(&topic.id).copied()
    }

    /// For each changelog its id in 16 bytes, and then the offset in 8, big-endian.
    pub(crate) fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(|(id, end)| [&id[..], &end.0.to_be_bytes()].concat()).collect()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Self {
        let entry = |bytes: &[u8]| {
            let (id, end) = bytes.split_first_chunk()?;
            Some((*id, Offset(u64::from_be_bytes(end.try_into().ok()?))))
        };
        Self(bytes.chunks(24).filter_map(entry).collect())
    }
}

impl KafkaLog {
    /// Fails unless the `gap` before an owner's first record is seen to have no committed one. It may have
    /// markers, and on some brokers the start of a transaction.
    pub(crate) async fn check_nothing_skipped(
        &self,
        partition: &PartitionId,
        gap: Range<Offset>,
    ) -> Result<(), LogError> {
        // A committed record takes two offsets with its marker.
        if gap.start.next() < gap.end && self.has_record(partition, gap.clone()).await? {
            return Err(LogError::Unavailable(format!(
                "{partition} was opened at offset {}, but its changelog went on to {}",
                gap.start, gap.end
            )));
        }
        Ok(())
    }

    /// Whether a committed record is among the decided `offsets`. It waits for a slow broker.
    pub(crate) async fn has_record(
        &self,
        partition: &PartitionId,
        offsets: Range<Offset>,
    ) -> Result<bool, LogError> {
        let (topic, index) = (self.topic(partition).await?, partition.task.index);
        let first = self.call(move |shared| shared.first_record(&topic, index, offsets, |_| ()));
        Ok(first.await?.is_some())
    }
}
