//! The part of the disk cache that holds spilled SSTs, which are not in object storage.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;

use super::disk_cache::{FileCache, Rank};
use super::metrics::Gauge;

/// Spilled SSTs may take this part of the disk cache.
const SPILL_DISK_PART: u64 = 4;
/// After the disk cache has lost one, it gets no more for this long.
const SPILL_PAUSE_AFTER_LOSS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SpillSpace {
    pub used_bytes: Gauge,
    paused_until: Mutex<Instant>,
}

impl SpillSpace {
    /// Whether `disk` can take `size_bytes` more without evicting a served file.
    pub fn has_room(&self, disk: &dyn FileCache, size_bytes: u64, now: Instant) -> bool {
        now >= *self.paused_until.lock()
            && self.used_bytes.value() + size_bytes
                <= disk.index().capacity_bytes() / SPILL_DISK_PART
            && !disk.declines_writes(Rank::Spill)
            && size_bytes <= disk.index().room(Rank::Served).free_bytes
    }

    /// A loss ends a primary's term, so a disk that keeps losing files must not get more.
    pub fn note_loss(&self, now: Instant) {
        *self.paused_until.lock() = now + SPILL_PAUSE_AFTER_LOSS;
    }
}
