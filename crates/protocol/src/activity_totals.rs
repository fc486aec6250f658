//! Adds up [`Activity`] counters, and defines the buckets of their latency histogram.

use std::iter::Sum;
use std::ops::AddAssign;
use std::time::Duration;

use crate::wire::Activity;

const FIRST_BOUND_US: u64 = 16;

impl Activity {
    /// How many buckets `timed_reads` has. The last has no bound.
    pub const BUCKETS: usize = 21;
    /// `timed_reads` has one in this many of a stream's reads.
    pub const READS_PER_TIMED: u64 = 16;
    /// A read that takes longer counts in `slow_reads`.
    pub const SLOW_READ: Duration = Duration::from_millis(10);

    /// The longest that a read in this bucket took.
    pub fn bound(bucket: usize) -> Duration {
        Duration::from_micros(FIRST_BOUND_US << bucket.min(Self::BUCKETS))
    }

    /// Where a read that took this long is counted.
    pub fn bucket(time: Duration) -> usize {
        let nanos = time.min(Self::bound(Self::BUCKETS - 1)).as_nanos() as u64;
        nanos.div_ceil(FIRST_BOUND_US * 1000).next_power_of_two().ilog2() as usize
    }
}

impl AddAssign<&Self> for Activity {
    fn add_assign(&mut self, other: &Self) {
        let buckets = self.timed_reads.len().max(other.timed_reads.len());
        self.timed_reads.resize(buckets, 0);
        let counts = [
            (&mut self.reads, &other.reads),
            (&mut self.records, &other.records),
            (&mut self.memory_hits, &other.memory_hits),
            (&mut self.disk_hits, &other.disk_hits),
            (&mut self.misses, &other.misses),
            (&mut self.gets, &other.gets),
            (&mut self.puts, &other.puts),
            (&mut self.failures, &other.failures),
            (&mut self.timed_us, &other.timed_us),
            (&mut self.slow_reads, &other.slow_reads),
            (&mut self.read_bytes, &other.read_bytes),
            (&mut self.cpu_us, &other.cpu_us),
        ];
        for (sum, count) in
            counts.into_iter().chain(self.timed_reads.iter_mut().zip(&other.timed_reads))
        {
            *sum = sum.saturating_add(*count);
        }
        if let Some(times) = &other.worker_reads {
            *self.worker_reads.get_or_insert_default() += times;
        }
        self.max_runs = self.max_runs.max(other.max_runs);
    }
}

impl<'a> Sum<&'a Self> for Activity {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_falls_in_the_first_bucket_that_holds_it() {
        let buckets = [0, 16, 17, 1000, u64::MAX].map(Duration::from_micros).map(Activity::bucket);
        assert_eq!(buckets, [0, 0, 1, 6, Activity::BUCKETS - 1]);
    }
}
