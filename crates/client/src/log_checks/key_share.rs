//! Splits a partition's keys by their hashes into shares that fit in memory.

use std::ops::RangeInclusive;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::constants::VERIFY_BYTES_PER_KEY;

/// A value for each key whose hash is in a range, which narrows until they fit.
pub(crate) struct KeyShare<V> {
    hashes: RangeInclusive<u128>,
    max_keys: usize,
    pub(crate) keys: HashMap<u128, V, FixedState>,
}

impl<V> KeyShare<V> {
    pub(crate) fn first(memory_bytes: u64) -> Self {
        // The estimate is for a value of 16 bytes beside its key of 16.
        let bytes_per_key = VERIFY_BYTES_PER_KEY * size_of::<(u128, V)>() as u64 / 32;
        let max_keys = (memory_bytes / bytes_per_key).max(1) as usize;
        Self { hashes: 0..=u128::MAX, max_keys, keys: HashMap::default() }
    }

    /// Does nothing if `key` is in another share.
    pub(crate) fn insert(&mut self, key: u128, value: V) {
        if !self.hashes.contains(&key) {
            return;
        }
        self.keys.insert(key, value);
        while self.keys.len() > self.max_keys {
            let (&low, &high) = (self.hashes.start(), self.hashes.end());
            self.hashes = low..=low.midpoint(high);
            self.keys.retain(|key, _| self.hashes.contains(key));
        }
    }

    pub(crate) fn next(mut self) -> Option<Self> {
        let (low, high) = self.hashes.into_inner();
        let next = high.checked_add(1)?;
        self.keys.clear();
        Some(Self { hashes: next..=next.saturating_add(high - low), ..self })
    }
}
