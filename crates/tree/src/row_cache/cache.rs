//! A tree's row cache: its table of spans behind a lock, with admission and memory accounting.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::{Instant, Prefetches, yield_now};
use tidemark_protocol::KeyRange;
use tokio::sync::Notify;

use super::eviction::RowCaches;
use super::span::{Key, KnownRange};
use super::span_table::SpanTable;
use super::turns::Residence;
use super::usage::TierBytes;
use crate::constants::VERIFIED_CACHE_BYTES;
use crate::format::{FlushId, SstId};
use crate::resources::WarmUp;
use crate::sst::PartitionIo;

/// No row or page may take more than this part of the row cache.
const MAX_CACHE_ENTRY_PART: u64 = 4;
/// A row cache is cold while fewer lookups than this hit for each that misses.
const HITS_PER_COLD_MISS: u64 = 4;
/// Misses that are further apart are not in a row.
const MAX_COLD_MISS_GAP: Duration = Duration::from_millis(500);
/// A tree gets its next prefill no sooner. What the last one brought cannot have been what reads want.
const MIN_PREFILL_GAP: Duration = Duration::from_secs(10);

pub struct RowCache {
    pub(super) all: Arc<RowCaches>,
    serial: u64,
    pub(super) io: Arc<PartitionIo>,
    table: Mutex<SpanTable>,
    is_empty: AtomicBool,
    /// Held by whoever advances the table to another flush. It names the hot set that this replica
    /// has loaded, saved or given up on.
    pub(super) catch_up_lock: tokio::sync::Mutex<Option<SstId>>,
    pub(super) residence: Mutex<Residence>,
    pub warm_up: Arc<WarmUp>,
    has_pages: AtomicBool,
    misses: Mutex<Misses>,
    /// Since the last miss.
    hits: AtomicU64,
    /// The hot set may be worth saving.
    pub changed: Notify,
}

/// What reads have wanted from object storage since the last prefill.
#[derive(Default)]
struct Misses {
    loads: u64,
    /// The lookups that have missed in quick succession, less one for every [`HITS_PER_COLD_MISS`] hits
    /// since. It rises only while the cache is cold.
    cold_lookups: u64,
    missed_at: Instant,
    /// The highest [`Usage::newest_rows`](super::usage::Usage::newest_rows) of those within a prefix.
    newest_rows: u8,
    prefilled_at: Option<Instant>,
    /// The last range that missed, with what was read ahead of it.
    last: Option<KeyRange>,
    streak: u32,
}

impl RowCache {
    pub fn new(all: &Arc<RowCaches>, io: &Arc<PartitionIo>) -> Arc<Self> {
        let serial = all.memory.serial();
        all.caches.get_or_insert(serial, || Self {
            all: all.clone(),
            serial,
            io: io.clone(),
            table: Mutex::default(),
            is_empty: true.into(),
            catch_up_lock: tokio::sync::Mutex::default(),
            residence: Mutex::default(),
            warm_up: Arc::default(),
            has_pages: AtomicBool::default(),
            misses: Mutex::default(),
            hits: AtomicU64::default(),
            changed: Notify::new(),
        })
    }

    /// Prefetches what a lookup touches even if the cache is empty.
    #[inline]
    pub fn prefetch(&self, hints: &mut Prefetches) {
        hints.add(&self.io);
        hints.add(&self.is_empty);
    }

    pub fn note_get(&self) {
        if !self.has_gets() {
            self.io.stats.has_gets.store(true, Relaxed);
        }
    }

    pub(super) fn has_gets(&self) -> bool {
        self.io.stats.has_gets.load(Relaxed)
    }

    pub fn note_page(&self) {
        if !self.has_pages.load(Relaxed) {
            self.has_pages.store(true, Relaxed);
        }
    }

    pub(super) fn was_read(&self) -> bool {
        self.has_gets() || self.has_pages.load(Relaxed)
    }

    /// Whether this replica has been read, and never by range.
    pub fn has_only_gets(&self) -> bool {
        self.has_gets() && !self.has_pages.load(Relaxed)
    }

    /// Beside a disk cache, misses bring their chunks there instead. One that only waits for the table to
    /// reach a flush says nothing of what that lacks.
    pub(super) fn note_miss(&self, newest_rows: u8, is_first_load: bool) {
        if self.warm_up.awaits_turn() {
            self.ask_for_turn();
        } else if !self.all.has_disk && !self.warm_up.is_filling() {
            let mut misses = self.misses.lock();
            // Lookups that filters answer are not among the hits, so time forgives too.
            let now = self.io.resources.env.now();
            let is_late = now - std::mem::replace(&mut misses.missed_at, now) > MAX_COLD_MISS_GAP;
            let hits = self.hits.swap(0, Relaxed);
            let forgiven = if is_late { u64::MAX } else { hits / HITS_PER_COLD_MISS };
            misses.loads += 1;
            misses.cold_lookups =
                misses.cold_lookups.saturating_sub(forgiven) + u64::from(is_first_load);
            misses.newest_rows = misses.newest_rows.max(newest_rows);
            self.all.missed.notify_one();
        }
    }

    /// Returns how many ranges in a row have each begun within the one that missed before.
    pub fn note_missed_range(&self, keys: KeyRange) -> u32 {
        let Misses { last, streak, .. } = &mut *self.misses.lock();
        let goes_on = last.as_ref().is_some_and(|KeyRange { start, end }| {
            *start <= keys.start && Some(&keys.start) <= end.as_ref() && keys.end > *end
        });
        if goes_on || last.as_ref() != Some(&keys) {
            (*last, *streak) = (Some(keys), if goes_on { streak.saturating_add(1) } else { 1 });
        }
        *streak
    }

