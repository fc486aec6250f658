//! Reads changelog records as rows, from one partition or from many of one topic.

use std::ops::Range;

use tidemark_client::LogError;
use tidemark_protocol::{
    Invalid, Offset, PartitionId, Record, RecordsBuilder, Segment, Timestamp, check_key,
};

use crate::connection::blocking_calls::retry_async;
use crate::connection::config::Isolation;
use crate::connection::librdkafka_ffi::Polled;
use crate::constants::{JOINT_READ_BYTES, JOINT_READ_OFFSETS, JOINT_READ_PARTITIONS};
use crate::log::headers::{TIME_HEADER, is_late_mark, is_of_buffer, time_of};
use crate::log::kafka_log::Shared;
use crate::store_format::Scratch;
use crate::{KafkaLog, StoreFormat};

/// Groups `reads` that one consumer can do together, given each one's topic and offsets. A long one stays alone, so
/// that its consumer keeps what it has prefetched.
pub(crate) fn joint_reads<T, Topic: PartialEq>(
    reads: impl IntoIterator<Item = T>,
    range_of: impl Fn(&T) -> (Topic, Range<Offset>),
) -> Vec<Vec<T>> {
    let (mut groups, mut last_topic, mut total) = (Vec::<Vec<T>>::new(), None, 0);
    for read in reads {
        let (topic, Range { start, end }) = range_of(&read);
        let count = end.0.saturating_sub(start.0);
        let fits = last_topic.as_ref() == Some(&topic) && total + count <= JOINT_READ_OFFSETS;
        match groups.last_mut().filter(|it| fits && it.len() < JOINT_READ_PARTITIONS) {
            Some(group) => {
                group.push(read);
                total += count;
            }
            None => {
                groups.push(vec![read]);
                (last_topic, total) = (Some(topic), count);
            }
        }
    }
    groups
}

impl KafkaLog {
    /// As [`Shared::segments`], but at least one of them gets beyond its start, unless none has any offset.
    pub(crate) async fn segments(
        &self,
        wanted: &[(PartitionId, Range<Offset>)],
        max_bytes: usize,
    ) -> Result<Vec<Segment>, LogError> {
        let read = || async {
            let all = wanted.to_vec();
            let segments = self.call(move |shared| shared.segments(&all, max_bytes)).await?;
            match wanted.iter().find(|(_, offsets)| !offsets.is_empty()) {
                Some((id, _)) if segments.iter().all(|it| it.start == it.end) => {
                    Err(LogError::Unavailable(format!("the log of {id} gives no records")))
                }
                _ => Ok(segments),
            }
        };
        retry_async(self.shared.config.timeout, read).await
    }
}

impl Shared {
    /// A segment from the start of each of the `wanted` offsets, which are in partitions of one store. It stops once
    /// one has `max_bytes`, or all together have [`JOINT_READ_BYTES`].
    pub(crate) fn segments(
        &self,
        wanted: &[(PartitionId, Range<Offset>)],
        max_bytes: usize,
    ) -> Result<Vec<Segment>, LogError> {
        let Some((last, _)) = wanted.iter().max_by_key(|(id, _)| id.task.index) else {
            return Ok(Vec::new());
        };
        let (topic, mut scratch, mut total_bytes) =
            (self.topic(last, false)?, Scratch::default(), 0);
        let mut read =
            Vec::from_iter(wanted.iter().map(|it| (RecordsBuilder::default(), it.1.start)));
        let take = |which: usize, polled: &Polled<'_>| {
            let ((records, gap_start), offset) = (&mut read[which], polled.offset());
            let before_bytes = records.len_bytes();
            push(records, topic.format, polled, &mut scratch).map_err(|why| {
                LogError::Invalid(format!("{} at {offset}: {why}", wanted[which].0))
            })?;
            *gap_start = Offset(offset.cast_unsigned()).next();
            total_bytes += records.len_bytes() - before_bytes;
            Ok(records.len_bytes() < max_bytes && total_bytes < JOINT_READ_BYTES.max(max_bytes))
        };
        let range = |(id, offsets): &(PartitionId, Range<_>)| {
            (topic.position(id.task.index, offsets.start), offsets.end)
        };
        let ranges = Vec::from_iter(wanted.iter().map(range));
        let ends = self.consumers.read_each(self, Isolation::Committed, &ranges, take)?;
        let finish = |which: usize, (records, gap_start): (RecordsBuilder, Offset)| {
            let ((id, offsets), end) = (&wanted[which], ends[which]);
            let segment = Segment { start: offsets.start, end, records: records.finish() };
            // One offset without a record is a marker.
            if topic.format == StoreFormat::Plain && end > gap_start.next() {
                return self.with_last_delete((id, &topic), segment);
            }
            Ok(segment)
        };
        read.into_iter().enumerate().map(|(which, it)| finish(which, it)).collect()
    }
}

fn push(
    records: &mut RecordsBuilder,
    format: StoreFormat,
    polled: &Polled<'_>,
    scratch: &mut Scratch,
) -> Result<usize, Invalid> {
    match (polled.key(), format) {
        (None, _) => Ok(0),
        _ if is_late_mark(polled) => Ok(0),
        (Some(key), StoreFormat::Plain) => plain(key, polled).and_then(|row| records.push(row)),
        (_, StoreFormat::Buffer) if polled.value().is_some() && !is_of_buffer(polled) => {
            Err(Invalid::new("it is no record of a suppress() of Kafka 2.6 or later"))
        }
        (Some(key), format) => format
            .row((key, polled.value(), time_of(polled)), scratch)
            .and_then(|row| push_row(records, row)),
    }
}

/// A job may have written to RocksDB what is too large for a row.
fn push_row(records: &mut RecordsBuilder, row: Record<'_>) -> Result<usize, Invalid> {
    // No row has a key that is too long, so its delete has nothing to do.
    if row.value.is_none() && check_key(row.key).is_err() {
        return Ok(0);
    }
    records.push(row).map_err(|why| {
        Invalid::new(format!(
            "{why}. Delete that key while the job runs on RocksDB, and import once Kafka has removed the record: max.compaction.lag.ms makes that sooner"
        ))
    })
}

fn plain<'a>(key: &'a [u8], polled: &'a Polled<'_>) -> Result<Record<'a>, Invalid> {
    let time = polled.header(TIME_HEADER).and_then(|time| time.try_into().ok());
    let time =
        time.ok_or_else(|| Invalid::new("the record was not written by Tidemark's client"))?;
    Ok(Record { key, value: polled.value(), timestamp: Timestamp(u64::from_be_bytes(time)) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_reads_of_one_topic_are_joined_and_a_long_one_stays_alone() {
        let sizes = |reads: &[(char, u64)]| {
            let groups =
                joint_reads(reads, |&&(topic, count)| (topic, Offset(7)..Offset(7 + count)));
            Vec::from_iter(groups.iter().map(Vec::len))
        };
        assert_eq!(sizes(&[('a', 1), ('a', 0), ('b', 1), ('a', 1)]), [2, 1, 1]);
        assert_eq!(sizes(&[('a', 1), ('a', JOINT_READ_OFFSETS), ('a', 1), ('a', 1)]), [1, 1, 2]);
        assert_eq!(sizes(&[('a', 1); JOINT_READ_PARTITIONS + 1]), [JOINT_READ_PARTITIONS, 1]);
    }
}
