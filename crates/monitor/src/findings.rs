//! Diagnoses the nodes' reports into findings: one sentence for each problem. No I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidemark_protocol::wire::{Activity, Health, JobReport, NodeReport};

use crate::collect_reports::{ClusterReports, members};
use crate::constants::{
    COLD_MS, DEBT_RUNS, FAILING_DELETES_MS, FAILURE_SHARE, IDLE_REPLAY_MS, MAX_FINDINGS,
    MIN_FAILURES, MIN_MISSES, MISS_SHARE, NAMED_STORE_SHARE, SLOW_FLUSH_MS, STALL_MS,
};
use crate::humanize::{Names, percent, time};
use crate::{NodeState, fills, slow_reads, troubles, zones};

/// How much a finding matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    /// It is worth knowing, and nothing is wrong.
    Notice,
    /// Jobs go on, with less slack or speed than they should have.
    Warning,
    /// Some job cannot go on, or soon will not.
    Critical,
}

/// One thing that is wrong, or worth knowing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// How much it matters.
    pub severity: Severity,
    /// A sentence, without its capital and its full stop.
    pub text: String,
}

/// A partition's worst problem, as a short label.
pub(crate) fn trouble(health: &Health, clock_ms: u64) -> Option<&'static str> {
    let troubles = [
        (health.is_ahead_until_ms() > clock_ms, "future time"),
        (health.blocked_ms >= STALL_MS, "full tail"),
        (health.write_stall_ms >= STALL_MS, "write stall"),
        (health.flushing_ms >= SLOW_FLUSH_MS, "slow flush"),
        (health.max_runs >= DEBT_RUNS, "compactions behind"),
        (health.replay_idle_ms > 0, "unfinished replay"),
        (health.cold_standbys > 0, "cold standby"),
    ];
    troubles.into_iter().find_map(|(applies, trouble)| applies.then_some(trouble))
}

/// The worst first.
pub(crate) fn findings(collected: &ClusterReports) -> Vec<Finding> {
    let mut list = List { collected, outage: outage(collected), found: Vec::new() };
    list.stalls();
    list.storage();
    list.deletes();
    list.joins();
    list.found.extend(troubles::findings(collected));
    list.nodes();
    list.found.extend(zones::findings(collected));
    list.found.extend(fills::findings(collected));
    list.capacity();
    for (job, parts) in collected.by_job() {
        list.stream_time(&parts);
        list.replay(job, &parts);
        list.job(job, &parts);
    }
    let mut found = list.found;
    found.sort_by_key(|finding| Reverse(finding.severity));
    found.truncate(MAX_FINDINGS);
    found
}

struct List<'a> {
    collected: &'a ClusterReports,
    outage: Option<String>,
    found: Vec<Finding>,
}

impl<'a> List<'a> {
    fn say(&mut self, severity: Severity, text: String) {
        self.found.push(Finding { severity, text });
    }

