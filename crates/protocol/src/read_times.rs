//! Counts the times of reads in a histogram, and adds such histograms up.

use std::ops::AddAssign;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::wire::{Activity, ReadTimes};

impl ReadTimes {
    /// How many reads it has.
    pub fn count(&self) -> u64 {
        self.buckets.iter().fold(0, |sum, &count| sum.saturating_add(count))
    }
}

impl AddAssign<&Self> for ReadTimes {
    fn add_assign(&mut self, other: &Self) {
        self.buckets.resize(self.buckets.len().max(other.buckets.len()), 0);
        let totals = [(&mut self.total_us, &other.total_us), (&mut self.slow, &other.slow)];
        for (sum, count) in self.buckets.iter_mut().zip(&other.buckets).chain(totals) {
            *sum = sum.saturating_add(*count);
        }
    }
}

/// [`ReadTimes`] that many threads add to, without a lock.
#[derive(Default)]
pub struct ReadTimeCounter {
    total_us: AtomicU64,
    buckets: [AtomicU64; Activity::BUCKETS],
    slow: AtomicU64,
}

impl ReadTimeCounter {
    /// Counts a read that `took` so long. Unless it `is_sample`, it is left out of the histogram.
    pub fn add(&self, took: Duration, is_sample: bool) {
        if is_sample {
            self.buckets[Activity::bucket(took)].fetch_add(1, Relaxed);
            self.total_us.fetch_add(took.as_micros() as u64, Relaxed);
        }
        if took > Activity::SLOW_READ {
            self.slow.fetch_add(1, Relaxed);
        }
    }

    /// What has been counted since the last call.
    pub fn take(&self) -> ReadTimes {
        let take = |count: &AtomicU64| count.swap(0, Relaxed);
        ReadTimes {
            slow: take(&self.slow),
            buckets: self.buckets.iter().map(take).collect(),
            total_us: take(&self.total_us),
        }
    }
}
