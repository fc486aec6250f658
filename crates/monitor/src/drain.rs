//! Drains a node, and waits until it has left its cluster.

use std::io::ErrorKind;
use std::time::Duration;

use futures::future::join_all;
use tidemark_protocol::wire::{self, NodeReport, request};
use tidemark_protocol::{Reason, Refusal};
use tidemark_rpc::CallError;
use tokio::net::TcpStream;

use crate::AdminClient;
use crate::collect_reports::{cluster, members};
use crate::constants::DRAIN_POLL_INTERVAL;

/// A node that may be drained.
pub struct Drain<'a> {
    admin: &'a AdminClient,
    address: &'a str,
    before: NodeReport,
    has_move_target: bool,
}

fn primary_partitions(report: &NodeReport) -> u32 {
    report.jobs.iter().filter_map(|job| job.health).map(|health| health.partitions).sum()
}

fn is_draining(report: &NodeReport) -> bool {
    report.status.as_ref().is_some_and(|status| status.draining)
}

/// A node that drains never joins again. Its uptime alone would not tell, if it had only just started.
fn has_restarted(last: &NodeReport, report: &NodeReport) -> bool {
    let member = |it: &NodeReport| it.status.as_ref().map(|status| status.member.clone());
    report.uptime_s < last.uptime_s || !is_draining(report) && member(report) != member(last)
}

fn placement_version(report: &NodeReport) -> Option<u64> {
    report.status.as_ref().map(|status| status.placement_version)
}

impl AdminClient {
    /// Looks at the node at `address`, and changes nothing yet.
    pub async fn plan_drain<'a>(&'a self, address: &'a str) -> Result<Drain<'a>, CallError> {
        let before = self.report(0, address, wire::Report::default()).await?;
        let stays = |other: &NodeReport| other.status.as_ref().is_some_and(|it| !it.draining);
        let has_move_target = self.others(&before).await.iter().any(stays);
        Ok(Drain { admin: self, address, before, has_move_target })
    }

    /// The reports of the other members that `node` names, if they answer.
    async fn others(&self, node: &NodeReport) -> Vec<NodeReport> {
        let others = members(node).filter(|&other| *other != node.address);
        let asked = others.map(|other| self.report(cluster(node), other, wire::Report::default()));
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Whether a connection is refused, which shows that the process is gone. A timeout would prove
    /// nothing.
    async fn refuses_connections(&self, address: &str) -> bool {
        let connected = self.env.timeout(self.timeout, TcpStream::connect(address)).await;
        matches!(connected, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
    }
}

impl Drain<'_> {
    /// How many partitions it was the primary of at first.
    pub fn partitions(&self) -> u32 {
        primary_partitions(&self.before)
    }

    /// Whether any other node answered at first, and was not draining itself.
    pub fn has_move_target(&self) -> bool {
        self.has_move_target
    }

    /// Asks the node to hand over all its partitions, and then to exit. That cannot be taken back.
    pub async fn begin(&self) -> Result<(), CallError> {
        let drain = request::Body::Drain(wire::Drain {});
        self.admin.call(cluster(&self.before), self.address, drain, Duration::ZERO).await.map(drop)
    }

    /// Waits until the node has left. `progress` is told how many partitions it still has. It
    /// fails, with the node's last error, once no node has answered for the client's timeout. The
    /// drain may then be over or not.
    pub async fn finished(&self, progress: impl Fn(u32)) -> Result<(), CallError> {
        let AdminClient { env, timeout, .. } = self.admin;
        let (mut last, mut heard) = (self.before.clone(), env.now());
        loop {
            match self.admin.report(0, self.address, wire::Report::default()).await {
                // Whatever supervises it has started it again.
                Ok(report) if has_restarted(&last, &report) => {
                    if primary_partitions(&last) == 0 && is_draining(&last) {
                        return Ok(());
                    }
                    let why = "it has restarted before it was seen to finish, and serves again";
                    return Err(CallError::Refused(Refusal::new(Reason::Unavailable, why).into()));
                }
                Ok(report) => {
                    progress(primary_partitions(&report));
                    (last, heard) = (report, env.now());
                }
                // It may only be cut off from us, so the other members decide.
                Err(error) => match self.is_member(&last).await {
                    Some(true) => heard = env.now(),
                    Some(false) => return Ok(()),
                    None if !self.has_move_target && self.all_have_exited(&last).await => {
                        return Ok(());
                    }
                    None if env.now() - heard >= *timeout => return Err(error),
                    None => {}
                },
            }
            env.sleep(DRAIN_POLL_INTERVAL).await;
        }
    }

    /// Whether the other members still list the node. `None` unless one answers with a placement as
    /// new as that of its `last` report.
    async fn is_member(&self, last: &NodeReport) -> Option<bool> {
        let mut others = self.admin.others(last).await;
        others.retain(|other| placement_version(other) >= placement_version(last));
        let lists_it = |other: &NodeReport| members(other).any(|member| *member == last.address);
        (!others.is_empty()).then(|| others.iter().any(lists_it))
    }

    /// When the last node leaves, only its closed port shows it. A firewall can fake that, so it
    /// counts only if no node was meant to stay.
    async fn all_have_exited(&self, last: &NodeReport) -> bool {
        let addresses = members(last).map(String::as_str).chain([self.address]);
        let probes = addresses.map(|address| self.admin.refuses_connections(address));
        join_all(probes).await.into_iter().all(|refuses_connections| refuses_connections)
    }
}
