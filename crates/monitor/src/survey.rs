//! One report from every node.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_protocol::wire::{self, JobReport, NodeReport};
use tidemark_rpc::CallError;

use crate::observer::no_address;
use crate::{Detail, Observer, Overview};

#[derive(Default)]
pub(crate) struct Survey {
    /// By the address that each node gives itself.
    pub reports: BTreeMap<String, NodeReport>,
    /// The members that gave none.
    pub silent: BTreeSet<String>,
    /// The observer's wall clock, once all had answered.
    pub clock_ms: u64,
}

impl Survey {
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

/// Their addresses. After a reset of the placement, one seat has none.
pub(crate) fn members(report: &NodeReport) -> impl Iterator<Item = &String> {
    let members = report.status.iter().flat_map(|status| &status.members);
    members.filter(|address| !address.is_empty())
}

impl Observer {
    /// How the whole cluster stands. It fails only if no node answers.
    pub async fn overview(&self, detail: &Detail) -> Result<Overview, CallError> {
        Ok(Overview::new(&self.survey(&detail.to_wire(), None).await?, detail))
    }

    /// Asks the seeds, and then each member that any answer names, beginning with `own`.
    pub(crate) async fn survey(
        &self,
        request: &wire::Report,
        own: Option<NodeReport>,
    ) -> Result<Survey, CallError> {
        let ask = async |address: String| (self.report(&address, request.clone()).await, address);
        let mut known: BTreeSet<_> = self.seeds.iter().cloned().collect();
        let mut asked: FuturesUnordered<_> = known.iter().cloned().map(ask).collect();
        let (mut reports, mut failures) = (BTreeMap::new(), BTreeMap::new());
        let mut next = own.map(|own| (Ok(own), String::new()));
        loop {
            match next {
                Some((Ok(report), _)) => {
                    known.insert(report.address.clone());
                    let new = members(&report).filter(|&address| known.insert(address.clone()));
                    asked.extend(new.cloned().map(ask));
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

/// A seed that is no member may be long gone, so only members count as silent.
fn conclude(
    reports: BTreeMap<String, NodeReport>,
    failures: BTreeMap<String, CallError>,
    clock_ms: u64,
) -> Result<Survey, CallError> {
    let version = |report: &&NodeReport| report.status.as_ref().map(|it| it.placement_version);
    let Some(newest) = reports.values().max_by_key(version) else {
        // A refusal says more than a seed that is down.
        let telling = failures.into_values().max_by_key(|it| matches!(it, CallError::Refused(_)));
        return Err(telling.unwrap_or_else(no_address));
    };
    let is_silent =
        |address: &&String| failures.contains_key(*address) && !reports.contains_key(*address);
    Ok(Survey { silent: members(newest).filter(is_silent).cloned().collect(), reports, clock_ms })
}
