//! The findings about nodes that their peers have judged to serve badly, or that a worker cannot reach. No I/O.

use std::collections::BTreeMap;

use tidemark_protocol::wire::Trouble;

use crate::collect_reports::ClusterReports;
use crate::findings::{Finding, Severity};
use crate::humanize::Names;

/// Each node in trouble, by its address. It may not have answered itself, or be no member any more.
pub(crate) fn troubles(collected: &ClusterReports) -> BTreeMap<&str, Trouble> {
    let statuses = collected.reports.values().filter_map(|report| report.status.as_ref());
    let told = statuses.flat_map(|status| &status.troubles);
    told.filter_map(|(address, &it)| Some((address.as_str(), it.try_into().ok()?))).collect()
}

pub(crate) fn findings(collected: &ClusterReports) -> impl Iterator<Item = Finding> {
    let judged = troubles(collected).into_iter().map(|(address, trouble)| {
        format!("node {address} {}, so its tasks go to the others", trouble.describe())
    });
    let relayed = collected.reports.values().filter(|node| node.has_relayed_owner);
    let relayed = Names::of("node", relayed.map(|node| node.address.as_str())).map(|nodes| {
        format!("a worker cannot reach {nodes}, so its reads and writes go through standbys")
    });
    judged.chain(relayed).map(|text| Finding { severity: Severity::Warning, text })
}
