//! Read-triggered compaction: ranges report the dead rows that they skip.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Notify;

use crate::constants::REMEMBERED_STOPS;
use crate::format::abbreviated_key;

/// Long stretches of deleted or expired rows that ranges have had to step over.
#[derive(Default)]
pub struct SkippedTombstones {
    rows: AtomicU64,
    pub has_grown: Notify,
    /// Hashes of the keys at which slow ranges have lately stopped among them. Only a hint.
    stops: [AtomicU64; REMEMBERED_STOPS],
}

impl SkippedTombstones {
    pub fn add(&self, rows: u64) {
        self.rows.fetch_add(rows, Relaxed);
        self.has_grown.notify_one();
    }

    pub fn note_stop(&self, key: &[u8]) {
        let hash = abbreviated_key::hash(key);
        self.stops[hash as usize % REMEMBERED_STOPS].store(hash, Relaxed);
    }

    /// Whether one has stopped at `key`. It says so once, since a second request for what follows may be
    /// a retry, after the first has read so far ahead that its caller gave up.
    pub fn take_stop(&self, key: &[u8]) -> bool {
        let is_stop = |stop: &&AtomicU64| {
            let hash = stop.load(Relaxed);
            hash != 0 && hash == abbreviated_key::hash(key)
        };
        self.stops.iter().find(is_stop).inspect(|stop| stop.store(0, Relaxed)).is_some()
    }

    /// The rows since the last call.
    pub fn take(&self) -> u64 {
        self.rows.swap(0, Relaxed)
    }
}
