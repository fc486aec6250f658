//! Finds the records of a zombie without transactions: see `docs/internals/kafka-rows.md`.
//!
//! Only an owner can leave them out, since it must then log their keys again. So an import stops
//! before those that nobody has replaced, and the next owner's replay takes it from there.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::ops::Range;
use std::time::Instant;

use tidemark_client::{Extent, LogError};
use tidemark_protocol::{Offset, PartitionId};

use crate::KafkaLog;
use crate::connection::librdkafka_ffi::Polled;
use crate::constants::{LOOK_BACK_OFFSETS, SEARCHED_BYTES};
use crate::log::kafka_log::Shared;

/// Names the writer of a record that counts for nothing if it comes after one of a later owner.
const UNFENCED: &CStr = c"tidemark";
/// Names the writer of a record that always counts.
const FENCED: &CStr = c"tidemark-fenced";

#[derive(Clone, Copy)]
struct Writer {
    /// The log's end at its open, and its epoch. They order the owners.
    owner: (u64, u64),
    /// The record's offset, unless another writer's records have just come before it.
    expected: Offset,
}

impl Writer {
    /// `None` unless the header was written to the topic `topic_id`. Mirrors keep headers.
    fn of(record: &Polled<'_>, header: &CStr, topic_id: [u8; 16]) -> Option<Self> {
        let (log, mut numbers) = record.header(header)?.split_first_chunk::<4>()?;
        let hash = [0, 1, 2, 3].map(|at| topic_id[at..].iter().step_by(4).fold(0, |a, b| a ^ b));
        let (since, epoch) = (varint(&mut numbers)?, varint(&mut numbers)?);
        // It is in zigzag form.
        let expected = Offset(since.saturating_add(varint(&mut numbers)? / 2));
        let is_own = *log == hash && since <= record.offset().cast_unsigned();
        is_own.then_some(Self { owner: (since, epoch), expected })
    }
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let last = bytes.iter().take(10).position(|&byte| byte < 0x80)?;
    let number = bytes.split_off(..=last)?;
    Some(number.iter().rev().fold(0, |value, &byte| value << 7 | u64::from(byte & 0x7f)))
}

struct NamedRecord {
    offset: Offset,
    key: Vec<u8>,
    unfenced: Option<Writer>,
    fenced: Option<Writer>,
}

/// The late records from some offset on. No I/O.
#[derive(Default)]
pub(crate) struct Search {
    from: Offset,
    /// What it has read. That begins below `from`, to tell which owners have written.
    read: Range<Offset>,
    latest: (u64, u64),
    /// The keys that have had only late records since this offset.
    overwritten: BTreeMap<Vec<u8>, Offset>,
    /// Since when there have been such keys.
    first: Offset,
    /// The lowest offset at which a record was expected.
    expected: Option<Offset>,
    /// Takes for a zombie any writer that did not know of the records below `from`. Log compaction
    /// may have removed every header that would tell.
    is_wary: bool,
}

impl Search {
    fn restart(&mut self, from: Offset, read_from: Offset) {
        *self = Self { from, read: read_from..read_from, is_wary: self.is_wary, ..Self::default() };
    }

    fn add(&mut self, NamedRecord { offset, key, unfenced, fenced }: NamedRecord) {
        self.latest = unfenced.or(fenced).map_or(self.latest, |it| it.owner.max(self.latest));
        if offset < self.from {
            return;
        }
        self.expected = unfenced.map(|it| it.expected).into_iter().chain(self.expected).min();
        if let Some(Writer { owner: (since, epoch), expected }) = unfenced
            && self.is_wary
            && expected < self.from
        {
            self.latest = self.latest.max((since, epoch.saturating_add(1)));
        }
        if unfenced.is_none_or(|writer| writer.owner == self.latest) {
            self.overwritten.remove(&key);
            return;
        }
        if self.overwritten.is_empty() {
            self.first = offset;
        }
        self.overwritten.entry(key).or_insert(offset);
    }
}

impl KafkaLog {
    /// How far within `extent` an import that is at `from` may go. While it waits before a zombie's
    /// record, `search` goes on where the last call has left it.
    pub(crate) async fn end_before_zombie(
        &self,
        partition: &PartitionId,
        from: Offset,
        extent: &Extent,
        search: &mut Search,
    ) -> Result<Offset, LogError> {
        let (start, end) = (extent.intact_from, extent.end);
        self.find_late_records(partition, from, extent, search).await?;
        if search.overwritten.is_empty() {
            return Ok(end);
        }
        // If log compaction has removed all the rightful rows, the zombie's are better than none.
        let stops = from > start
            || self.lost_keys(partition, start, search).await? < search.overwritten.len();
        Ok(if stops { search.first } else { end })
    }

