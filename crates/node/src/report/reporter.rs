//! Assembles a node's report: its status, and the health and the activity of each job.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_cluster::Role;
use tidemark_env::{Env, Pool};
use tidemark_protocol::{Name, PartitionId, Refusal, wire};
use tidemark_storage::MeteredBucket;
use tidemark_tree::{Forest, job_of, partition_of};
use tokio::sync::Mutex;

use super::history::{Past, Series};
use super::ranking::Limits;
use super::{History, Metrics};
use crate::Config;
use crate::constants::{
    HISTORY_S, MAX_MISSING_STORES, MAX_MISSING_STORES_PER_JOB, MAX_REPORTED_JOBS,
    MAX_REPORTED_PARTITIONS, MAX_SLOWEST_TASKS, MAX_SLOWEST_TASKS_PER_JOB, RECENT_S,
    RELAYED_OWNER_TTL, REPORT_PLACEMENT_TIMEOUT,
};
use crate::corruption_log::CorruptionLog;
use crate::membership::Membership;
use crate::registry::Registry;

pub(crate) struct Reporter {
    pub env: Env,
    pub config: Arc<Config>,
    pub member: Arc<Membership>,
    pub forest: Forest,
    pub registry: Arc<Registry>,
    pub meter: Arc<MeteredBucket>,
    pub metrics: Arc<Metrics>,
    pub history: Arc<History>,
    pub corruption: Arc<CorruptionLog>,
    /// Requests for reports are answered one at a time, so that they cannot starve flushes.
    pub answering: Mutex<()>,
}

impl Reporter {
    /// Reports from the flush pool: it visits every replica, and reads on this thread would wait.
    pub async fn answer(
        self: Arc<Self>,
        request: wire::Report,
    ) -> Result<wire::NodeReport, Refusal> {
        (!request.job.is_empty()).then(|| Name::new(&request.job)).transpose()?;
        // It may not know yet that it has lost a slot, and so has not heard of a repair there.
        if !self.corruption.recent_objects().is_empty() {
            _ = self.env.timeout(REPORT_PLACEMENT_TIMEOUT, self.member.refresh_placement()).await;
        }
        let (_one_at_a_time, reporter) = (self.answering.lock().await, self.clone());
        Ok(self.env.spawn_on(Pool::Flush, async move { reporter.report(&request) }).await)
    }

    /// A request that names a job learns nothing about any other.
    pub fn report(&self, request: &wire::Report) -> wire::NodeReport {
        let is_asked = |job: &str| request.job.is_empty() || request.job == job;
        let (mut jobs, mut partitions) = (BTreeMap::<Name, wire::JobReport>::new(), Vec::new());
        for replica in self.registry.all() {
            let id = &replica.id;
            let report =
                is_asked(id.task.job.as_str()).then(|| replica.report(&self.env, &self.member));
            let Some(report) = report.flatten() else { continue };
            let job = jobs.entry(id.task.job.clone()).or_default();
            let (sum, health) =
                (job.health.get_or_insert_default(), report.health.unwrap_or_default());
            if health.is_ahead_until_ms() > sum.is_ahead_until_ms() {
                job.latest = Some(id.to_wire());
            }
            *sum += &health;
            if request.partitions && partitions.len() < MAX_REPORTED_PARTITIONS {
                partitions.push(wire::PartitionReport { partition: Some(id.to_wire()), ..report });
            }
        }
        let mut corrupt = self.corruption.recent_objects();
        corrupt.retain(|object| job_of(object).is_some_and(is_asked));
        // Only a partition's replicas hear of its repair.
        let is_replica = |id: PartitionId| self.member.role(&id.task) != Role::None;
        corrupt.retain(|object| partition_of(object).is_some_and(is_replica));
        let view_of = |object: &String| {
            let PartitionId { task, store } = partition_of(object)?;
            self.registry.existing(task.job.as_str(), store.as_str(), task.index)?.tree.view()
        };
        let snapshot_needing = |object: &String| {
            Some((object.clone(), view_of(object)?.snapshot_needing(object)?.to_wire().name()))
        };
        let corrupt_snapshots = corrupt.iter().filter_map(snapshot_needing).collect();
        let has_no_log = |object: &&String| view_of(object).is_some_and(|it| it.meta().without_log);
        let corrupt_without_log = corrupt.iter().filter(has_no_log).cloned().collect();
        let status = if request.job.is_empty() {
            self.metrics.status(self.metrics.read_added())
        } else {
            self.member.status()
        };
        let last_relayed = *self.metrics.counters.last_relayed.lock();
        let mut report = wire::NodeReport {
            has_relayed_owner: last_relayed
                .is_some_and(|at| self.env.now() - at < RELAYED_OWNER_TTL),
            status: Some(status),
            address: self.config.cluster.address.clone(),
            page: self.config.page.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            memory_bytes: self.config.memory_bytes,
            memory_is_full: self.forest.unflushed_share() >= 1.0,
            storage_silence_ms: self.meter.silence().as_millis() as u64,
            deletes_failing_ms: self.forest.deletes_failing_for().as_millis() as u64,
            placement_is_lost: self.member.placement_is_lost(),
            stuck_joining_ms: self.member.stuck_joining_for().as_millis() as u64,
            corrupt,
            corrupt_snapshots,
            corrupt_without_log,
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
        let (recent_s, kept_s) = (past.second.min(RECENT_S), past.second.min(HISTORY_S));
        let usage = |series: &Series| wire::Usage {
            total: Some(series.total.clone()),
            recent: Some(series.after(past.second - recent_s)),
            kept: Some(series.after(past.second - kept_s)),
        };
        // A node with only standbys of a job still has reads and storage requests to report.
        for job in past.jobs.keys().filter(|job| ["", job.as_str()].contains(&&*request.job)) {
            jobs.entry(job.clone()).or_default();
        }
        let job = |(job, of_primaries): (Name, wire::JobReport)| wire::JobReport {
            job: job.as_str().into(),
            health: Some(of_primaries.health.unwrap_or_default()),
            latest: of_primaries.latest,
            usage: past.jobs.get(&job).map(usage),
        };
        report.jobs = jobs.into_iter().take(MAX_REPORTED_JOBS).map(job).collect();
        (report.uptime_s, report.recent_s, report.kept_s) = (past.second, recent_s, kept_s);
        add_worst(&past, &request.job, report);
        let series = match request.job.as_str() {
            "" => Some(&past.node),
            job => past.jobs.get(job),
        };
        report.usage = series.map(usage);
        if let Some(series) = series.filter(|_| request.history) {
            report.history = series.seconds(past.second);
        }
    }
}

/// Names the worst stores and tasks of this job, or of all if it is empty.
fn add_worst(past: &Past, asked: &str, report: &mut wire::NodeReport) {
    let is_asked = |job: &str| ["", job].contains(&asked);
    let limits = Limits { all: MAX_MISSING_STORES, of_one_job: MAX_MISSING_STORES_PER_JOB };
    for ((job, store), misses) in past.store_misses.worst(limits, is_asked) {
        let (job, store) = (job.to_string(), store.to_string());
        report.store_misses.push(wire::StoreMisses { job, store, misses });
    }
    let limits = Limits { all: MAX_SLOWEST_TASKS, of_one_job: MAX_SLOWEST_TASKS_PER_JOB };
    for (&(ref job, task), waits) in past.task_waits.worst(limits, is_asked) {
        let (job, waits_us) = (job.to_string(), waits.micros().into());
        report.slowest_tasks.push(wire::TaskWaits { job, task, waits_us });
    }
}
