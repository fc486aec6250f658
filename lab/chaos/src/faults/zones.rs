//! The loss of a zone, with its nodes and its workers.

use anyhow::Result;
use futures::future::{join_all, try_join_all};

use super::Injection;
use crate::clock::eventually;
use crate::constants::{FAULT_WAIT, NODES, WORKERS, ZONES};
use crate::target_locks::Target;

pub(super) async fn lose(mut injection: Injection<'_>) -> Result<()> {
    let (context, zone) = (injection.context, injection.rng.usize(..ZONES));
    let (nodes, workers) = ((zone..NODES).step_by(ZONES), (zone..WORKERS).step_by(ZONES));
    let targets = nodes.clone().map(Target::Node).chain(workers.clone().map(Target::Worker));
    let _lock = eventually(FAULT_WAIT, || async { context.locks.take(targets.clone()) }).await?;
    let cluster = context.cluster()?;
    let nodes = nodes.map(|node| &cluster.nodes[node].server.process);
    injection.note(format_args!("zone-{zone} is killed")).await;
    join_all(nodes.clone().map(|node| context.kill(node))).await;
    for worker in workers.clone() {
        context.expect_alive(&context.pool.members[worker].process).await;
        context.pool.kill(worker).await;
        injection.evacuate(worker);
    }
    injection.outage(3).await;
    join_all(nodes.map(|node| context.restart(node))).await;
    try_join_all(workers.map(|worker| context.pool.restart(worker))).await.map(drop)
}
