//! All that a store's owner has written above its floor: the tail, the pending commit and the open
//! transaction, as one sequence of packed batches with one index.

use std::collections::VecDeque;

use tidemark_env::{prefetch, prefetch_bytes};
use tidemark_protocol::{Invalid, RangeRef, Record, Records, RecordsBuilder, Settings, Timestamp};

use super::index::Index;
use crate::cache::{Expiry, Hashes};
use crate::constants::{
    MAX_TRIM_STEPS, MAX_UNINDEXED_BYTES, MAX_UNINDEXED_RECORDS, WARMED_BATCH_BYTES,
};

/// In a position: the cache knew that the key had no row before this record.
const WAS_ABSENT: u32 = 1 << 31;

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
        assert!(position < WAS_ABSENT as usize, "a batch is a few megabytes at most");
        Self { batch, position: position as u32, written }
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
        &batch[(handle.position & !WAS_ABSENT) as usize..]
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

/// A record that is not in the index yet, with all that it takes to prefetch for it.
#[derive(Clone, Copy)]
pub(super) struct Unindexed {
    pub(super) handle: RecordHandle,
    pub(super) hashes: Hashes,
    /// What to add to the store's filter.
    pub(super) filter_hash: Option<u64>,
    pub(super) size_bytes: u32,
}

