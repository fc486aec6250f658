//! The node's event counters. `report/metrics` gives them their names.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidemark_env::Instant;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    /// Returns the previous count.
    pub fn add(&self, amount: usize) -> u64 {
        self.0.fetch_add(amount as u64, Relaxed)
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub applied_segments: Counter,
    pub applied_records: Counter,
    pub fenced_segments: Counter,
    pub rejected_segments: Counter,
    pub reads: Counter,
    pub rejected_reads: Counter,
    pub reads_behind: Counter,
    pub opens: Counter,
    pub claims: Counter,
    pub corrupt_manifests_dropped: Counter,
    pub flushes: Counter,
    pub idle_partitions_not_prewarmed: Counter,
    pub late_probes: Counter,
    pub pipelined_flushes: Counter,
    pub relayed_requests: Counter,
    /// As `report/headroom` has last judged.
    pub has_headroom: AtomicBool,
    pub last_relayed: Mutex<Option<Instant>>,
}