    /// The nodes for which `applies`, named, if there are any.
    fn nodes_where(&self, applies: impl Fn(&NodeReport) -> bool) -> Option<Names<'a>> {
        let nodes = self.collected.reports.values().filter(|node| applies(node));
        Names::of("node", nodes.map(|node| node.address.as_str()))
    }

    /// Jobs that suffer from one cause share a sentence.
    fn stalls(&mut self) {
        let mut stalls = BTreeMap::<(bool, String), Vec<&str>>::new();
        for (job, parts) in self.collected.by_job() {
            let healths = parts.iter().filter_map(|(node, job)| Some((*node, job.health?)));
            let stalled =
                healths.filter(|(_, it)| it.write_stall_ms.max(it.blocked_ms) >= STALL_MS);
            let worst = stalled.max_by_key(|(_, it)| (it.blocked_ms, it.write_stall_ms));
            if let Some((node, health)) = worst {
                let stall = (health.blocked_ms < STALL_MS, self.cause(node, &health));
                stalls.entry(stall).or_default().push(job);
            }
        }
        for ((is_unblocked, cause), jobs) in stalls {
            let Some(jobs) = Names::of("job", jobs) else { continue };
            let text = match is_unblocked {
                true => format!("writes to {jobs} are stalled: {cause}"),
                false => format!("tasks of {jobs} are blocked with full tails: {cause}"),
            };
            self.say(Severity::Critical, text);
        }
    }

    fn cause(&self, node: &NodeReport, health: &Health) -> String {
        let address = &node.address;
        match &self.outage {
            Some(outage) if node.storage_silence_ms >= STALL_MS => outage.clone(),
            _ if NodeState::of(node) == NodeState::Lapsed => {
                format!("node {address} cannot renew its lease")
            }
            _ if has_any(node, "tasks_without_memory") => {
                format!("node {address} has no memory for more partitions or files")
            }
            _ if health.flushing_ms >= SLOW_FLUSH_MS => {
                format!("a flush on node {address} has taken {}", time(health.flushing_ms))
            }
            _ if health.max_runs >= DEBT_RUNS => {
                format!("compactions on node {address} are behind")
            }
            _ if node.memory_is_full => {
                format!("the memory of node {address} is full of unflushed segments")
            }
            _ => format!("node {address} does not flush as fast as they write"),
        }
    }

    fn storage(&mut self) {
        use Severity::{Critical, Warning};
        let reports = || self.collected.reports.values();
        let recent: Activity = reports().filter_map(|it| it.usage.as_ref()?.recent.as_ref()).sum();
        let failing = recent.failures as f64 / (recent.gets as f64 + recent.puts as f64).max(1.0);
        let corrupt: BTreeSet<_> = reports().flat_map(|node| &node.corrupt).collect();
        match self.outage.clone() {
            Some(outage) if self.found.iter().any(|it| it.text.ends_with(&outage)) => {}
            Some(outage) => self.say(Critical, outage),
            None if recent.failures >= MIN_FAILURES && failing >= FAILURE_SHARE => {
                self.say(
                    Warning,
                    format!("{} of requests to object storage fail", percent(failing)),
                );
            }
            None => {}
        }
        if self.nodes_where(|node| node.placement_is_lost).is_some() {
            let effect = "so no node can join or take over: run `tidemark reset-placement`";
            self.say(Critical, format!("the placement is corrupt or missing, {effect}"));
        }
        for object in corrupt {
            let advice = match self
                .collected
                .reports
                .values()
                .find_map(|it| it.corrupt_snapshots.get(object))
            {
                None if self.nodes_where(|it| it.corrupt_without_log.contains(object)).is_some() => {
                    "it has no log, so stop its job, restore a snapshot from a backup, and start from that".into()
                }
                None => "rebuild its partition".into(),
                Some(name) => format!(
                    "restore snapshot {name} from its backup, or delete it. No present row needs the file"
                ),
            };
            self.say(Critical, format!("object {object} is corrupt or missing: {advice}"));
        }
    }

    fn deletes(&mut self) {
        let failing = self.nodes_where(|node| node.deletes_failing_ms >= FAILING_DELETES_MS);
        let Some(nodes) = failing.filter(|_| self.outage.is_none()) else { return };
        let lengths = self.collected.reports.values().map(|node| node.deletes_failing_ms);
        let longest = time(lengths.max().unwrap_or_default());
        let effect = "so the bucket keeps obsolete files: the log has the error";
        let text = format!("deletes have failed for {longest} on {nodes}, {effect}");
        self.say(Severity::Warning, text);
    }

    fn joins(&mut self) {
        let reports = || self.collected.reports.values();
        let is_explained = self.outage.is_some() || reports().any(|node| node.placement_is_lost);
        let troubled = troubles::troubles(self.collected);
        let stuck = self.nodes_where(|node| {
            node.stuck_joining_ms > 0 && !troubled.contains_key(&*node.address)
        });
        let Some(nodes) = stuck.filter(|_| !is_explained) else { return };
        let longest = time(reports().map(|node| node.stuck_joining_ms).max().unwrap_or_default());
        let cure = "if the placement was restored or copied, run `tidemark reset-placement`";
        let text = format!(
            "{nodes} {} been unable to join for {longest}: {cure}",
            nodes.pick("has", "have")
        );
        let serves = reports().any(|node| NodeState::of(node) == NodeState::Serving);
        self.say(if serves { Severity::Warning } else { Severity::Critical }, text);
    }

    fn nodes(&mut self) {
        use Severity::{Notice, Warning};
        let ClusterReports { reports, silent, .. } = self.collected;
        let troubled = troubles::troubles(self.collected);
        let unexplained = silent.iter().map(String::as_str).filter(|it| !troubled.contains_key(it));
        if let Some(nodes) = Names::of("node", unexplained) {
            let effect =
                nodes.pick("its tasks read from standbys", "their tasks read from standbys");
            let verb = nodes.pick("does", "do");
            self.say(
                Warning,
                format!("{nodes} {verb} not answer: {effect} until others take over"),
            );
        }
        if let Some(nodes) = Names::of("node", self.restarted()) {
            let (verb, its) = (nodes.pick("was", "were"), nodes.pick("its", "their"));
            let effect = "tasks read from standbys until others take over";
            self.say(Warning, format!("{nodes} {verb} restarted: {its} earlier {effect}"));
        }
        let is = |state| move |node: &NodeReport| NodeState::of(node) == state;
        let unexplained =
            |node: &_| is(NodeState::Lapsed)(node) && node.storage_silence_ms < STALL_MS;
        if let Some(nodes) = self.nodes_where(unexplained) {
            let lease = nodes.pick("its lease", "their leases");
            self.say(Warning, format!("{nodes} cannot renew {lease} in time"));
        }
        for (state, doing) in [(NodeState::Draining, "draining"), (NodeState::Joining, "joining")] {
            let applies =
                |node: &NodeReport| is(state)(node) && !troubled.contains_key(&*node.address);
            if let Some(nodes) = self.nodes_where(applies) {
                self.say(Notice, format!("{nodes} {} {doing}", nodes.pick("is", "are")));
            }
        }
        if reports.len() + silent.len() == 1 {
            self.say(Notice, "there is only one node, so no partition has a standby".into());
        }
        let versions: BTreeSet<_> = reports.values().map(|node| node.version.as_str()).collect();
        let are_several = versions.len() > 1;
        if let Some(versions) = Names::of("version", versions).filter(|_| are_several) {
            self.say(Notice, format!("the nodes run {versions}"));
        }
    }

    /// The addresses that two members have. The earlier has died, and the later answers in its place.
    fn restarted(&self) -> BTreeSet<&'a str> {
        let version = |node: &&NodeReport| node.status.as_ref().map(|it| it.placement_version);
        let newest = self.collected.reports.values().max_by_key(version);
        let mut seen = BTreeSet::new();
        let again = newest.into_iter().flat_map(members).filter(|&address| !seen.insert(address));
        again.map(String::as_str).collect()
    }

    /// A standby counts as warm once it has cached all that fits, so too small a cache shows only
    /// here.
    fn capacity(&mut self) {
        use Severity::{Critical, Warning};
        for (severity, metric, lack) in [
            (
                Critical,
                "tasks_without_memory",
                "memory for more partitions or files, so their tasks wait",
            ),
            (
                Warning,
                "evicted_filter_bytes",
                "memory for all indexes and filters, so reads are slow",
            ),
            (
                Warning,
                "standbys_without_disk_cache",
                "disk for all standbys, so a failover would be slow",
            ),
        ] {
            if let Some(nodes) = self.nodes_where(|node| has_any(node, metric)) {
                let verb = nodes.pick("has", "have");
                self.say(severity, format!("{nodes} {verb} too little {lack}"));
            }
        }
    }

    /// Names the job's partition that is furthest ahead. The others show in the list of partitions.
    fn stream_time(&mut self, parts: &[(&NodeReport, &JobReport)]) {
        let times = parts.iter().filter_map(|(_, it)| Some((it.health?, it.latest.as_ref()?)));
        let Some((health, id)) = times.max_by_key(|(it, _)| it.is_ahead_until_ms()) else { return };
        let ahead_ms = health.stream_time_ms.saturating_sub(self.collected.clock_ms);
        if health.is_ahead_until_ms() > self.collected.clock_ms {
            let (id, ahead) = (format!("{}/{}/{}", id.job, id.store, id.task), time(ahead_ms));
            let effect = "so its older rows have expired and newer ones will not";
            let cure = format!("run `tidemark rebuild {id} --timestamp-ceiling now`");
            self.say(
                Severity::Critical,
                format!("stream time of {id} is {ahead} ahead of the clock, {effect}: {cure}"),
            );
        }
    }

    /// A node cannot tell whether the replay's process is alive, only whether it sends anything.
    fn replay(&mut self, job: &str, parts: &[(&NodeReport, &JobReport)]) {
        let idle = parts.iter().filter_map(|(_, it)| Some(it.health?.replay_idle_ms));
        let Some(idle_ms) = idle.max().filter(|&it| it > 0 && self.outage.is_none()) else {
            return;
        };
        let effect = "so external readers of its partition wait";
        if idle_ms < IDLE_REPLAY_MS {
            return self
                .say(Severity::Notice, format!("a replay of job {job} has not ended, {effect}"));
        }
        let (idle, cure) = (time(idle_ms), "start the job, or run its `rebuild` or `import` again");
        let text = format!(
            "a replay of job {job} has not advanced for {idle}, {effect}: if none is running, {cure}"
        );
        self.say(Severity::Warning, text);
    }

    fn job(&mut self, job: &str, parts: &[(&NodeReport, &JobReport)]) {
        let health: Health = parts.iter().filter_map(|(_, job)| job.health.as_ref()).sum();
        let Health { partitions, cold_standbys, max_runs, .. } = health;
        let recent = parts.iter().filter_map(|(_, job)| job.usage.as_ref()?.recent.as_ref());
        let Activity { memory_hits, disk_hits, misses, .. } = recent.sum();
        let missing = misses as f64 / (memory_hits as f64 + disk_hits as f64 + misses as f64);
        let mut warn = |text| self.found.push(Finding { severity: Severity::Warning, text });
        if max_runs >= DEBT_RUNS {
            warn(format!("compactions of job {job} are behind: a tree has {max_runs} runs"));
        }
        // An outage explains all the rest.
        if self.outage.is_some() {
            return;
        }
        if health.flushing_ms >= SLOW_FLUSH_MS {
            warn(format!("a flush of job {job} has taken {} so far", time(health.flushing_ms)));
        }
        if health.cold_ms >= COLD_MS {
            let which = format!("{cold_standbys} of {partitions} partitions");
            let since = time(health.cold_ms);
            warn(format!(
                "a failover of job {job} would be slow: the standby is cold for {which}, and has been for {since}"
            ));
        }
        if misses >= MIN_MISSES && missing > MISS_SHARE {
            let share = percent(missing);
            let stores = missing_stores(job, parts).map(|it| format!(", above all on {it}"));
            let cause = format!("wait for object storage{}", stores.unwrap_or_default());
            warn(format!("reads of job {job} are slow: {share} of them {cause}"));
        } else if let Some(text) = slow_reads::sentence(job, parts) {
            warn(text);
        }
    }
}

