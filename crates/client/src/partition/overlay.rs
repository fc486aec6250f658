//! All that a store's owner has written above its floor: the tail, the pending commit and the open
//! transaction, as one sequence of packed batches with one index.

use std::collections::VecDeque;

use tidemark_env::{Prefetches, prefetch};
use tidemark_protocol::{
    Invalid, Prefix, RangeRef, Record, Records, RecordsBuilder, Settings, Timestamp,
};

use super::index::Index;
use crate::constants::{MAX_TRIM_STEPS, WARMED_BATCH_BYTES, WARMED_RECORD_BYTES};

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

    pub(crate) fn batch(self) -> u32 {
        self.batch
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

    /// Prefetches the first `len` bytes at `handle`.
    pub(crate) fn prefetch(&self, handle: RecordHandle, len: usize) {
        let bytes = self.packed(handle);
        prefetch(&bytes[..len.min(bytes.len())]);
    }

    pub(crate) fn key(&self, handle: RecordHandle) -> &[u8] {
        self.row(handle).key
    }
}

pub(crate) struct Overlay {
    batches: Batches,
    index: Index,
    /// The last records of the growing batch, which are not in the index yet.
    unindexed: Vec<RecordHandle>,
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
}

struct Undo {
    /// The open transaction's first batch.
    batch: u32,
    time: Timestamp,
}

impl Overlay {
    pub(crate) fn new(settings: Settings, time: Timestamp, seed: u64) -> Self {
        // The numbers wrap around early on, so that the tests see it happen.
        let batches = Batches { first: u32::MAX - 2, ..Batches::default() };
        let undo = Undo { batch: batches.first, time };
        Self {
            batches,
            index: Index::new(settings.prefix, seed),
            unindexed: Vec::new(),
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
        self.time = self.time.max(record.timestamp);
        self.unindexed.push(RecordHandle::new(self.batches.growing_number(), position, self.time));
        Ok(self.batches.growing.len_bytes())
    }

    pub(crate) fn unindexed_len(&self) -> usize {
        self.unindexed.len()
    }

    pub(crate) fn unindexed(&self) -> impl Iterator<Item = Record<'_>> {
        self.unindexed.iter().map(|&handle| self.batches.row(handle))
    }

    /// Adds the latest writes to the index, which all but another write needs first. `written` sees
    /// each.
    pub(crate) fn index_writes(&mut self, mut written: impl FnMut(Record<'_>)) {
        for handle in self.unindexed.drain(..) {
            let row = self.batches.row(handle);
            self.index.insert(row.key, handle);
            written(row);
        }
    }

    /// With [`Overlay::unsealed`], these are all its records.
    pub(super) fn sealed(&self) -> impl Iterator<Item = &Records> {
        self.batches.sealed.iter()
    }

    /// The records of the batch that is growing.
    pub(super) fn unsealed(&self) -> impl Iterator<Item = Record<'_>> {
        self.batches.growing.iter()
    }

    /// See [`Index::guess_prefix`].
    pub(super) fn guess_prefix(&mut self) -> Option<Prefix> {
        self.index.guess_prefix(&self.batches)
    }

    /// Prefetches the bucket of `key`.
    pub(crate) fn prefetch(&self, key: &[u8], hints: &mut Prefetches) {
        self.index.prefetch(self.index.hash(key), hints);
    }

    /// Prefetches where the next writes will go.
    pub(crate) fn prefetch_end(&self, hints: &mut Prefetches) {
        let end = self.batches.growing.bytes().as_ptr_range().end;
        hints.add_bytes(end, WARMED_BATCH_BYTES);
    }

    /// Prefetches the latest writes, and where the index will link them.
    pub(crate) fn prefetch_unindexed(&self, hints: &mut Prefetches) {
        for &handle in &self.unindexed {
            hints.add_bytes(self.batches.packed(handle).as_ptr(), WARMED_RECORD_BYTES);
        }
        self.index.prefetch_end(hints);
    }

    /// Adds a batch from the log, while no transaction is open. `written` sees each of its rows.
    pub(crate) fn replay(&mut self, records: &Records, mut written: impl FnMut(Record<'_>)) {
        let batch = self.batches.growing_number();
        self.batches.sealed.push_back(records.clone());
        for (position, record) in records.positioned() {
            self.time = self.time.max(record.timestamp);
            let handle = RecordHandle::new(batch, position, self.time);
            self.index.insert(record.key, handle);
            written(Record { timestamp: self.time, ..record });
        }
        self.settle();
    }

    /// Closes the batch that is growing, if there is one, so that it can go to the log.
    pub(super) fn seal(&mut self) -> Option<Records> {
        assert!(self.unindexed.is_empty(), "writes are indexed before their batch is sealed");
        if self.batches.growing.len_bytes() == 0 {
            return None;
        }
        let records = std::mem::take(&mut self.batches.growing).finish();
        self.usual_bytes = records.bytes().len();
        self.batches.sealed.push_back(records.clone());
        Some(records)
    }

    /// Puts the open transaction, all sealed, beyond the reach of an abort.
    pub(super) fn settle(&mut self) {
        assert_eq!(self.batches.growing.len_bytes(), 0, "a transaction is sealed before it ends");
        self.undo.batch = self.batches.growing_number();
        self.undo.time = self.time;
        self.index.settle();
    }

    /// Forgets the open transaction, all sealed. `undone` sees each key that it wrote.
    pub(super) fn abort(&mut self, undone: impl FnOnce(Vec<&[u8]>)) {
        let settled = self.undo.batch.wrapping_sub(self.batches.first) as usize;
        let records = self.batches.sealed.range(settled..).flat_map(Records::iter);
        self.index.abort(&self.batches);
        undone(records.map(|record| record.key).collect());
        self.batches.sealed.truncate(settled);
        self.time = self.undo.time;
    }

    /// The newest record of `key`.
    pub(super) fn get(&mut self, key: &[u8]) -> Option<Record<'_>> {
        Some(self.batches.row(self.index.get(key, &self.batches)?))
    }

    /// The newest record of each key of `range`, which is not empty, whatever its limit. Those that
    /// have expired for good are left out: so have the rows that they hide.
    pub(super) fn range<'a>(
        &'a mut self,
        range: RangeRef<'_>,
        settings: Settings,
    ) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let (batches, settled) = (&self.batches, self.undo.time);
        let is_unexpired = move |handle: &RecordHandle| !settings.expired(handle.written, settled);
        self.index.range(range, batches, is_unexpired).map(|handle| batches.row(handle))
    }

    /// The next `count` batches are below the floor.
    pub(crate) fn release(&mut self, count: usize) {
        self.due += count;
    }

    /// Forgets `records` or more of those below the floor, and says whether any are left.
    pub(crate) fn trim(&mut self, records: usize) -> bool {
        let trim = self.trim.take().unwrap_or_else(|| {
            let count = std::mem::take(&mut self.due);
            let records = self.batches.sealed.range(..count).map(Records::len).sum();
            Trim { count, records }
        });
        let cut = self.batches.first.wrapping_add(trim.count as u32);
        let step = records.max(trim.records / MAX_TRIM_STEPS[usize::from(self.due > 0)]);
        if step < trim.records && self.index.trim_step(cut, step) {
            self.trim = Some(trim);
            return true;
        }
        self.index.remove_before(cut, trim.records);
        self.batches.sealed.drain(..trim.count);
        self.batches.first = cut;
        self.due > 0
    }
}
