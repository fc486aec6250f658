//! A tree's table, as reads and the memory budget see it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::table::{Origin, Table};
use super::{Answer, Question, RowCaches};
use crate::format::{Edition, FileId};

/// Keeping an answer costs more than reading it from the disk cache once more. So of those answers
/// only one in this many is kept, which in time finds the hottest.
const DISK_SAMPLE: u32 = 64;

pub struct RowCache {
    all: Arc<RowCaches>,
    serial: u64,
    table: Mutex<Table>,
    /// Held by whoever takes the table to another edition. It names the hot set that this copy has
    /// loaded, saved or given up on.
    pub(super) keeping: tokio::sync::Mutex<Option<FileId>>,
    /// Answers are on their way: the table is being loaded, or brought up to date.
    is_filling: AtomicBool,
    filled: Notify,
    /// Keys are looked up, so one that is written may well be read soon.
    pub(super) has_gets: AtomicBool,
    has_pages: AtomicBool,
    /// A read has gone to storage since the last flush.
    pub has_missed: AtomicBool,
    offers: AtomicU32,
    /// The hot set may be worth saving.
    pub changed: Notify,
}

/// While it lives, reads that miss also wait for the table, and take whichever answers first.
pub struct Filling(Arc<RowCache>);

impl RowCache {
    pub fn new(all: &Arc<RowCaches>) -> Arc<Self> {
        let serial = all.memory.serial();
        all.caches.get_or_insert(serial, || Self {
            all: all.clone(),
            serial,
            table: Mutex::default(),
            keeping: tokio::sync::Mutex::default(),
            is_filling: AtomicBool::default(),
            filled: Notify::new(),
            has_gets: AtomicBool::default(),
            has_pages: AtomicBool::default(),
            has_missed: AtomicBool::default(),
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

    /// Whether anybody has read this copy.
    pub fn is_read(&self) -> bool {
        self.has_gets.load(Relaxed) || self.has_pages.load(Relaxed)
    }

    /// An answer that is right for `edition`.
    pub fn find(&self, question: Question, edition: Edition) -> Option<Answer> {
        self.with_table(|table| table.find(question, edition).cloned())
    }

    /// All that are right for `edition`.
    pub fn answers(&self, edition: Edition) -> Vec<Answer> {
        self.with_table(|table| table.answers(edition).cloned().collect())
    }

    /// Keeps what a read of `edition` has found, unless the table has moved on or there is no room.
    pub fn admit(
        &self,
        question: Question,
        edition: Edition,
        make: impl FnOnce() -> Option<Answer>,
    ) {
        let is_wanted = !self.all.has_disk
            || self.has_missed.load(Relaxed)
            || self.offers.fetch_add(1, Relaxed).is_multiple_of(DISK_SAMPLE);
        let Some(answer) = (is_wanted && self.all.has_room()).then(make).flatten() else { return };
        // Nobody keeps this table up to date.
        if self.with_table(|table| table.target < edition)
            && !self.is_filling()
            && let Ok(_keeping) = self.keeping.try_lock()
        {
            self.start_over(edition);
        }
        self.with_table(|table| {
            if table.target == edition {
                table.insert(question, answer, Origin::Read);
            }
        });
    }

    pub fn is_filling(&self) -> bool {
        self.is_filling.load(SeqCst)
    }

    /// Completes once the table is no longer filling.
    pub async fn filled(&self) {
        let filled = self.filled.notified();
        if self.is_filling() {
            filled.await;
        }
    }

    /// `None` if somebody else is filling it.
    pub fn fill(self: &Arc<Self>) -> Option<Filling> {
        (!self.is_filling.swap(true, SeqCst)).then(|| Filling(self.clone()))
    }

    /// Empties the table of a copy that is not to be kept warm.
    pub fn cool(&self, edition: Edition) {
        if let Ok(mut hot_set) = self.keeping.try_lock() {
            *hot_set = None;
            self.start_over(edition);
        }
    }

    /// Empties the table, once nobody is taking it to another edition.
    pub async fn clear(&self) {
        let _keeping = self.keeping.lock().await;
        self.start_over(self.with_table(|table| table.target));
    }

    pub(super) fn start_over(&self, edition: Edition) {
        let old = self.with_table(|table| std::mem::replace(table, Table::at(edition)));
        drop(old);
    }

    /// All changes go through here, so that the budget learns of them.
    pub(super) fn with_table<T>(&self, work: impl FnOnce(&mut Table) -> T) -> T {
        let mut table = self.table.lock();
        let (before, proven_before) = (table.shelf_bytes, table.newly_proven_bytes);
        table.now = self.all.now();
        let result = work(&mut table);
        if table.shelf_bytes != before {
            self.all.resized(before, table.shelf_bytes);
        }
        if table.newly_proven_bytes > proven_before {
            self.changed.notify_one();
        }
        result
    }
}

impl Drop for Filling {
    fn drop(&mut self) {
        self.0.is_filling.store(false, SeqCst);
        self.0.filled.notify_waiters();
    }
}

impl Drop for RowCache {
    fn drop(&mut self) {
        self.all.resized(self.table.get_mut().shelf_bytes, [0; 2]);
        self.all.caches.forget(&self.serial);
    }
}