/// The job's stores that miss their caches most, over all nodes. The worst first.
fn missing_stores<'a>(job: &str, parts: &[(&'a NodeReport, &JobReport)]) -> Option<Names<'a>> {
    let mut totals = BTreeMap::<&str, u64>::new();
    for store in parts.iter().flat_map(|(node, _)| &node.store_misses).filter(|it| it.job == job) {
        *totals.entry(&store.store).or_default() += store.misses;
    }
    let mut totals = Vec::from_iter(totals);
    totals.sort_by_key(|&(_, misses)| Reverse(misses));
    let least = totals.first()?.1 as f64 * NAMED_STORE_SHARE;
    Names::of("store", totals.into_iter().filter(|it| it.1 as f64 >= least).map(|it| it.0))
}

fn outage(collected: &ClusterReports) -> Option<String> {
    let reports = collected.reports.values();
    let cut_off: Vec<_> = reports.filter(|node| node.storage_silence_ms >= STALL_MS).collect();
    let longest = time(cut_off.iter().map(|node| node.storage_silence_ms).max()?);
    let nodes = Names::of("node", cut_off.iter().map(|node| node.address.as_str()))?;
    Some(match cut_off.len() == collected.reports.len() {
        true => format!("object storage has failed for {longest}"),
        false => format!("object storage has failed for {longest} on {nodes}"),
    })
}

