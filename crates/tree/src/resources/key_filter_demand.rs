//! Whether a tree's reads need its filters of keys, in files that also have one of prefixes.
//!
//! Ranges never do. Nor do gets that find their key in the first file with its prefix. So those filters stay
//! out of memory until gets have read blocks in vain, or an owner asks for them. That lasts as long as the replica.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use crate::constants::{MIN_VAIN_GETS, VAIN_GET_PART};

const NEEDED_SCORE: u32 = MIN_VAIN_GETS * VAIN_GET_PART;

#[derive(Default)]
pub struct KeyFilterDemand {
    /// Rises with each block that lacked its key, and falls with each that had it.
    score: AtomicU32,
    has_ranges: AtomicBool,
}

impl KeyFilterDemand {
    pub fn are_needed(&self) -> bool {
        self.score.load(Relaxed) >= NEEDED_SCORE
    }

    pub fn set_needed(&self) {
        self.score.store(NEEDED_SCORE, Relaxed);
    }

    /// A get has searched a block of a file without its filter of keys. Says whether that makes them needed.
    #[inline]
    pub fn note_block(&self, has_key: bool) -> bool {
        // An unchanged score is not written, so that cores share its cache line.
        let next = |score: u32| match has_key {
            _ if score >= NEEDED_SCORE => None,
            true => score.checked_sub(1),
            false => Some(score + VAIN_GET_PART - 1),
        };
        self.score.fetch_update(Relaxed, Relaxed, next).is_ok() && self.are_needed()
    }

    #[inline]
    pub fn note_range(&self) {
        if !self.has_ranges() {
            self.has_ranges.store(true, Relaxed);
        }
    }

    #[inline]
    pub fn has_ranges(&self) -> bool {
        self.has_ranges.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_are_needed_for_good_once_many_blocks_lack_their_keys_and_not_for_a_few() {
        let demand = KeyFilterDemand::default();
        let changes = |lacking_part: u32| {
            (0..10_000).filter(|block| demand.note_block(block % lacking_part > 0)).count()
        };
        assert_eq!((changes(10), demand.are_needed()), (0, false));
        assert_eq!((changes(6), demand.are_needed()), (1, true));
        assert_eq!((changes(10_000), demand.are_needed()), (0, true));
    }
}
