//! How a node stands in its cluster.

use serde::Serialize;
use tidemark_protocol::wire::NodeReport;

/// How a node stands in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It has a seat, and its lease runs.
    Serving,
    /// It has no seat yet.
    Joining,
    /// It is handing over what it holds.
    Draining,
    /// Its lease has run out. It answers owners' reads, and takes no segment.
    Lapsed,
    /// It did not answer.
    Silent,
}

impl NodeState {
    pub(crate) fn of(report: &NodeReport) -> Self {
        match &report.status {
            Some(status) if status.draining => Self::Draining,
            Some(status) if !status.members.contains(&report.address) => Self::Joining,
            Some(status) if status.lease_running => Self::Serving,
            Some(status) if !status.member.is_empty() => Self::Lapsed,
            _ => Self::Joining,
        }
    }
}
