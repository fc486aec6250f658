//! The latency of each job's reads since the last sample: in this node, and as workers report it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidemark_protocol::wire::{self, Activity};
use tidemark_protocol::{Invalid, Name, ReadTimeCounter, Refusal};

use crate::constants::MAX_REPORTED_JOBS;

/// On a busy node every read is slow, so counting one takes no exclusive lock.
#[derive(Default)]
pub(crate) struct ReadTimes(RwLock<BTreeMap<Name, Counts>>);

#[derive(Default)]
struct Counts {
    in_node: ReadTimeCounter,
    in_workers: Mutex<Option<wire::ReadTimes>>,
}

impl Counts {
    fn into_activity(self) -> Activity {
        let wire::ReadTimes { buckets, total_us, slow } = self.in_node.take();
        Activity {
            slow_reads: slow,
            timed_reads: buckets,
            timed_us: total_us,
            worker_reads: self.in_workers.into_inner(),
            ..Activity::default()
        }
    }
}

impl ReadTimes {
    /// Counts a read that is slow, or is in the histogram's sample.
    pub fn note(&self, job: &str, took: Duration, is_sample: bool) {
        self.count(job, |counts| counts.in_node.add(took, is_sample));
    }

    pub fn note_report(&self, report: wire::ReportReads) -> Result<(), Refusal> {
        let (job, times) = (Name::new(&report.job)?, report.times.unwrap_or_default());
        if times.buckets.len() > Activity::BUCKETS {
            let most = Activity::BUCKETS;
            return Err(Invalid::new(format!("read times have at most {most} buckets")).into());
        }
        self.count(job.as_str(), |counts| {
            *counts.in_workers.lock().get_or_insert_default() += &times;
        });
        Ok(())
    }

    fn count(&self, job: &str, add: impl Fn(&Counts)) {
        if let Some(counts) = self.0.read().get(job) {
            return add(counts);
        }
        let mut jobs = self.0.write();
        if let Some(job) = Name::new(job).ok().filter(|_| jobs.len() < MAX_REPORTED_JOBS) {
            add(jobs.entry(job).or_default());
        }
    }

    pub(super) fn take(&self) -> BTreeMap<Name, Activity> {
        let jobs = std::mem::take(&mut *self.0.write());
        jobs.into_iter().map(|(job, counts)| (job, counts.into_activity())).collect()
    }
}
