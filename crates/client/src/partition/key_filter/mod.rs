//! Answers gets of absent keys without a node, in a store whose gets mostly find nothing. No I/O.
//!
//! It has two parts. The `file_filters` are the node's own, as of a durable offset at or above the floor. The
//! `written_keys` are all that the overlay had when those files were listed, and all that were put since.
//! Every row is in one or the other, however far the floor rises. Nothing is ever taken out, so aborts
//! and deletes need no care: they only leave keys that pass.
//!
//! Once the written keys are too many, or the files have expired, the files are listed again.
//! See crates/protocol/owner-filter.md, and journal/owner-filter.md.

mod file_filters;
mod written_keys;

use std::sync::Arc;

use bytes::Bytes;
use tidemark_env::prefetch;
use tidemark_protocol::{Record, Records, Timestamp, key_hash, wire};
use tokio::sync::Notify;

use self::file_filters::FileFilters;
use self::written_keys::WrittenKeys;
use super::overlay::Overlay;
use crate::Error;
use crate::cache::{Budget, Expiry, Key, Reservation};
use crate::constants::{
    FILE_FILTER_PERCENT, FILTER_BYTES_PER_HIT, FILTER_HIT_PART, FILTER_SAMPLE, FILTER_STEP_RECORDS,
    MIN_WRITTEN_KEYS,
};

pub(crate) struct KeyFilter {
    /// Wakes whoever loads it, once it [is wanted](KeyFilter::is_wanted).
    pub(crate) wanted: Arc<Notify>,
    is_wanted: bool,
    /// A node's latest answers to gets: how many, and how many of them had no row.
    sample: (u32, u32),
    budget: Arc<Budget>,
    table: Option<Box<Table>>,
    /// Since the last review: the gets that it was asked, and those of them that it answered.
    probes: usize,
    hits: usize,
    /// Gets that it has answered, and that are not in the client's metrics yet.
    pub(crate) new_hits: u64,
}

struct Table {
    files: FileFilters,
    written: WrittenKeys,
    /// It knows nothing of keys from here on.
    end: Option<Key>,
    /// The overlay's batches that are not in `written` yet.
    backlog: Vec<Records>,
    /// Only then does it answer.
    is_whole: bool,
    /// Stream time when the files were listed.
    listed_at: Timestamp,
    memory: Reservation,
}

/// What to do next, to make a filter whole.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum LoadStep {
    /// It has done a little, and there is more. Let the task run first.
    Pause,
    /// Ask for this file's filter from this slot on, for [`KeyFilter::take_page`].
    Read(Bytes, u32),
    Whole,
}

impl Table {
    fn covers(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    fn hash_to_add(&self, record: Record<'_>) -> Option<u64> {
        (record.value.is_some() && self.covers(record.key)).then(|| key_hash(record.key))
    }

    fn add(&mut self, record: Record<'_>) {
        self.hash_to_add(record).inspect(|&hash| self.written.add(hash));
    }
}

impl KeyFilter {
    pub(super) fn new(budget: Arc<Budget>) -> Self {
        let (wanted, sample) = Default::default();
        Self {
            wanted,
            is_wanted: false,
            sample,
            budget,
            table: None,
            probes: 0,
            hits: 0,
            new_hits: 0,
        }
    }

    /// Whether the files should be listed: for a first filter, or for a fresh one.
    pub(crate) fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    fn want(&mut self) {
        if !std::mem::replace(&mut self.is_wanted, true) {
            self.wanted.notify_one();
        }
    }

    /// A node has answered a get. A filter is wanted once three quarters of a sample have found nothing.
    pub(super) fn note_answer(&mut self, is_absent: bool) {
        self.sample = (self.sample.0 + 1, self.sample.1 + u32::from(is_absent));
        if self.sample.0 == FILTER_SAMPLE {
            let (_, absent) = std::mem::take(&mut self.sample);
            if self.table.is_none() && 4 * absent >= 3 * FILTER_SAMPLE {
                self.want();
            }
        }
    }

    /// What [`KeyFilter::add`] must be given for this write, before the next get.
    #[inline]
    pub(super) fn hash_to_add(&self, record: Record<'_>) -> Option<u64> {
        self.table.as_ref()?.hash_to_add(record)
    }

    #[inline]
    pub(super) fn add(&mut self, hash: Option<u64>) {
        let (Some(table), Some(hash)) = (&mut self.table, hash) else { return };
        table.written.add(hash);
        if table.written.is_full() {
            self.want();
        }
    }

    /// The first of three steps that prefetch for [`KeyFilter::excludes`].
    pub(super) fn prefetch_table(&self) {
        self.table.as_deref().inspect(|table| prefetch(*table));
    }

    pub(super) fn prefetch_files(&self) {
        self.table.as_ref().inspect(|table| table.files.prefetch_files());
    }

