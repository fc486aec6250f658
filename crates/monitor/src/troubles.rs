//! The findings about nodes that their peers have judged to serve badly. No I/O.

use std::collections::BTreeMap;

use tidemark_protocol::wire::Trouble;

use crate::collect_reports::ClusterReports;
use crate::findings::{Finding, Severity};

/// Each node in trouble, by its address. It may not have answered itself, or be no member any more.
pub(crate) fn troubles(collected: &ClusterReports) -> BTreeMap<&str, Trouble> {
    let statuses = collected.reports.values().filter_map(|report| report.status.as_ref());
    let told = statuses.flat_map(|status| &status.troubles);
    told.filter_map(|(address, &it)| Some((address.as_str(), it.try_into().ok()?))).collect()
}

pub(crate) fn findings(collected: &ClusterReports) -> impl Iterator<Item = Finding> {
    troubles(collected).into_iter().map(|(address, trouble)| {
        let text = format!("node {address} {}, so its tasks go to the others", trouble.describe());
        Finding { severity: Severity::Warning, text }
    })
}
