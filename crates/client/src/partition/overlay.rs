//! All that a store's owner has written above its floor: the tail, the pending commit and the open
//! transaction, as one sequence of packed batches with one index.

use std::collections::VecDeque;

use tidemark_protocol::{Invalid, Record, Records, RecordsBuilder, Settings, Timestamp};

use super::index::{Index, TrimCursor};
use crate::Range;
use crate::constants::{MAX_TRIM_STEPS, WARMED_RECORD_BYTES};
use crate::rows::USUAL_ROWS;

const CACHE_LINE_BYTES: usize = 64;

/// Where a record lies, and when it was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RecordHandle {
    /// Batches are numbered in order, and the numbers wrap around.
    batch: u32,
    position: u32,
    written: Timestamp,
}

impl RecordHandle {
    fn new(batch: u32, position: usize, written: Timestamp) -> Self {
        let position = position.try_into().expect("a batch is a few megabytes at most");
        Self { batch, position, written }
    }

    pub(crate) fn is_before(self, batch: u32) -> bool {
        self.batch.wrapping_sub(batch).cast_signed() < 0
    }
}

/// The records, oldest first.
#[derive(Default)]
pub(crate) struct Batches {
    first: u32,
    sealed: VecDeque<Records>,
    growing: RecordsBuilder,
}

impl Batches {
    fn growing_number(&self) -> u32 {
        self.first.wrapping_add(self.sealed.len() as u32)
    }

    /// The record's bytes, and those behind it in its batch.
    fn packed(&self, handle: RecordHandle) -> &[u8] {
        let batch = if handle.batch == self.growing_number() {
            self.growing.bytes()
        } else {
            self.sealed[handle.batch.wrapping_sub(self.first) as usize].bytes()
        };
        &batch[handle.position as usize..]
    }

    /// The record, with the stream time at which it was written for its timestamp.
    pub(crate) fn row(&self, handle: RecordHandle) -> Record<'_> {
        Record { timestamp: handle.written, ..Record::first(self.packed(handle)) }
    }

    /// Brings the first `len` bytes at each of `handles` into the processor's cache.
    pub(crate) fn warm(&self, handles: impl Iterator<Item = RecordHandle>, len: usize) {
        handles
            .map(|handle| self.packed(handle))
            .for_each(|bytes| warm(&bytes[..len.min(bytes.len())]));
    }

    pub(crate) fn key(&self, handle: RecordHandle) -> &[u8] {
        self.row(handle).key
    }
}

/// Brings `bytes` into the processor's cache. These loads wait for memory all at once, where those
/// of a walk from one record to the next would wait in turn.
#[inline]
pub(crate) fn warm(bytes: &[u8]) {
    std::hint::black_box(bytes.chunks(CACHE_LINE_BYTES).fold(0, |bits, line| bits | line[0]));
}

pub(crate) struct Overlay {
    batches: Batches,
    index: Index,
    /// Stream time, the open transaction included.
    time: Timestamp,
    /// What an abort goes back to.
    undo: Undo,
    /// The size of the last batch, as a guess at the next.
    usual_bytes: usize,
    /// How many batches are below the floor, beyond those of `trim`.
    due: usize,
    trim: Option<Trim>,
}

/// The oldest batches, while they leave.
struct Trim {
    count: usize,
    records: usize,
    cursor: TrimCursor,
}

struct Undo {
    /// The open transaction's first batch.
    batch: u32,
    time: Timestamp,
    /// The earlier records that the open transaction hides.
    hidden: Vec<RecordHandle>,
}

impl Overlay {
    pub(crate) fn new(settings: Settings, time: Timestamp, seed: u64) -> Self {
        // The numbers wrap around early on, so that the tests see it happen.
        let batches = Batches { first: u32::MAX - 2, ..Batches::default() };
        let undo = Undo { batch: batches.first, time, hidden: Vec::new() };
        Self {
            batches,
            index: Index::new(settings.prefix, seed),
            time,
            undo,
            usual_bytes: 0,
            due: 0,
            trim: None,
        }
    }

    /// Stream time, the open transaction included.
    pub(crate) fn time(&self) -> Timestamp {
        self.time
    }

    /// Stream time that no abort can take back.
    pub(crate) fn settled_time(&self) -> Timestamp {
        self.undo.time
    }

