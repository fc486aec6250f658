use std::ops::Deref;
use std::sync::Arc;

use tidemark_protocol::{Direction, KeyRange, Page};

use super::cache::RowCache;
use super::entry::{CacheEntry, CacheKey};
use crate::format::{Entry, abbreviated_key};
use crate::sst::TableSlot;
use crate::version::Version;

/// A version that a replica has switched to, with the row cache that goes with it.
///
/// Flush ids mean nothing outside one history of manifests, so each history has its own cache. A
/// version gets one only when it is installed, under the lock that decides which history it is of.
pub struct SuperVersion {
    pub version: Version,
    pub rows: Arc<RowCache>,
    pub table: Arc<TableSlot>,
}

impl SuperVersion {
    pub fn new(version: Version, rows: Arc<RowCache>) -> Self {
        Self { version, rows, table: Arc::default() }
    }
}

/// None of these waits.
impl SuperVersion {
    /// Applies `found` to the key's row, or to `None` if it is known to have none. The row may have
    /// expired. Returns `None` if the cache does not know. `hash` is the key's.
    pub fn cached_row<T>(
        &self,
        key: &[u8],
        hash: u64,
        found: impl FnOnce(Option<Entry<'_>>) -> T,
    ) -> Option<T> {
        let cached = self.rows.find(CacheKey::row(hash), self.flush_id)?;
        cached.is_of(key).then(|| found(Some(cached.row()).filter(|row| row.value.is_some())))
    }

    /// The first live rows of `range` at this version's stream time, if the cache knows them. The
    /// page may stop short of its limits and have `more`, but then it is not empty.
    pub fn cached_page(
        &self,
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Option<Page> {
        let meta = self.meta.as_ref()?;
        let cached = self.rows.find(self.page_key(range, direction)?, self.flush_id)?;
        cached.page((range, direction), (max_rows, max_bytes), (meta.settings, meta.stream_time))
    }

    /// Offers the youngest row or tombstone that a get has found in this version's runs. One that
    /// has expired at a later stream time than the version's must not be offered.
    pub fn offer_row(&self, hash: u64, entry: Entry<'_>) {
        // An expired row may not be the youngest: files that have expired are passed over.
        if self.meta.as_ref().is_some_and(|it| !it.settings.expired(entry.written, it.stream_time))
        {
            self.rows.admit(CacheKey::row(hash), self.flush_id, || CacheEntry::of_row(entry));
        }
    }

    /// Offers a page that was read from this version's runs alone, at its own stream time.
    pub fn offer_page(&self, range: &KeyRange, direction: Direction, max_rows: usize, page: &Page) {
        if let Some(cache_key) = self.page_key(range, direction) {
            let entry = || CacheEntry::of_page(range, direction, max_rows, page);
            self.rows.admit(cache_key, self.flush_id, entry);
        }
    }

    fn page_key(&self, range: &KeyRange, direction: Direction) -> Option<CacheKey> {
        let prefix = self.settings().prefix.of_range(range)?;
        Some(CacheKey::page(abbreviated_key::hash(prefix), direction))
    }
}

impl Deref for SuperVersion {
    type Target = Version;

    fn deref(&self) -> &Version {
        &self.version
    }
}
