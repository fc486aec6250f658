//! What a replica asks of the disk cache.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::disk_cache::Rank;
use super::metrics::Gauge;

/// Heat is passed on to new files and to followers once all files would fill this much of a disk cache.
pub const NEARLY_FULL_PERCENT: u32 = 85;

#[derive(Default)]
pub struct DiskDemand {
    /// It is the replica that reads go to, or is being warmed for that.
    is_served: AtomicBool,
    /// What is queued to fill the disk cache with its files.
    pub unfilled_bytes: Gauge,
    /// It had all hot chunks when its primary last asked, and no read has missed since.
    pub has_hot_chunks: AtomicBool,
    /// A follower has needed to know its hot chunks.
    pub reports_heat: AtomicBool,
    was_read: AtomicBool,
}

impl DiskDemand {
    pub fn is_served(&self) -> bool {
        self.is_served.load(Relaxed)
    }

    /// Returns whether that is a change.
    pub fn set_served(&self, is_served: bool) -> bool {
        self.is_served.swap(is_served, Relaxed) != is_served
    }

    /// That of its files in the disk cache.
    pub fn rank(&self) -> Rank {
        if self.is_served() { Rank::Served } else { Rank::Standby }
    }

    /// Notes a block read that missed the block cache.
    pub fn note_read(&self) {
        self.was_read.store(true, Relaxed);
    }

    /// Whether there has been such a read since the last call.
    pub fn take_was_read(&self) -> bool {
        self.was_read.swap(false, Relaxed)
    }
}