    /// Adds what was read ahead to the last range that missed, if that still ends `from` there.
    pub fn extend_missed_range(&self, from: &Bytes, to: Bytes) {
        let mut misses = self.misses.lock();
        if let Some(last) = misses.last.as_mut().filter(|last| last.end.as_ref() == Some(from)) {
            last.end = Some(to);
        }
    }

    /// All loads that have missed, and the lookups of the time for which it has been cold.
    pub(super) fn missed_loads(&self) -> [u64; 2] {
        let misses = self.misses.lock();
        [misses.loads, misses.cold_lookups]
    }

    pub(super) fn missed_newest_rows(&self) -> u8 {
        self.misses.lock().newest_rows
    }

    /// Misses during a warm-up show nothing, since that is about to answer them.
    pub fn may_prefill(&self, now: Instant) -> bool {
        let misses = self.misses.lock();
        let has_rested = misses.prefilled_at.is_none_or(|at| now - at >= MIN_PREFILL_GAP);
        misses.loads > 0 && has_rested && !self.warm_up.is_loading()
    }

    /// `prefilled_at` is `None` if the next may follow at once.
    pub fn note_prefill(&self, prefilled_at: Option<Instant>) {
        *self.misses.lock() = Misses { prefilled_at, ..Misses::default() };
    }

    /// Whether it knows nothing, so that no lookup is worth making.
    pub fn is_empty(&self) -> bool {
        self.is_empty.load(Relaxed)
    }

    /// What `find` makes of the table, if that is at `flush_id`.
    pub(super) fn find<T>(
        &self,
        flush_id: FlushId,
        find: impl FnOnce(&mut SpanTable) -> Option<T>,
    ) -> Option<T> {
        let found = self.with_table(|table| table.is_at(flush_id).then(|| find(table))?);
        found.inspect(|_| _ = self.hits.fetch_add(1, Relaxed))
    }

    /// Some of what a read as of `flush_id` could be given, in key order, and where the rest begins.
    /// `None` if the table is at another flush.
    pub fn known_ranges(
        &self,
        flush_id: FlushId,
        from: &[u8],
    ) -> Option<(Vec<KnownRange>, Option<Key>)> {
        self.find(flush_id, |table| Some(table.ranges_from(from, VERIFIED_CACHE_BYTES)))
    }

    /// The largest row or page that is worth what it would evict.
    pub(super) fn max_entry_bytes(&self) -> usize {
        (self.all.memory.calm_row_room_bytes() / MAX_CACHE_ENTRY_PART) as usize
    }

    /// Has `learn` add what a read as of `flush_id` has found, unless the table has moved on or there
    /// is no room. Returns whether it has.
    pub(super) fn admit(
        &self,
        flush_id: FlushId,
        size_bytes: usize,
        learn: impl FnOnce(&mut SpanTable),
    ) -> bool {
        let is_wanted = !self.all.has_disk || self.warm_up.has_missed.load(Relaxed);
        if !is_wanted || self.all.is_overfull() || size_bytes > self.max_entry_bytes() {
            return false;
        }
        // Nobody keeps an empty table up to date. Any other is only waiting for its flush to be applied.
        if self.is_empty()
            && self.with_table(|table| table.target < flush_id)
            && !self.warm_up.is_filling()
            && let Ok(_catch_up_lock) = self.catch_up_lock.try_lock()
        {
            self.start_over(flush_id);
        }
        self.admit_loaded(flush_id, learn)
    }

    /// The same for rows that are in memory already, and so need no room.
    pub(super) fn admit_loaded(
        &self,
        flush_id: FlushId,
        learn: impl FnOnce(&mut SpanTable),
    ) -> bool {
        self.with_table(|table| (table.target == flush_id).then(|| learn(table)).is_some())
    }

    /// Empties the table of a replica that is not to be kept warm.
    pub fn cool(&self, flush_id: FlushId) {
        if let Ok(mut hot_set) = self.catch_up_lock.try_lock() {
            *hot_set = None;
            *self.residence.lock() = Residence::Pinned;
            self.start_over(flush_id);
        }
    }

    /// Fills the pages that changes have left half empty.
    pub(super) async fn repack(&self) {
        let mut next = self.with_table(|table| table.is_loose()).then(Key::new);
        while let Some(from) = next {
            next = self.with_table(|table| table.repack(&from));
            if next.is_some() {
                yield_now().await;
            }
        }
    }

    /// Empties the table, once nobody is advancing it.
    pub async fn clear(&self) {
        let _catch_up_lock = self.catch_up_lock.lock().await;
        self.start_over(self.with_table(|table| table.target));
    }

    pub(super) fn start_over(&self, flush_id: FlushId) {
        let old = self.with_table(|table| std::mem::replace(table, SpanTable::at(flush_id)));
        drop(old);
    }

    /// All changes go through here, so that the budget learns of them.
    pub(super) fn with_table<T>(&self, work: impl FnOnce(&mut SpanTable) -> T) -> T {
        let mut table = self.table.lock();
        let (before, protected_before) =
            (table.sizes.tier_bytes, table.sizes.newly_protected_bytes);
        (table.now, table.packs) = (self.all.now(), self.all.is_tight());
        let result = work(&mut table);
        if table.sizes.tier_bytes != before {
            self.all.resized(before, table.sizes.tier_bytes);
            self.is_empty.store(table.sizes.all_bytes() == 0, Relaxed);
        }
        if table.sizes.newly_protected_bytes > protected_before {
            self.all.turns.note_protected(table.sizes.newly_protected_bytes - protected_before);
            self.changed.notify_one();
        }
        result
    }
}

impl Drop for RowCache {
    fn drop(&mut self) {
        self.all.resized(self.table.get_mut().sizes.tier_bytes, TierBytes::default());
        self.all.caches.forget(&self.serial);
    }
}
