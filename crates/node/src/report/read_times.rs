//! The latency of each job's reads since the last sample: in this node, and as workers report it with their tasks' waits.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidemark_protocol::wire::{self, Activity};
use tidemark_protocol::{Invalid, Name, ReadTimeCounter, Refusal, Waits};

use crate::constants::MAX_REPORTED_JOBS;

/// On a busy node every read is slow, so counting one takes no exclusive lock.
#[derive(Default)]
pub(crate) struct ReadTimes(RwLock<BTreeMap<Name, Counts>>);

#[derive(Default)]
struct Counts {
    in_node: ReadTimeCounter,
    in_workers: Mutex<(Option<wire::ReadTimes>, SlowestTasks)>,
}

/// Only the few tasks of a job that have waited longest, however many workers report.
pub(super) type SlowestTasks = Vec<(u32, Waits)>;

impl Counts {
    fn into_sample(self) -> (Activity, SlowestTasks) {
        let (worker_reads, waits) = self.in_workers.into_inner();
        let wire::ReadTimes { buckets, total_us, slow } = self.in_node.take();
        let activity = Activity {
            slow_reads: slow,
            timed_reads: buckets,
            timed_us: total_us,
            worker_reads,
            ..Activity::default()
        };
        (activity, waits)
    }
}

impl ReadTimes {
    /// Counts a read that is slow, or is in the histogram's sample.
    pub fn note(&self, job: &str, took: Duration, is_sample: bool) {
        self.count(job, |counts| counts.in_node.add(took, is_sample));
    }

    pub fn note_report(&self, report: wire::ReportReads) -> Result<(), Refusal> {
        let slowest = report.waits()?;
        let (job, times) = (Name::new(&report.job)?, report.times.unwrap_or_default());
        if times.buckets.len() > Activity::BUCKETS {
            let most = Activity::BUCKETS;
            return Err(Invalid::new(format!("read times have at most {most} buckets")).into());
        }
        self.count(job.as_str(), |counts| {
            let (worker_reads, waits) = &mut *counts.in_workers.lock();
            *worker_reads.get_or_insert_default() += &times;
            waits.extend(&slowest);
            wire::ReportReads::keep_slowest(waits);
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

    pub(super) fn take(&self) -> BTreeMap<Name, (Activity, SlowestTasks)> {
        let jobs = std::mem::take(&mut *self.0.write());
        jobs.into_iter().map(|(job, counts)| (job, counts.into_sample())).collect()
    }
}