pub(crate) struct Overlay {
    pub(super) batches: Batches,
    pub(super) index: Index,
    /// The last records.
    pub(super) unindexed: Vec<Unindexed>,
    unindexed_bytes: usize,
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
    pub(crate) fn new(time: Timestamp) -> Self {
        // The numbers wrap around early on, so that the tests see it happen.
        let batches = Batches { first: u32::MAX - 2, ..Batches::default() };
        let undo = Undo { batch: batches.first, time };
        Self {
            batches,
            index: Index::new(),
            unindexed: Vec::new(),
            unindexed_bytes: 0,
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
    pub(super) fn write(
        &mut self,
        record: Record<'_>,
        hashes: Hashes,
        filter_hash: Option<u64>,
    ) -> Result<usize, Invalid> {
        if self.batches.growing.len_bytes() == 0 {
            self.batches.growing = RecordsBuilder::with_capacity(self.room_bytes());
        }
        let position = self.batches.growing.push(record)?;
        self.time = self.time.max(record.timestamp);
        let handle = RecordHandle::new(self.batches.growing_number(), position, self.time);
        let size_bytes = record.size_bytes() as u32;
        self.unindexed.push(Unindexed { handle, hashes, filter_hash, size_bytes });
        self.unindexed_bytes += record.size_bytes();
        let ahead =
            self.batches.growing.bytes().as_ptr().wrapping_add(position + WARMED_BATCH_BYTES);
        prefetch_bytes(ahead, record.size_bytes().min(WARMED_BATCH_BYTES));
        Ok(self.batches.growing.len_bytes())
    }

    /// What a new batch has room for.
    fn room_bytes(&self) -> usize {
        self.usual_bytes + self.usual_bytes / 16
    }

    pub(super) fn has_many_unindexed(&self) -> bool {
        self.unindexed.len() >= MAX_UNINDEXED_RECORDS || self.unindexed_bytes >= MAX_UNINDEXED_BYTES
    }

    /// Adds the latest writes to the index, which a read, an abort and a trim need first. `written` sees
    /// each, and says whether its key was known to be absent.
    pub(super) fn index_writes(&mut self, mut written: impl FnMut(&Unindexed, &Batches) -> bool) {
        for record in &self.unindexed {
            let mut handle = record.handle;
            handle.position |= if written(record, &self.batches) { WAS_ABSENT } else { 0 };
            let is_open = !handle.is_before(self.undo.batch);
            self.index.insert(record.hashes.chain(), handle, is_open, &self.batches);
        }
        self.unindexed.clear();
        self.unindexed_bytes = 0;
    }

    /// With [`Overlay::unsealed`], these are all its records.
    pub(super) fn sealed(&self) -> impl Iterator<Item = &Records> {
        self.batches.sealed.iter()
    }

    /// The records of the batch that is growing.
    pub(super) fn unsealed(&self) -> impl Iterator<Item = Record<'_>> {
        self.batches.growing.iter()
    }

    /// Prefetches where the next write will go.
    pub(super) fn prefetch_end(&self) {
        if self.batches.growing.len_bytes() > 0 {
            prefetch_bytes(self.batches.growing.bytes().as_ptr_range().end, WARMED_BATCH_BYTES);
            prefetch_bytes(self.unindexed.as_ptr_range().end.cast(), size_of::<Unindexed>());
        }
    }

    /// Adds a batch from the log, while no transaction is open. `written` sees each of its rows, and hashes its key.
    pub(super) fn replay(
        &mut self,
        records: &Records,
        mut written: impl FnMut(Record<'_>) -> Hashes,
    ) {
        let batch = self.batches.growing_number();
        self.batches.sealed.push_back(records.clone());
        for (position, record) in records.positioned() {
            self.time = self.time.max(record.timestamp);
            let hash = written(Record { timestamp: self.time, ..record }).chain();
            self.index.insert(
                hash,
                RecordHandle::new(batch, position, self.time),
                false,
                &self.batches,
            );
        }
        self.settle();
    }

    /// Closes the batch that is growing, if there is one, so that it can go to the log.
    pub(crate) fn seal(&mut self) -> Option<Records> {
        if self.batches.growing.len_bytes() == 0 {
            return None;
        }
        let growing = std::mem::take(&mut self.batches.growing);
        // To give back less is not worth a copy.
        let spare_bytes = self.room_bytes().checked_sub(growing.len_bytes());
        let is_tight = spare_bytes.is_some_and(|spare| spare <= growing.len_bytes() / 8);
        let records = if is_tight { growing.finish_loosely() } else { growing.finish() };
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

    /// The keys that the open transaction has written, each with whether it was known to be absent.
    pub(super) fn open_keys(&self) -> impl Iterator<Item = (&[u8], bool)> {
        self.index.open_handles().map(|it| (self.batches.key(it), it.position & WAS_ABSENT != 0))
    }

    /// Forgets the open transaction, all sealed and indexed.
    pub(super) fn abort(&mut self) {
        self.index.abort(&self.batches);
        self.batches.sealed.truncate(self.undo.batch.wrapping_sub(self.batches.first) as usize);
        self.time = self.undo.time;
    }

    /// The newest record of `key`.
    #[inline]
    pub(super) fn get(&mut self, key: &[u8], hashes: Hashes) -> Option<Record<'_>> {
        let hash = Some(hashes.chain()).filter(|&hash| self.index.may_have(hash))?;
        Some(self.batches.row(self.index.get(key, hash, &self.batches)?))
    }

    /// False if it has no record with this hash of a `prefix`.
    #[inline]
    pub(super) fn may_have(&self, prefix: Option<u32>) -> bool {
        prefix.is_none_or(|prefix| self.index.may_have(prefix))
    }

    /// What has expired by its times.
    #[inline]
    pub(super) fn expiry<'a>(&self, settings: &'a Settings) -> Expiry<'a> {
        Expiry { settings, now: self.time(), settled: self.settled_time() }
    }

    /// The newest record of each key of `range`, which is not empty, whatever its limit. Those that
    /// have expired for good, whatever their keys, are left out: so have the rows that they hide.
    pub(super) fn range<'a>(
        &'a mut self,
        range: RangeRef<'_>,
        prefix: Option<u32>,
        settings: &'a Settings,
    ) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let (batches, settled) = (&self.batches, self.undo.time);
        let is_unexpired =
            move |handle: &RecordHandle| !settings.all_expired(handle.written, settled);
        self.index.range(range, prefix, batches, is_unexpired).map(|handle| batches.row(handle))
    }

    /// The next `count` batches are below the floor.
    pub(crate) fn release(&mut self, count: usize) {
        self.due += count;
    }

    /// Forgets `records` or more of those below the floor, and says whether any are left.
    pub(super) fn trim(&mut self, records: usize) -> bool {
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