    /// Adds a record to the open transaction, and gives the size of the batch that it joined.
    pub(crate) fn write(&mut self, record: Record<'_>) -> Result<usize, Invalid> {
        if self.batches.growing.len_bytes() == 0 {
            self.batches.growing = RecordsBuilder::with_capacity(self.usual_bytes * 5 / 4);
        }
        let position = self.batches.growing.push(record)?;
        self.note(record, self.batches.growing_number(), position);
        Ok(self.batches.growing.len_bytes())
    }

    /// Adds a batch from the log, while no transaction is open. `written` sees each of its rows.
    pub(crate) fn replay(&mut self, records: &Records, mut written: impl FnMut(Record<'_>)) {
        let batch = self.batches.growing_number();
        self.batches.sealed.push_back(records.clone());
        for (position, record) in records.positioned() {
            self.note(record, batch, position);
            written(Record { timestamp: self.time, ..record });
        }
        self.settle();
    }

    fn note(&mut self, record: Record<'_>, batch: u32, position: usize) {
        self.time = self.time.max(record.timestamp);
        let handle = RecordHandle::new(batch, position, self.time);
        let hidden = self.index.insert(record.key, handle, &self.batches);
        self.undo.hidden.extend(hidden.filter(|handle| handle.is_before(self.undo.batch)));
    }

    /// Closes the batch that is growing, if there is one, so that it can go to the log.
    pub(crate) fn seal(&mut self) -> Option<Records> {
        if self.batches.growing.len_bytes() == 0 {
            return None;
        }
        let records = std::mem::take(&mut self.batches.growing).finish();
        self.usual_bytes = records.bytes().len();
        self.batches.sealed.push_back(records.clone());
        Some(records)
    }

    /// Puts the open transaction, all sealed, beyond the reach of an abort.
    pub(crate) fn settle(&mut self) {
        assert_eq!(self.batches.growing.len_bytes(), 0, "a transaction is sealed before it ends");
        self.undo.batch = self.batches.growing_number();
        self.undo.time = self.time;
        self.undo.hidden.clear();
    }

    /// Forgets the open transaction. `undone` sees each key that it wrote.
    pub(crate) fn abort(&mut self, undone: impl FnOnce(Vec<&[u8]>)) {
        self.seal();
        let settled = self.undo.batch.wrapping_sub(self.batches.first) as usize;
        let records = self.batches.sealed.range(settled..).flat_map(Records::iter);
        let keys: Vec<_> = records.map(|record| record.key).collect();
        for key in &keys {
            self.index.remove(key, &self.batches);
        }
        undone(keys);
        self.batches.sealed.truncate(settled);
        for handle in self.undo.hidden.drain(..) {
            self.index.insert(self.batches.key(handle), handle, &self.batches);
        }
        self.time = self.undo.time;
    }

    /// The newest record of `key`.
    pub(crate) fn get(&self, key: &[u8]) -> Option<Record<'_>> {
        Some(self.batches.row(self.index.get(key, &self.batches)?))
    }

    /// The newest record of each key of `range`, which is not empty, whatever its limit.
    pub(crate) fn range<'a>(
        &'a mut self,
        range: &Range,
    ) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let batches = &self.batches;
        let handles = self.index.range(&range.keys, range.direction, batches);
        batches.warm(handles.clone().take(range.limit.min(USUAL_ROWS)), WARMED_RECORD_BYTES);
        handles.map(|handle| batches.row(handle))
    }

    /// The next `count` batches are below the floor.
    pub(crate) fn release(&mut self, count: usize) {
        self.due += count;
    }

    /// Forgets `records` or more of those below the floor, and says whether any are left.
    pub(crate) fn trim(&mut self, records: usize) -> bool {
        let mut trim = self.trim.take().unwrap_or_else(|| {
            let count = std::mem::take(&mut self.due);
            let records = self.batches.sealed.range(..count).map(Records::len).sum();
            Trim { count, records, cursor: TrimCursor::default() }
        });
        let cut = self.batches.first.wrapping_add(trim.count as u32);
        let step = records.max(trim.records / MAX_TRIM_STEPS[usize::from(self.due > 0)]);
        if step < trim.records && self.index.trim_step(&mut trim.cursor, cut, step) {
            self.trim = Some(trim);
            return true;
        }
        self.index.remove_before(&trim.cursor, cut, &self.batches);
        self.undo.hidden.retain(|handle| !handle.is_before(cut));
        self.batches.sealed.drain(..trim.count);
        self.batches.first = cut;
        self.due > 0
    }
}
