//! Keeps the stream time of a Rust job's changelog whose last record is a delete.
//!
//! A replay works stream time out from the records, and log compaction removes a delete in the end even
//! if nothing follows it. So the input position has that delete's time in a header, and a read that
//! passes the delete's place gives the time back.
//!
//! Earlier versions wrote no such header. A position stays without one until the stream times have been
//! taken from the task's stores, each as if its last offset had been a delete.

use std::collections::BTreeMap;
use std::ffi::CStr;

use tidemark_client::LogError;
use tidemark_protocol::{Offset, PartitionId, Record, RecordsBuilder, Segment, Timestamp};

use crate::connection::blocking_calls::invalid;
use crate::log::kafka_log::{Shared, Topic};

/// The header of a position's record that holds [`LastDeletes`]. Earlier versions ignore it.
pub(crate) const LAST_DELETES_HEADER: &CStr = c"tidemark-last-deletes";

/// The offset and the timestamp of the last delete in each changelog that a task has had, by the topic's id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LastDeletes(BTreeMap<[u8; 16], (Offset, Timestamp)>);

impl LastDeletes {
    pub(crate) fn insert(&mut self, topic: &Topic, offset: Offset, timestamp: Timestamp) {
        self.0.insert(topic.id, (offset, timestamp));
    }

    /// Takes it that the changelog had reached `time` by `end`. Returns whether that is news.
    pub(crate) fn raise(&mut self, topic: &Topic, end: Offset, time: Timestamp) -> bool {
        let known = self.0.get(&topic.id).map_or(Timestamp(0), |&(_, known)| known);
        let is_news = time > known && end > Offset::ZERO;
        if is_news {
            self.insert(topic, Offset(end.0 - 1), time);
        }
        is_news
    }

    /// For each changelog its id in 16 bytes, and then the offset and the timestamp in 8 each, big-endian.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let entry = |(id, (offset, time)): (&[u8; 16], &(Offset, Timestamp))| {
            [&id[..], &offset.0.to_be_bytes(), &time.0.to_be_bytes()].concat()
        };
        self.0.iter().flat_map(entry).collect()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Self {
        let entry = |bytes: &[u8]| {
            let (id, rest) = bytes.split_first_chunk()?;
            let (offset, time) = rest.split_first_chunk()?;
            let time = Timestamp(u64::from_be_bytes(time.try_into().ok()?));
            Some((*id, (Offset(u64::from_be_bytes(*offset)), time)))
        };
        Self(bytes.chunks(32).filter_map(entry).collect())
    }
}

impl Shared {
    /// Adds a delete to `segment` that moves stream time as far as the changelog's last one did, if
    /// that was in its range and is gone.
    pub(crate) fn with_last_delete(
        &self,
        (partition, topic): (&PartitionId, &Topic),
        segment: Segment,
    ) -> Result<Segment, LogError> {
        let last_deletes = self.position_if_any(&partition.task)?.last_deletes;
        let last = last_deletes.unwrap_or_default().0.remove(&topic.id);
        let Some((_, timestamp)) = last.filter(|(offset, timestamp)| {
            (segment.start..segment.end).contains(offset) && *timestamp > segment.records.latest()
        }) else {
            return Ok(segment);
        };
        let mut records = RecordsBuilder::default();
        records.extend(&segment.records);
        // The deleted key is not kept. The topic's id is random, and so is no row's key.
        records.push(Record { key: &topic.id, value: None, timestamp }).map_err(invalid)?;
        Ok(Segment { records: records.finish(), ..segment })
    }
}
