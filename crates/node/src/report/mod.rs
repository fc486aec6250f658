//! What a node tells an operator.
//!
//! A report joins each partition's `vitals` to the node's `counters`, their `history` and any
//! `damage`. The `catalog` tells what is in the bucket.

mod catalog;
mod counters;
mod damage;
mod history;
mod vitals;

use std::collections::BTreeMap;

use tidemark_protocol::{Name, wire};
use tidemark_tree::job_of;

pub(crate) use self::catalog::{list, peek};
pub(crate) use self::counters::{Counter, Counters};
pub(crate) use self::damage::Damage;
pub(crate) use self::history::{History, keep_history};
use self::history::{KEPT_S, Series};
pub(crate) use self::vitals::Vitals;
use crate::context::Context;

/// With the longest names, this many of each still fit a message.
const MAX_PARTITIONS: usize = 8192;
const MAX_JOBS: usize = 8192;
const RECENT_S: u64 = 5;

impl Context {
    /// A request that names a job learns nothing about any other.
    pub fn report(&self, request: &wire::Report) -> wire::NodeReport {
        let is_asked = |job: &str| request.job.is_empty() || request.job == job;
        let (mut jobs, mut partitions) = (BTreeMap::<Name, wire::JobReport>::new(), Vec::new());
        for partition in self.partitions.all() {
            let id = &partition.id;
            let examined = is_asked(id.task.job.as_str()).then(|| partition.examine(self));
            let Some(report) = examined.flatten() else { continue };
            let job = jobs.entry(id.task.job.clone()).or_default();
            let (sum, health) =
                (job.health.get_or_insert_default(), report.health.unwrap_or_default());
            if health.stream_time_ms > sum.stream_time_ms {
                job.latest = Some(id.to_wire());
            }
            *sum += &health;
            if request.partitions && partitions.len() < MAX_PARTITIONS {
                partitions.push(wire::PartitionReport { partition: Some(id.to_wire()), ..report });
            }
        }
        let mut corrupt = self.damage.objects(self.env.now());
        corrupt.retain(|object| job_of(object).is_some_and(is_asked));
        let status = if request.job.is_empty() {
            self.status(self.added_metrics())
        } else {
            self.member.status()
        };
        let mut report = wire::NodeReport {
            status: Some(status),
            address: self.config.cluster.address.clone(),
            page: self.config.page.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            memory_bytes: self.config.tree.memory_bytes,
            memory_is_full: self.forest.unflushed_share() >= 1.0,
            storage_silence_ms: self.meter.silence().as_millis() as u64,
            deletes_failing_ms: self.forest.deletes_failing_for().as_millis() as u64,
            placement_is_lost: self.member.placement_is_lost(),
            corrupt,
            partitions,
            ..wire::NodeReport::default()
        };
        self.add_history(request, jobs, &mut report);
        report
    }

    fn add_history(
        &self,
        request: &wire::Report,
        mut jobs: BTreeMap<Name, wire::JobReport>,
        report: &mut wire::NodeReport,
    ) {
        let past = self.history.past();
        let (recent_s, kept_s) = (past.second.min(RECENT_S), past.second.min(KEPT_S));
        let usage = |series: &Series| wire::Usage {
            total: Some(series.total.clone()),
            recent: Some(series.after(past.second - recent_s)),
            kept: Some(series.after(past.second - kept_s)),
        };
        // A standby holds none of a job's partitions, and still reads and pays for it.
        for job in past.jobs.keys().filter(|job| ["", job.as_str()].contains(&&*request.job)) {
            jobs.entry(job.clone()).or_default();
        }
        let job = |(job, held): (Name, wire::JobReport)| wire::JobReport {
            job: job.as_str().into(),
            health: Some(held.health.unwrap_or_default()),
            latest: held.latest,
            usage: past.jobs.get(&job).map(usage),
        };
        report.jobs = jobs.into_iter().take(MAX_JOBS).map(job).collect();
        (report.uptime_s, report.recent_s, report.kept_s) = (past.second, recent_s, kept_s);
        let series = match request.job.as_str() {
            "" => Some(&past.node),
            job => past.jobs.get(job),
        };
        report.usage = series.map(usage);
        if let Some(series) = series.filter(|_| request.history) {
            report.history = series.seconds(past.second);
            // Reads are timed for the node as a whole.
            for (second, whole) in report.history.iter_mut().zip(past.node.seconds(past.second)) {
                second.timed_reads = whole.timed_reads;
            }
        }
    }
}
