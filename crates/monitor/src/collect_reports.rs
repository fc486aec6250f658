//! Collects a report from every node, discovering the members from the seeds.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_protocol::wire::{self, JobReport, NodeReport, NodeStatus};
use tidemark_rpc::CallError;

use crate::admin_client::most_telling;
use crate::{AdminClient, Detail, Overview};

#[derive(Default)]
pub(crate) struct ClusterReports {
    /// By the address that each node gives itself.
    pub reports: BTreeMap<String, NodeReport>,
    /// The members that gave none.
    pub silent: BTreeSet<String>,
    /// The local wall clock, once all had answered.
    pub clock_ms: u64,
}

impl ClusterReports {
    /// What each node says of each job.
    pub fn by_job(&self) -> BTreeMap<&str, Vec<(&NodeReport, &JobReport)>> {
        let mut jobs = BTreeMap::<_, Vec<_>>::new();
        for node in self.reports.values() {
            for job in &node.jobs {
                jobs.entry(job.job.as_str()).or_default().push((node, job));
            }
        }
        jobs
    }
}

/// The members' addresses. After a reset of the placement, one member has none.
pub(crate) fn members(report: &NodeReport) -> impl Iterator<Item = &String> {
    let members = report.status.iter().flat_map(|status| &status.members);
    members.filter(|address| !address.is_empty())
}

/// 0 if the node has not joined one.
pub(crate) fn cluster(report: &NodeReport) -> u64 {
    report.status.as_ref().map_or(0, |status| status.cluster)
}

impl AdminClient {
    /// How the whole cluster stands. It fails only if no node answers.
    pub async fn overview(&self, detail: &Detail) -> Result<Overview, CallError> {
        Ok(Overview::new(&self.collect_reports(&detail.to_wire(), None).await?, detail))
    }

    /// Asks the seeds, and then each member that any answer names, beginning with `own`.
    pub(crate) async fn collect_reports(
        &self,
        request: &wire::Report,
        own: Option<NodeReport>,
    ) -> Result<ClusterReports, CallError> {
        let ask = async |cluster: u64, address: String| {
            (self.report(cluster, &address, request.clone()).await, address)
        };
        let mut known: BTreeSet<_> = self.seeds.iter().cloned().collect();
        let mut asked: FuturesUnordered<_> = known.iter().map(|it| ask(0, it.clone())).collect();
        let (mut reports, mut failures) = (BTreeMap::new(), BTreeMap::new());
        let mut next = own.map(|own| (Ok(own), String::new()));
        loop {
            match next {
                Some((Ok(report), _)) => {
                    known.insert(report.address.clone());
                    let new = members(&report).filter(|&address| known.insert(address.clone()));
                    asked.extend(new.map(|address| ask(cluster(&report), address.clone())));
                    reports.insert(report.address.clone(), report);
                }
                Some((Err(error), address)) => _ = failures.insert(address, error),
                None => {}
            }
            next = asked.next().await;
            if next.is_none() {
                return conclude(reports, failures, self.env.wall_clock_ms());
            }
        }
    }
}

/// A seed that is no member may be long gone, so only members count as silent. If the seeds lead to
/// several clusters, the result is that of the one with the most running leases.
fn conclude(
    mut reports: BTreeMap<String, NodeReport>,
    failures: BTreeMap<String, CallError>,
    clock_ms: u64,
) -> Result<ClusterReports, CallError> {
    let statuses = || reports.values().filter_map(|report| report.status.as_ref());
    let mut leases = BTreeMap::<u64, usize>::new();
    for status in statuses() {
        *leases.entry(status.cluster).or_default() += usize::from(status.lease_running);
    }
    let rank =
        |it: &&NodeStatus| (!it.members.is_empty(), leases[&it.cluster], it.placement_version);
    let Some(newest) = statuses().max_by_key(rank).cloned() else {
        return Err(most_telling(failures.into_values()));
    };
    let mut silent: BTreeSet<_> = failures.into_keys().collect();
    // A node that has not joined is shown, unless it has taken a member's address.
    let is_foreign = |address: &String, report: &mut NodeReport| match cluster(report) {
        0 => members(report).next().is_none() && newest.members.contains(address),
        other => other != newest.cluster && newest.cluster != 0,
    };
    silent.extend(reports.extract_if(.., is_foreign).map(|(address, _)| address));
    silent.retain(|address| newest.members.contains(address) && !reports.contains_key(address));
    Ok(ClusterReports { silent, reports, clock_ms })
}
