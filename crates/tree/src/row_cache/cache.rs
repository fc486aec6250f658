//! A tree's row cache: its LRU table behind a lock, with admission and memory accounting.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::entry::{CacheEntry, CacheKey};
use super::eviction::RowCaches;
use super::lru_table::{LruTable, Origin};
use crate::constants::DISK_READS_PER_CACHED_ROW;
use crate::format::{FlushId, SstId};
use crate::resources::WarmUp;

pub struct RowCache {
    pub(super) all: Arc<RowCaches>,
    serial: u64,
    table: Mutex<LruTable>,
    is_empty: AtomicBool,
    /// Held by whoever advances the table to another flush. It names the hot set that this replica
    /// has loaded, saved or given up on.
    pub(super) catch_up_lock: tokio::sync::Mutex<Option<SstId>>,
    pub warm_up: Arc<WarmUp>,
    /// Keys are looked up, so one that is written may well be read soon.
    pub(super) has_gets: AtomicBool,
    has_pages: AtomicBool,

    offers: AtomicU32,
    /// The hot set may be worth saving.
    pub changed: Notify,
}

impl RowCache {
    pub fn new(all: &Arc<RowCaches>) -> Arc<Self> {
        let serial = all.memory.serial();
        all.caches.get_or_insert(serial, || Self {
            all: all.clone(),
            serial,
            table: Mutex::default(),
            is_empty: true.into(),
            catch_up_lock: tokio::sync::Mutex::default(),
            warm_up: Arc::default(),
            has_gets: AtomicBool::default(),
            has_pages: AtomicBool::default(),

            offers: AtomicU32::default(),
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

    /// Whether anybody has read this replica.
    pub fn is_read(&self) -> bool {
        self.has_gets.load(Relaxed) || self.has_pages.load(Relaxed)
    }

    /// Whether it knows nothing, so that no lookup is worth making.
    pub fn is_empty(&self) -> bool {
        self.is_empty.load(Relaxed)
    }

    /// An entry that is valid for `flush_id`.
    pub fn find(&self, cache_key: CacheKey, flush_id: FlushId) -> Option<CacheEntry> {
        self.with_table(|table| table.find(cache_key, flush_id).cloned())
    }

    /// All that are valid for `flush_id`.
    pub fn entries(&self, flush_id: FlushId) -> Vec<CacheEntry> {
        self.with_table(|table| table.entries(flush_id).cloned().collect())
    }

    /// Caches what a read as of `flush_id` has found, unless the table has moved on or there is no
    /// room.
    pub fn admit(
        &self,
        cache_key: CacheKey,
        flush_id: FlushId,
        make: impl FnOnce() -> Option<CacheEntry>,
    ) {
        let is_wanted = !self.all.has_disk
            || self.warm_up.has_missed.load(Relaxed)
            || self.offers.fetch_add(1, Relaxed).is_multiple_of(DISK_READS_PER_CACHED_ROW);
        let Some(entry) = (is_wanted && self.all.has_room()).then(make).flatten() else { return };
        // Nobody keeps this table up to date.
        if self.with_table(|table| table.target < flush_id)
            && !self.warm_up.is_filling()
            && let Ok(_catch_up_lock) = self.catch_up_lock.try_lock()
        {
            self.start_over(flush_id);
        }
        self.with_table(|table| {
            if table.target == flush_id {
                table.insert(cache_key, entry, Origin::Read);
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
        let old = self.with_table(|table| std::mem::replace(table, LruTable::at(flush_id)));
        drop(old);
    }

    /// All changes go through here, so that the budget learns of them.
    pub(super) fn with_table<T>(&self, work: impl FnOnce(&mut LruTable) -> T) -> T {
        let mut table = self.table.lock();
        let (before, protected_before) = (table.tier_bytes, table.newly_protected_bytes);
        table.now = self.all.now();
        let result = work(&mut table);
        if table.tier_bytes != before {
            self.all.resized(before, table.tier_bytes);
            self.is_empty.store(table.size_bytes() == 0, Relaxed);
        }
        if table.newly_protected_bytes > protected_before {
            self.changed.notify_one();
        }
        result
    }
}

impl Drop for RowCache {
    fn drop(&mut self) {
        self.all.resized(self.table.get_mut().tier_bytes, [0; 2]);
        self.all.caches.forget(&self.serial);
    }
}
