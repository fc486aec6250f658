//! A node's state in its cluster, as `status` shows it.

use serde::Serialize;
use tidemark_protocol::wire::NodeReport;

/// A node's membership and lease, in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It is a member of the placement, and its lease is valid.
    Serving,
    /// It is not a member of the placement yet.
    Joining,
    /// It is handing over its partitions.
    Draining,
    /// Its lease has expired. It answers owners' reads, and takes no segment.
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