    pub(super) fn prefetch(&self, key: &[u8], expiry: Expiry<'_>) {
        if let Some(table) = self.table.as_ref().filter(|it| it.is_whole && it.covers(key)) {
            let hash = key_hash(key);
            table.written.prefetch(hash);
            table.files.prefetch(key, hash, expiry);
        }
    }

    /// Prefetches for [`KeyFilter::add`].
    pub(super) fn prefetch_written(&self, hash: Option<u64>) {
        self.table.as_ref().zip(hash).inspect(|(table, hash)| table.written.prefetch(*hash));
    }

    /// Whether `key` certainly has no live row.
    #[inline]
    pub(super) fn excludes(&mut self, key: &[u8], expiry: Expiry<'_>) -> bool {
        let Some(table) = self.table.as_mut().filter(|it| it.is_whole && it.covers(key)) else {
            return false;
        };
        let hash = key_hash(key);
        let is_absent = !table.written.may_hold(hash) && !table.files.may_hold(key, hash, expiry);
        self.probes += 1;
        self.hits += usize::from(is_absent);
        self.new_hits += u64::from(is_absent);
        if expiry.hides_all_for_good(table.listed_at) {
            self.want();
        }
        is_absent
    }

    fn room_bytes(&self) -> usize {
        let own_bytes = self.table.as_ref().map_or(0, |table| table.memory.size_bytes());
        own_bytes + self.budget.reservable_bytes()
    }

    /// How much of the files' filters it could hold now. `None` if there is no room even for the overlay's keys.
    pub(super) fn max_file_bytes(&self, overlay: &Overlay) -> Option<u64> {
        let left_bytes = self.room_bytes().checked_sub(least_written_bytes(overlay))?;
        Some((left_bytes / 100 * FILE_FILTER_PERCENT) as u64)
    }

    /// Starts over with the files of `list`, which is at or above the floor. Says whether there was room.
    pub(super) fn begin(
        &mut self,
        list: &wire::FilterList,
        overlay: &Overlay,
    ) -> Result<bool, Error> {
        let room_bytes = self.room_bytes();
        let (earlier, memory) = self.table.take().map(|table| (table.files, table.memory)).unzip();
        self.is_wanted = false;
        let files = FileFilters::new(&list.runs, earlier.unwrap_or_default())?;
        let (file_bytes, least_bytes) = (files.size_bytes(), least_written_bytes(overlay));
        // The files' filters have about a byte for each row, so this is for half as many keys again.
        let written_bytes = (least_bytes + WrittenKeys::size_bytes(file_bytes / 2))
            .min(room_bytes.saturating_sub(file_bytes));
        let mut memory = memory.unwrap_or_else(|| Reservation::new(self.budget.clone()));
        if written_bytes < least_bytes || !memory.resize(file_bytes + written_bytes) {
            return Ok(false);
        }
        let mut table = Table {
            files,
            written: WrittenKeys::new(written_bytes),
            end: list.end.as_deref().map(Key::from_slice),
            backlog: overlay.sealed().cloned().collect(),
            is_whole: false,
            listed_at: overlay.settled_time(),
            memory,
        };
        overlay.unsealed().for_each(|record| table.add(record));
        self.table = Some(table.into());
        Ok(true)
    }

    /// For a filter that has begun. Each step is short, since the task waits meanwhile.
    pub(crate) fn load_step(&mut self) -> LoadStep {
        let table = self.table.as_mut().expect("it has begun");
        let mut records = 0;
        while records < FILTER_STEP_RECORDS
            && let Some(batch) = table.backlog.pop()
        {
            batch.iter().for_each(|record| table.add(record));
            records += batch.len();
        }
        if table.memory.charge_step() || !table.backlog.is_empty() {
            return LoadStep::Pause;
        }
        let next = table.files.next_page();
        table.is_whole = next.is_none();
        next.map_or(LoadStep::Whole, |(file, start)| LoadStep::Read(file, start))
    }

    pub(crate) fn take_page(&mut self, page: &wire::FilterPage) -> Result<(), Error> {
        self.table.as_mut().expect("it has begun").files.take_page(page)
    }

    /// Whether it has saved enough since the last review to be worth its probes and its memory.
    pub(crate) fn review(&mut self) -> bool {
        let table = self.table.as_ref().expect("it has begun");
        let [probes, hits] = [&mut self.probes, &mut self.hits].map(std::mem::take);
        hits * FILTER_HIT_PART >= probes && hits * FILTER_BYTES_PER_HIT >= table.memory.size_bytes()
    }

    /// Gives its memory back. Only further answers from a node make it wanted again.
    pub(crate) fn clear(&mut self) {
        (self.table, self.is_wanted, self.probes, self.hits) = (None, false, 0, 0);
    }
}

/// For the overlay's keys and as many again. With less, it would be listed again too soon.
fn least_written_bytes(overlay: &Overlay) -> usize {
    let records: usize = overlay.sealed().map(Records::len).sum();
    WrittenKeys::size_bytes(2 * records + MIN_WRITTEN_KEYS)
}
