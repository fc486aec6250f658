//! The latency of each job's reads since the last sample.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::Name;
use tidemark_protocol::wire::Activity;

use crate::constants::MAX_REPORTED_JOBS;

#[derive(Default)]
pub(crate) struct ReadTimes(Mutex<BTreeMap<Name, Activity>>);

impl ReadTimes {
    /// Counts a read that is slow, or is in the histogram's sample.
    pub fn note(&self, job: &str, took: Duration, is_sample: bool) {
        let mut jobs = self.0.lock();
        if !jobs.contains_key(job) && jobs.len() < MAX_REPORTED_JOBS {
            let none = Activity { timed_reads: vec![0; Activity::BUCKETS], ..Activity::default() };
            jobs.extend(Name::new(job).ok().map(|job| (job, none)));
        }
        let Some(times) = jobs.get_mut(job) else { return };
        times.slow_reads += u64::from(took > Activity::SLOW_READ);
        if is_sample {
            times.timed_reads[Activity::bucket(took)] += 1;
            times.timed_us += took.as_micros() as u64;
        }
    }

    pub(super) fn take(&self) -> BTreeMap<Name, Activity> {
        std::mem::take(&mut self.0.lock())
    }
}
