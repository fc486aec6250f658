//! How many of a tree's blocks from the disk cache enter the block cache.
//!
//! Caching a block costs about as much as reading it again. So only a sample is cached, and a much
//! smaller one while most cached blocks are evicted before their next read.

use std::sync::atomic::AtomicI8;
use std::sync::atomic::Ordering::Relaxed;

use crate::constants::{DISK_READS_PER_CACHED_BLOCK, THRASHING_READS_PER_CACHED_BLOCK};

/// A saturating counter: hits, less reads of blocks that had been evicted.
#[derive(Default)]
pub struct BlockAdmission(AtomicI8);

impl BlockAdmission {
    /// Notes the read of a block that was cached at some time.
    pub fn note_reuse(&self, is_hit: bool) {
        let score = self.0.load(Relaxed);
        // A saturated one is not written, so that cores share its cache line.
        if let Some(score) = score.checked_add(if is_hit { 1 } else { -1 }) {
            self.0.store(score, Relaxed);
        }
    }

    /// Whether to cache the block of a file's next disk read, after so many `earlier_reads`.
    pub fn admits(&self, earlier_reads: u64) -> bool {
        earlier_reads.is_multiple_of(THRASHING_READS_PER_CACHED_BLOCK)
            || earlier_reads.is_multiple_of(DISK_READS_PER_CACHED_BLOCK)
                && self.0.load(Relaxed) >= 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fewer_blocks_are_cached_only_while_most_are_evicted_before_their_next_read() {
        let admission = BlockAdmission::default();
        let admitted = [3, 1, 3].map(|hits_of_four| {
            (0..1000).for_each(|read| admission.note_reuse(read % 4 < hits_of_four));
            (0..640).filter(|&reads| admission.admits(reads)).count()
        });
        assert_eq!(admitted, [80, 10, 80]);
    }
}
