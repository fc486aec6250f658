//! What one replica's reads and SSTs report to the layers above them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use arc_swap::ArcSwap;
use tokio::sync::{Notify, watch};

use super::disk_demand::DiskDemand;
use super::metrics::{Counter, Counters};
use super::skipped_tombstones::SkippedTombstones;
use crate::format::SstId;

pub struct PartitionStats {
    /// Shared by all trees of its job.
    pub counters: Arc<Counters>,
    stripe: u64,
    /// This tree's own part of [`Counter::MissGets`].
    miss_gets: AtomicU64,
    pub demand: DiskDemand,
    pub skipped_tombstones: SkippedTombstones,
    /// That of the replica's current row cache. Both are replaced when an older manifest is restored.
    pub warm_up: ArcSwap<WarmUp>,
    /// The last part of a hot set that was found corrupt or missing. The primary drops that hot set.
    pub lost_hot_part: watch::Sender<Option<SstId>>,
}

impl PartitionStats {
    pub fn new(counters: Arc<Counters>, stripe: u64) -> Self {
        let (miss_gets, demand, skipped_tombstones, warm_up, lost_hot_part) = Default::default();
        Self { counters, stripe, miss_gets, demand, skipped_tombstones, warm_up, lost_hot_part }
    }

    pub fn miss_gets(&self) -> u64 {
        self.miss_gets.load(Relaxed)
    }

    pub fn count(&self, counter: Counter, amount: u64) {
        self.counters.add(self.stripe, counter, amount);
        if matches!(counter, Counter::MissGets) {
            self.miss_gets.fetch_add(amount, Relaxed);
        }
    }
}

/// What a row cache and the reads that miss it tell each other.
#[derive(Default)]
pub struct WarmUp {
    is_filling: AtomicBool,
    filled: Notify,
    /// A read has gone to object storage since the last flush.
    pub has_missed: AtomicBool,
}

/// While it lives, a read that misses also waits for the row cache, and takes the first result.
pub struct FillGuard(Arc<WarmUp>);

impl WarmUp {
    /// Whether the row cache is being loaded, or brought up to date.
    pub fn is_filling(&self) -> bool {
        self.is_filling.load(SeqCst)
    }

    /// Completes once it is no longer filling.
    pub async fn filled(&self) {
        let filled = self.filled.notified();
        if self.is_filling() {
            filled.await;
        }
    }

    /// `None` if another task is filling it.
    pub fn start_filling(self: &Arc<Self>) -> Option<FillGuard> {
        (!self.is_filling.swap(true, SeqCst)).then(|| FillGuard(self.clone()))
    }
}

impl Drop for FillGuard {
    fn drop(&mut self) {
        self.0.is_filling.store(false, SeqCst);
        self.0.filled.notify_waiters();
    }
}
