//! A tree's row cache: its table of spans behind a lock, with admission and memory accounting.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidemark_protocol::PartitionId;
use tokio::sync::Notify;

use super::eviction::RowCaches;
use super::span::KnownRange;
use super::span_table::SpanTable;
use crate::constants::MAX_CACHE_ENTRY_PART;
use crate::format::{FlushId, SstId};
use crate::resources::WarmUp;

pub struct RowCache {
    pub(super) all: Arc<RowCaches>,
    serial: u64,
    pub(super) partition: PartitionId,
    table: Mutex<SpanTable>,
    is_empty: AtomicBool,
    /// Held by whoever advances the table to another flush. It names the hot set that this replica
    /// has loaded, saved or given up on.
    pub(super) catch_up_lock: tokio::sync::Mutex<Option<SstId>>,
    pub warm_up: Arc<WarmUp>,
    /// Keys are looked up, so one that is written may well be read soon.
    pub(super) has_gets: AtomicBool,
    has_pages: AtomicBool,
    /// The hot set may be worth saving.
    pub changed: Notify,
}

impl RowCache {
    pub fn new(all: &Arc<RowCaches>, partition: &PartitionId) -> Arc<Self> {
        let serial = all.memory.serial();
        all.caches.get_or_insert(serial, || Self {
            all: all.clone(),
            serial,
            partition: partition.clone(),
            table: Mutex::default(),
            is_empty: true.into(),
            catch_up_lock: tokio::sync::Mutex::default(),
            warm_up: Arc::default(),
            has_gets: AtomicBool::default(),
            has_pages: AtomicBool::default(),
            changed: Notify::new(),
        })
    }

    pub fn note_get(&self) {
        if !self.has_gets.load(Relaxed) {
            self.has_gets.store(true, Relaxed);
        }
    }

    pub fn note_page(&self) {
        if !self.has_pages.load(Relaxed) {
            self.has_pages.store(true, Relaxed);
        }
    }

    pub(super) fn was_read(&self) -> bool {
        self.has_gets.load(Relaxed) || self.has_pages.load(Relaxed)
    }

    /// Whether this replica has been read, and never by range.
    pub fn has_only_gets(&self) -> bool {
        self.has_gets.load(Relaxed) && !self.has_pages.load(Relaxed)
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
        self.with_table(|table| table.is_at(flush_id).then(|| find(table))?)
    }

    /// All that a read as of `flush_id` could be given, in key order.
    pub fn known_ranges(&self, flush_id: FlushId) -> Vec<KnownRange> {
        let all = |table: &mut SpanTable| Some(table.ranges().map(|(range, _)| range).collect());
        self.find(flush_id, all).unwrap_or_default()
    }

    /// The largest row or page that is worth what it would evict.
    pub(super) fn max_entry_bytes(&self) -> usize {
        (self.all.memory.calm_row_room_bytes() / MAX_CACHE_ENTRY_PART) as usize
    }

    /// Has `learn` add what a read as of `flush_id` has found, unless the table has moved on or there
    /// is no room.
    pub(super) fn admit(
        &self,
        flush_id: FlushId,
        size_bytes: usize,
        learn: impl FnOnce(&mut SpanTable),
    ) {
        let is_wanted = !self.all.has_disk || self.warm_up.has_missed.load(Relaxed);
        if !is_wanted || !self.all.has_room() || size_bytes > self.max_entry_bytes() {
            return;
        }
        // Nobody keeps this table up to date.
        if self.with_table(|table| table.target < flush_id)
            && !self.warm_up.is_filling()
            && let Ok(_catch_up_lock) = self.catch_up_lock.try_lock()
        {
            self.start_over(flush_id);
        }
        self.with_table(|table| {
            if table.target == flush_id {
                learn(table);
            }
        });
    }

    /// Empties the table of a replica that is not to be kept warm.
    pub fn cool(&self, flush_id: FlushId) {
        if let Ok(mut hot_set) = self.catch_up_lock.try_lock() {
            *hot_set = None;
            self.start_over(flush_id);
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
        table.now = self.all.now();
        let result = work(&mut table);
        if table.sizes.tier_bytes != before {
            self.all.resized(before, table.sizes.tier_bytes);
            self.is_empty.store(table.sizes.all_bytes() == 0, Relaxed);
        }
        if table.sizes.newly_protected_bytes > protected_before {
            self.changed.notify_one();
        }
        result
    }
}

impl Drop for RowCache {
    fn drop(&mut self) {
        self.all.resized(self.table.get_mut().sizes.tier_bytes, [0; 2]);
        self.all.caches.forget(&self.serial);
    }
}