    /// Whether log compaction may have put a zombie's record in the place of a row that a store at
    /// offset `applied` has.
    pub(crate) async fn lacks_rightful_row(
        &self,
        partition: &PartitionId,
        applied: Offset,
        extent: &Extent,
    ) -> Result<bool, LogError> {
        let (start, mut search) =
            (extent.intact_from, Search { is_wary: true, ..Search::default() });
        self.find_late_records(partition, applied.max(start), extent, &mut search).await?;
        Ok(self.lost_keys(partition, start, &search).await? > 0)
    }

    async fn find_late_records(
        &self,
        partition: &PartitionId,
        from: Offset,
        extent: &Extent,
        search: &mut Search,
    ) -> Result<(), LogError> {
        let (start, end) = (extent.intact_from, extent.end);
        if search.overwritten.is_empty() || search.first < from {
            search.restart(from, Offset(from.0.saturating_sub(LOOK_BACK_OFFSETS)).max(start));
        }
        self.search(partition, search, end).await?;
        // An owner with transactions names itself only once, and may have done so long ago.
        if let Some(expected) = search.expected.map(|expected| expected.max(start))
            && expected < search.read.start
        {
            search.restart(from, expected);
            self.search(partition, search, end).await?;
        }
        Ok(())
    }

    async fn search(
        &self,
        partition: &PartitionId,
        search: &mut Search,
        end: Offset,
    ) -> Result<(), LogError> {
        self.scan(partition, search.read.end..end, |record| search.add(record)).await?;
        search.read.end = search.read.end.max(end);
        Ok(())
    }

    /// Of how many overwritten keys log compaction may have removed the rightful records.
    async fn lost_keys(
        &self,
        partition: &PartitionId,
        start: Offset,
        search: &Search,
    ) -> Result<usize, LogError> {
        let last = search.overwritten.values().max().map_or(start, |last| Offset(last.0 + 1));
        let (mut found, mut has_holes) = (BTreeSet::new(), start > Offset::ZERO);
        // The highest offset that the next record can have, if none is missing.
        let mut due = 0;
        self.scan(partition, start..last, |record| {
            has_holes |= record.offset.0 > due;
            // A transaction's marker may follow a record without that header.
            due = record.offset.0 + 1 + u64::from(record.unfenced.is_none());
            if search.overwritten.get(&record.key).is_some_and(|&at| record.offset < at) {
                found.insert(record.key);
            }
        })
        .await?;
        Ok(if has_holes { search.overwritten.len() - found.len() } else { 0 })
    }

    async fn scan(
        &self,
        partition: &PartitionId,
        Range { start: mut from, end: until }: Range<Offset>,
        mut each: impl FnMut(NamedRecord),
    ) -> Result<(), LogError> {
        let mut moved_at = Instant::now();
        while from < until {
            let id = partition.clone();
            let (records, end) = self.call(move |shared| read(shared, &id, from..until)).await?;
            records.into_iter().for_each(&mut each);
            if end > from {
                (from, moved_at) = (end, Instant::now());
            } else if moved_at.elapsed() >= self.shared.config.timeout {
                let why = format!("the log of {partition} gives nothing beyond {from} yet");
                return Err(LogError::Unavailable(why));
            }
        }
        Ok(())
    }
}

/// The first records of `offsets`, and where they end.
fn read(
    shared: &Shared,
    partition: &PartitionId,
    offsets: Range<Offset>,
) -> Result<(Vec<NamedRecord>, Offset), LogError> {
    let topic = shared.topic(partition, false)?;
    let (mut records, mut size_bytes) = (Vec::new(), 0);
    let take = |polled: &Polled<'_>| {
        if let Some(key) = polled.key() {
            let [unfenced, fenced] = [UNFENCED, FENCED].map(|it| Writer::of(polled, it, topic.id));
            let offset = Offset(polled.offset().cast_unsigned());
            records.push(NamedRecord { offset, key: key.to_vec(), unfenced, fenced });
            size_bytes += size_of::<NamedRecord>() + key.len();
        }
        Ok(size_bytes < SEARCHED_BYTES)
    };
    let position = topic.position(partition.task.index, offsets.start);
    let end = shared.consumers.read(shared, position, offsets.end, take)?;
    Ok((records, end))
}
