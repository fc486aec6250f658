//! Which answers are worth the cost of caching: a copy, an insert and an eviction.

use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_env::prefetch;

use crate::constants::{
    ABSENT_KEY_SAMPLE, ABSENT_KEYS_PER_HIT, MAX_ABSENT_KEY_CREDIT, MAX_DOORKEEPER_MARKS,
};

/// TinyLFU's doorkeeper: remembers the keys that a full cache has lately turned away. Most never
/// come back.
pub(super) struct Doorkeeper {
    /// A fingerprint of each key, in the place that its hash names.
    marks: Box<[AtomicU16]>,
}

impl Doorkeeper {
    /// Remembers about the last `keys`.
    pub(super) fn new(keys: usize) -> Self {
        let count = keys.min(MAX_DOORKEEPER_MARKS).next_power_of_two();
        Self { marks: (0..count).map(|_| AtomicU16::new(0)).collect() }
    }

    fn place(&self, hash: u32) -> &AtomicU16 {
        &self.marks[hash as usize & (self.marks.len() - 1)]
    }

    pub(super) fn prefetch(&self, hash: u32) {
        prefetch(self.place(hash));
    }

    /// Notes a key, and says whether it was remembered.
    pub(super) fn has_returned(&self, hash: u32) -> bool {
        let mark = (hash.wrapping_mul(0x9e37_79b9) >> 16) as u16 | 1;
        let place = self.place(hash);
        // A swap would wait for all earlier stores, and a mark that a race loses does no harm.
        let before = place.load(Relaxed);
        place.store(mark, Relaxed);
        before == mark
    }
}

/// Decides whether absent keys are worth caching. Random ids are read once, and would crowd all else
/// out of the [`Doorkeeper`]; so admissions spend credit, and hits earn it.
pub(super) struct NegativeCacheBudget {
    left: u32,
    refused: u32,
}

impl NegativeCacheBudget {
    pub(super) fn new() -> Self {
        Self { left: MAX_ABSENT_KEY_CREDIT, refused: 0 }
    }

    pub(super) fn earn(&mut self) {
        self.left = (self.left + ABSENT_KEYS_PER_HIT).min(MAX_ABSENT_KEY_CREDIT);
    }

    pub(super) fn spend(&mut self) -> bool {
        if self.left > 0 {
            self.left -= 1;
            return true;
        }
        self.refused = (self.refused + 1) % ABSENT_KEY_SAMPLE;
        self.refused == 0
    }
}
