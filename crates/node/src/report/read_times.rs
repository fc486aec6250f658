//! The latency of each job's reads since the last sample.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::RwLock;
use tidemark_protocol::Name;
use tidemark_protocol::wire::Activity;

use crate::constants::MAX_REPORTED_JOBS;

/// On a busy node every read is slow, so counting one takes no exclusive lock.
#[derive(Default)]
pub(crate) struct ReadTimes(RwLock<BTreeMap<Name, Counts>>);

struct Counts {
    slow_reads: AtomicU64,
    timed_reads: [AtomicU64; Activity::BUCKETS],
    timed_us: AtomicU64,
}

impl Counts {
    fn new() -> Self {
        let timed_reads = std::array::from_fn(|_| 0.into());
        Self { slow_reads: 0.into(), timed_reads, timed_us: 0.into() }
    }

    fn add(&self, took: Duration, is_sample: bool) {
        self.slow_reads.fetch_add((took > Activity::SLOW_READ).into(), Relaxed);
        if is_sample {
            self.timed_reads[Activity::bucket(took)].fetch_add(1, Relaxed);
            self.timed_us.fetch_add(took.as_micros() as u64, Relaxed);
        }
    }

    fn into_activity(self) -> Activity {
        Activity {
            slow_reads: self.slow_reads.into_inner(),
            timed_reads: self.timed_reads.map(AtomicU64::into_inner).into(),
            timed_us: self.timed_us.into_inner(),
            ..Activity::default()
        }
    }
}

impl ReadTimes {
    /// Counts a read that is slow, or is in the histogram's sample.
    pub fn note(&self, job: &str, took: Duration, is_sample: bool) {
        if let Some(counts) = self.0.read().get(job) {
            return counts.add(took, is_sample);
        }
        let mut jobs = self.0.write();
        if let Some(job) = Name::new(job).ok().filter(|_| jobs.len() < MAX_REPORTED_JOBS) {
            jobs.entry(job).or_insert_with(Counts::new).add(took, is_sample);
        }
    }

    pub(super) fn take(&self) -> BTreeMap<Name, Activity> {
        let jobs = std::mem::take(&mut *self.0.write());
        jobs.into_iter().map(|(job, counts)| (job, counts.into_activity())).collect()
    }
}
