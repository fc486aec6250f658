//! Read-triggered compaction: ranges report the dead rows that they skip.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Notify;

/// Long stretches of deleted or expired rows that ranges have had to step over.
#[derive(Default)]
pub struct SkippedTombstones {
    rows: AtomicU64,
    pub has_grown: Notify,
}

impl SkippedTombstones {
    pub fn add(&self, rows: u64) {
        self.rows.fetch_add(rows, Relaxed);
        self.has_grown.notify_one();
    }

    /// The rows since the last call.
    pub fn take(&self) -> u64 {
        self.rows.swap(0, Relaxed)
    }
}
