//! A flush's own rows in key order, as the youngest input of a merge.

use tidemark_env::prefetch;
use tidemark_protocol::Prefix;

use crate::constants::{
    FLUSH_PREFETCH_RECORDS, FLUSH_PREFETCH_VALUE_BYTES, MAX_YOUNG_RUN_BYTES, YOUNG_RUN_RATIO,
};
use crate::format::Entry;
use crate::version::latest_by_key;

/// A compaction has none, which is the default.
#[derive(Default)]
pub struct NewRows<'a> {
    /// In log order.
    entries: Vec<Entry<'a>>,
    order: Vec<usize>,
    position: usize,
    /// Of the records that they came from.
    pub size_bytes: u64,
    /// Whether their blocks are worth caching.
    pub are_hot: bool,
}

impl<'a> NewRows<'a> {
    /// Sorts `entries`, which are in log order, and keeps the last for each key.
    pub fn new(entries: Vec<Entry<'a>>, size_bytes: u64, are_hot: bool) -> Self {
        let order = latest_by_key(&entries).collect();
        Self { entries, order, position: 0, size_bytes, are_hot }
    }

    /// The largest run of these rows that the next flush may rewrite.
    pub fn young_run_bytes(&self) -> u64 {
        if self.are_hot { (YOUNG_RUN_RATIO * self.size_bytes).min(MAX_YOUNG_RUN_BYTES) } else { 0 }
    }

    /// See [`Prefix::guess`].
    pub fn guess_prefix(&self) -> Option<Prefix> {
        let put = |index: usize| self.entries[index].value.map(|_| self.entries[index].key);
        Prefix::guess(self.entries.len(), put)
    }

    #[inline]
    pub fn peek(&self) -> Option<&Entry<'a>> {
        self.order.get(self.position).map(|&index| &self.entries[index])
    }

    #[inline]
    pub fn step(&mut self) {
        self.position += 1;
        // A record is found through its entry, so that is prefetched twice as far ahead.
        if let Some(&ahead) = self.order.get(self.position + 2 * FLUSH_PREFETCH_RECORDS) {
            prefetch(&self.entries[ahead]);
        }
        if let Some(&ahead) = self.order.get(self.position + FLUSH_PREFETCH_RECORDS) {
            let Entry { key, value, .. } = self.entries[ahead];
            let value = value.unwrap_or_default();
            prefetch(key);
            prefetch(&value[..value.len().min(FLUSH_PREFETCH_VALUE_BYTES)]);
        }
    }
}
