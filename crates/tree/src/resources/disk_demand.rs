//! How much of the disk cache each tree would take, and how much it is read. Disk admission decides
//! by these.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tidemark_env::Instant;
use tokio::sync::Notify;

use super::metrics::{Gauge, GaugeGuard};
use crate::constants::HEAT_WINDOW;

/// What one tree asks of the disk cache, and with what priority.
#[derive(Default)]
pub struct DiskDemand {
    /// It is the replica that reads go to, or is being warmed for that.
    is_served: AtomicBool,
    is_rejected: AtomicBool,
    /// What its open files would take on the disk.
    size_bytes: Gauge,
    /// What is queued to fill the disk cache with its files.
    pub unfilled_bytes: Gauge,
    new_reads: AtomicU64,
    was_read: AtomicBool,
    heat: Mutex<(f64, Instant)>,
}

impl DiskDemand {
    pub fn is_served(&self) -> bool {
        self.is_served.load(Relaxed)
    }

    /// Returns whether that is a change.
    pub fn set_served(&self, is_served: bool) -> bool {
        self.is_served.swap(is_served, Relaxed) != is_served
    }

    pub fn is_admitted(&self) -> bool {
        !self.is_rejected.load(Relaxed)
    }

    /// Counts block reads that missed the block cache.
    pub fn note_reads(&self, count: u64) {
        self.new_reads.fetch_add(count, Relaxed);
        self.was_read.store(true, Relaxed);
    }

    /// Whether there has been such a read since the last call.
    pub fn take_was_read(&self) -> bool {
        self.was_read.swap(false, Relaxed)
    }

    /// About the reads of the last [`HEAT_WINDOW`]. The primary reports this to its standbys.
    pub fn measure_heat(&self, now: Instant) -> u64 {
        let (heat, measured) = &mut *self.heat.lock();
        let passed = (now - std::mem::replace(measured, now)).div_duration_f64(HEAT_WINDOW);
        *heat = *heat / (1.0 + passed) + self.new_reads.swap(0, Relaxed) as f64;
        *heat as u64
    }

    /// Takes the heat that the primary has reported.
    pub fn set_heat(&self, heat: u64, now: Instant) {
        self.new_reads.store(0, Relaxed);
        *self.heat.lock() = (heat as f64, now);
    }

    /// As last measured, or as last reported by the primary.
    pub fn heat(&self) -> u64 {
        self.heat.lock().0 as u64
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.value()
    }

    /// Returns whether that is a change.
    pub fn set_admitted(&self, is_admitted: bool) -> bool {
        self.is_rejected.swap(!is_admitted, Relaxed) == is_admitted
    }
}

/// The demand of all trees together.
#[derive(Default)]
pub struct DiskUsage {
    /// What all open files would take.
    pub size_bytes: Gauge,
    /// What is queued to fill the disk cache.
    pub unfilled_bytes: Gauge,
    /// Asks disk admission for a review.
    pub changed: Arc<Notify>,
}

impl DiskUsage {
    /// Counts one of a tree's files until the result is dropped.
    pub fn add(&self, demand: &DiskDemand, size_bytes: u64) -> [GaugeGuard; 2] {
        let guards = [&self.size_bytes, &demand.size_bytes].map(|gauge| gauge.add(size_bytes));
        // Only now, since the review runs on another thread.
        self.changed.notify_one();
        guards
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Wake, Waker};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_review_that_runs_the_moment_it_is_asked_for_sees_the_new_file() {
        #[derive(Default)]
        struct Review {
            usage: DiskUsage,
            seen_bytes: AtomicU64,
        }
        impl Wake for Review {
            fn wake(self: Arc<Self>) {
                self.seen_bytes.store(self.usage.size_bytes.value(), Relaxed);
            }
        }
        let review = Arc::new(Review::default());
        let (mut asked, waker) =
            (review.usage.changed.notified().boxed(), Waker::from(review.clone()));
        assert!(asked.poll_unpin(&mut Context::from_waker(&waker)).is_pending());
        let _file = review.usage.add(&DiskDemand::default(), 400);
        assert_eq!(review.seen_bytes.load(Relaxed), 400);
    }
}