fn has_any(node: &NodeReport, metric: &str) -> bool {
    node.status.as_ref().and_then(|it| it.metrics.get(metric)) > Some(&0)
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::wire::{NodeStatus, StoreMisses, Trouble, Usage};

    use super::*;

    fn node(address: &str, jobs: usize, health: Health) -> NodeReport {
        let members = vec!["a".into(), "b".into()];
        let status = NodeStatus { lease_running: true, members, ..NodeStatus::default() };
        let job =
            |n| JobReport { job: format!("j{n}"), health: Some(health), ..JobReport::default() };
        let (address, jobs) = (address.into(), (0..jobs).map(job).collect());
        NodeReport { address, status: Some(status), jobs, ..NodeReport::default() }
    }

    fn sentences(reports: [NodeReport; 2]) -> Vec<String> {
        let reports = reports.map(|report| (report.address.clone(), report)).into();
        findings(&ClusterReports { reports, ..ClusterReports::default() })
            .into_iter()
            .map(|it| it.text)
            .collect()
    }

    #[test]
    fn a_passing_stall_is_no_finding() {
        let health =
            Health { write_stall_ms: 900, blocked_ms: 900, cold_ms: 900, ..Health::default() };
        assert_eq!(sentences([node("a", 1, health), node("b", 1, health)]), [""; 0]);
    }

    #[test]
    fn a_replay_is_worth_knowing_of_and_one_that_has_stopped_is_wrong() {
        for (replay_idle_ms, severity) in [(1, Severity::Notice), (60_000, Severity::Warning)] {
            let health = Health { replay_idle_ms, ..Health::default() };
            let reports = ["a", "b"].map(|it| (it.into(), node(it, 1, health))).into();
            let found = findings(&ClusterReports { reports, ..ClusterReports::default() });
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.severity)), [severity]);
            assert_eq!(trouble(&health, 0), Some("unfinished replay"));
        }
    }

    #[test]
    fn a_node_that_has_no_memory_for_a_task_is_named() {
        let mut full = node("a", 1, Health::default());
        full.status.as_mut().unwrap().metrics.insert("tasks_without_memory".into(), 3);
        assert_eq!(
            sentences([full, node("b", 1, Health::default())]),
            ["node a has too little memory for more partitions or files, so their tasks wait"]
        );
    }

    #[test]
    fn a_node_in_trouble_is_named_once_with_the_reason_although_it_does_not_answer() {
        let mut peer = node("a", 1, Health::default());
        peer.status.as_mut().unwrap().troubles.insert("b".into(), Trouble::SlowDisk.into());
        let (reports, silent) = ([("a".into(), peer)].into(), ["b".into()].into());
        let found = findings(&ClusterReports { reports, silent, ..ClusterReports::default() });
        let text = "node b reads its disk cache much more slowly than other nodes, so its tasks go to the others";
        assert_eq!(found, [Finding { severity: Severity::Warning, text: text.into() }]);
    }

    #[test]
    fn nodes_that_have_long_been_unable_to_join_are_critical() {
        let stuck = |address: &str| {
            let report = NodeReport { address: address.into(), ..NodeReport::default() };
            (address.into(), NodeReport { stuck_joining_ms: 30_000, ..report })
        };
        let worst = findings(&ClusterReports {
            reports: ["a", "b"].map(stuck).into(),
            ..ClusterReports::default()
        })
        .remove(0);
        assert_eq!(worst.severity, Severity::Critical);
        assert!(
            worst.text.starts_with("nodes a and b have been unable to join for 30 s"),
            "{worst:?}"
        );
    }

    #[test]
    fn a_thousand_jobs_behind_one_node_that_is_cut_off_make_one_sentence() {
        let health = Health { write_stall_ms: 9000, flushing_ms: 200_000, ..Health::default() };
        let cut_off = NodeReport { storage_silence_ms: 200_000, ..node("a", 1000, health) };
        assert_eq!(
            sentences([cut_off, node("b", 1000, Health::default())]),
            [
                "writes to jobs j0, j1, j10 and 997 more are stalled: object storage has failed for 3 min on node a"
            ]
        );
    }

    #[test]
    fn slow_reads_name_the_jobs_stores_that_miss_most_over_all_nodes() {
        let cold = |address, stores: [(&str, &str, u64); 3]| {
            let mut node = node(address, 1, Health::default());
            let recent = Activity { memory_hits: 900, misses: 100, ..Activity::default() };
            node.jobs[0].usage = Some(Usage { recent: Some(recent), ..Usage::default() });
            let store = |(job, store, misses): (&str, &str, u64)| StoreMisses {
                job: job.into(),
                store: store.into(),
                misses,
            };
            NodeReport { store_misses: stores.map(store).into(), ..node }
        };
        let a = cold("a", [("other", "theirs", 900), ("j0", "cards", 70), ("j0", "seen", 30)]);
        let b = cold("b", [("j0", "seen", 80), ("j0", "rare", 15), ("j0", "cards", 5)]);
        assert_eq!(
            sentences([a, b]),
            [
                "reads of job j0 are slow: 10% of them wait for object storage, above all on stores seen and cards"
            ]
        );
    }

    #[test]
    fn the_cause_is_taken_from_the_node_where_the_job_is_stalled() {
        let full = |node| NodeReport { memory_is_full: true, ..node };
        let stalled = node("b", 2, Health { write_stall_ms: 9000, ..Health::default() });
        assert_eq!(
            sentences([full(node("a", 2, Health::default())), full(stalled)]),
            [
                "writes to jobs j0 and j1 are stalled: the memory of node b is full of unflushed segments"
            ]
        );
    }
}
