//! Faults that leave a node alive. Each lasts until the cluster has answered it, and only one runs at a
//! time, since a fault of most nodes is meant to move nothing.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidemark_checker::Promise;
use tokio::time::sleep;

use super::Injection;
use crate::clock::eventually;
use crate::constants::{HALF_WORKING_WAIT, NODES, WORKERS};
use crate::link::Cut;
use crate::local_cluster::Node;
use crate::target_locks::{Target, TargetLock};

/// Longer than a request to storage may take.
const HANG: Duration = Duration::from_secs(60);
const LATE: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Debug)]
pub(super) enum Ailment {
    LateStorage,
    HangingGets,
    HangingUploads,
    Unreachable,
    /// Stopped for so many milliseconds at a time, and running for so many.
    Stutter(u64, u64),
}

impl<'a> Injection<'a> {
    /// The primary of some task.
    async fn only_victim(&mut self) -> Result<(&'a Node, TargetLock<'a>)> {
        let nodes = (0..NODES).flat_map(|node| [Target::Node(node), Target::NodeLinks(node)]);
        let lock = self.context.locks.take(nodes.chain([Target::Storage]))?;
        let nodes = &self.context.cluster()?.nodes;
        for node in nodes {
            let status = self.context.status(&node.direct()).await?;
            ensure!(status.lease_running && status.troubles.is_empty(), "a node is not well yet");
        }
        let address = self.context.primary(self.rng.u32(..self.context.options.tasks)).await?;
        let node = nodes.iter().find(|node| node.advertised() == address);
        Ok((node.ok_or_else(|| anyhow::anyhow!("the task has no primary"))?, lock))
    }

    async fn expect_no_tasks_on(&self, victim: &Node) {
        let context = self.context;
        let moved = eventually(HALF_WORKING_WAIT, || async {
            for task in 0..context.options.tasks {
                ensure!(
                    context.primary(task).await? != victim.advertised(),
                    "it keeps task {task}"
                );
            }
            Ok(())
        });
        if let Err(why) = moved.await {
            context.broken(Promise::Recovers, format!("{}: {why:#}", self.name)).await;
        }
    }
}

pub(super) async fn afflict(mut injection: Injection<'_>, ailment: Ailment) -> Result<()> {
    let (node, _lock) = injection.only_victim().await?;
    let process = &node.server.process;
    injection.note(format_args!("{}, {ailment:?}", process.spec().name)).await;
    let inward = || node.from_workers.iter().chain([&node.from_peers]);
    let suffer = async {
        match ailment {
            Ailment::LateStorage => node.to_storage.slow_down(" HTTP/1.1", LATE),
            Ailment::HangingGets => node.to_storage.slow_down("GET /", HANG),
            // Only a node without pieces is sure to upload files.
            Ailment::HangingUploads
                if process.spec().args.iter().any(|it| it == "--piece-size=0") =>
            {
                node.to_storage.slow_down("PUT /tidemark/files/", HANG)
            }
            Ailment::HangingUploads => node.to_storage.slow_down("PUT /tidemark/bundles/", HANG),
            Ailment::Unreachable => inward().for_each(|link| link.cut(Cut::Both)),
            Ailment::Stutter(stopped_ms, running_ms) => loop {
                process.pause();
                sleep(Duration::from_millis(stopped_ms)).await;
                process.resume();
                sleep(Duration::from_millis(running_ms)).await;
            },
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = suffer => {}
        () = injection.expect_no_tasks_on(node) => {}
    }
    process.resume();
    inward().chain([&node.to_storage]).for_each(|link| _ = link.heal(false));
    Ok(())
}

pub(super) async fn kill_while_listings_are_slow(mut injection: Injection<'_>) -> Result<()> {
    let (node, _lock) = injection.only_victim().await?;
    let links = injection.context.cluster()?.nodes.iter().map(|node| &node.to_storage);
    links.clone().for_each(|link| link.slow_down("list-type=2", LATE));
    injection.kill_node(node).await;
    injection.expect_no_tasks_on(node).await;
    links.for_each(|link| _ = link.heal(false));
    injection.context.restart(&node.server.process).await;
    Ok(())
}

/// Until their requests come through the standby, and for a while after.
pub(super) async fn cut_off_workers(mut injection: Injection<'_>) -> Result<()> {
    let (node, _lock) = injection.only_victim().await?;
    let relayed = async || -> Result<u64> {
        Ok(injection.context.status(&node.direct()).await?.metrics["relayed_requests"])
    };
    let before = relayed().await?;
    injection.note(format_args!("{WORKERS} workers to {}", node.server.process.spec().name)).await;
    node.from_workers.iter().for_each(|link| link.cut(Cut::Both));
    let is_relayed = eventually(HALF_WORKING_WAIT, || async {
        ensure!(relayed().await? > before, "no request was relayed");
        Ok(())
    });
    let is_relayed = is_relayed.await;
    injection.wait_a_while(8).await;
    node.from_workers.iter().for_each(|link| _ = link.heal(injection.rng.bool()));
    is_relayed
}
