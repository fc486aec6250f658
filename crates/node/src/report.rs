//! What a node tells an operator.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_protocol::{Name, PartitionId, Refusal, wire};
use tidemark_tree::{Error, job_of};

use crate::context::{Context, refusal};
use crate::history::KEPT_S;

/// With the longest names, this many of each still fit a message.
const MAX_PARTITIONS: usize = 8192;
const MAX_JOBS: usize = 8192;
const RECENT_S: u64 = 5;
const MAX_DAMAGED: usize = 64;
/// Damage that no request has met for this long may have been repaired by hand.
const DAMAGE_KEPT: Duration = Duration::from_secs(900);

/// The partitions in which requests have met damaged objects, with the last of these.
#[derive(Default)]
pub(crate) struct Damage(Mutex<BTreeMap<PartitionId, (Instant, String)>>);

impl Damage {
    pub fn forget(&self, partition: &PartitionId) {
        self.0.lock().remove(partition);
    }
}

impl Context {
    /// As [`refusal`], and keeps any damage for the next reports.
    pub fn refuse(&self, error: Error) -> Refusal {
        if let Error::Damaged { object, problem } = &error
            && let Some(partition) = tidemark_tree::partition_of(object)
        {
            let (now, mut damaged) = (self.env.now(), self.damage.0.lock());
            damaged.retain(|_, (met, _)| now - *met < DAMAGE_KEPT);
            if (damaged.len() < MAX_DAMAGED || damaged.contains_key(&partition))
                && damaged.insert(partition, (now, object.clone())).is_none()
            {
                tracing::error!(object, problem, "an object is damaged");
            }
        }
        refusal(error)
    }

    /// A request that names a job learns nothing about any other.
    pub fn report(&self, request: &wire::Report) -> wire::NodeReport {
        let is_asked = |job: &str| request.job.is_empty() || request.job == job;
        let (mut healths, mut partitions) = (BTreeMap::<Name, wire::Health>::new(), Vec::new());
        for partition in self.partitions.all() {
            let id = &partition.id;
            let examined = is_asked(id.task.job.as_str()).then(|| partition.examine(self));
            let Some(report) = examined.flatten() else { continue };
            *healths.entry(id.task.job.clone()).or_default() += &report.health.unwrap_or_default();
            if request.partitions && partitions.len() < MAX_PARTITIONS {
                partitions.push(wire::PartitionReport { partition: Some(id.to_wire()), ..report });
            }
        }
        let now = self.env.now();
        let damaged = self.damage.0.lock().clone().into_values().filter(|(met, object)| {
            now - *met < DAMAGE_KEPT && job_of(object).is_some_and(is_asked)
        });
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
            placement_is_lost: self.member.placement_is_lost(),
            damaged: damaged.map(|(_, object)| object).collect(),
            partitions,
            ..wire::NodeReport::default()
        };
        self.add_history(request, healths, &mut report);
        report
    }

    fn add_history(
        &self,
        request: &wire::Report,
        mut healths: BTreeMap<Name, wire::Health>,
        report: &mut wire::NodeReport,
    ) {
        let past = self.history.past();
        let (recent_s, kept_s) = (past.second.min(RECENT_S), past.second.min(KEPT_S));
        let usage = |series: &crate::history::Series| wire::Usage {
            total: Some(series.total.clone()),
            recent: Some(series.after(past.second - recent_s)),
            kept: Some(series.after(past.second - kept_s)),
        };
        // A standby holds none of a job's partitions, and still reads and pays for it.
        for job in past.jobs.keys().filter(|job| ["", job.as_str()].contains(&&*request.job)) {
            healths.entry(job.clone()).or_default();
        }
        let job = |(job, health): (Name, wire::Health)| wire::JobReport {
            job: job.as_str().into(),
            health: Some(health),
            usage: past.jobs.get(&job).map(usage),
        };
        report.jobs = healths.into_iter().take(MAX_JOBS).map(job).collect();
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
