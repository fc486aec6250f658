//! Taking a node out of its cluster, and seeing it go.

use std::time::Duration;

use futures::future::join_all;
use tidemark_protocol::wire::{self, NodeReport, request};
use tidemark_rpc::CallError;

use crate::Observer;
use crate::survey::members;

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A node that may be drained.
pub struct Drain<'a> {
    observer: &'a Observer,
    address: &'a str,
    before: NodeReport,
}

fn held(report: &NodeReport) -> u32 {
    report.jobs.iter().filter_map(|job| job.health).map(|health| health.partitions).sum()
}

impl Observer {
    /// Looks at the node at `address`, and changes nothing yet.
    pub async fn plan_drain<'a>(&'a self, address: &'a str) -> Result<Drain<'a>, CallError> {
        let before = self.report(address, wire::Report::default()).await?;
        Ok(Drain { observer: self, address, before })
    }
}

impl Drain<'_> {
    /// How many partitions it held at first.
    pub fn partitions(&self) -> u32 {
        held(&self.before)
    }

    /// Whether any other node answers, and is not draining itself.
    pub async fn has_heir(&self) -> bool {
        self.others().await.iter().any(|other| other.status.as_ref().is_some_and(|it| !it.draining))
    }

    /// Asks the node to hand over all that it holds, and then to exit. That cannot be taken back.
    pub async fn begin(&self) -> Result<(), CallError> {
        let drain = request::Body::Drain(wire::Drain {});
        self.observer.call(self.address, drain, Duration::ZERO).await.map(drop)
    }

    /// Waits until the node has left. `progress` is told how many partitions it still holds.
    pub async fn finished(&self, progress: impl Fn(u32)) {
        let (observer, mut uptime_s) = (self.observer, self.before.uptime_s);
        loop {
            match observer.report(self.address, wire::Report::default()).await {
                // Whatever supervises it has started it again.
                Ok(report) if report.uptime_s < uptime_s => return,
                Ok(report) => {
                    uptime_s = report.uptime_s;
                    progress(held(&report));
                }
                // It may only be cut off from us, so the others have the last word.
                Err(_) => {
                    let is_seated =
                        |other: &NodeReport| members(other).any(|it| *it == self.before.address);
                    if !self.others().await.iter().any(is_seated) {
                        return;
                    }
                }
            }
            observer.env.sleep(LOOK_EVERY).await;
        }
    }

    async fn others(&self) -> Vec<NodeReport> {
        let others = members(&self.before).filter(|&other| *other != self.before.address);
        let asked = others.map(|other| self.observer.report(other, wire::Report::default()));
        join_all(asked).await.into_iter().flatten().collect()
    }
}
