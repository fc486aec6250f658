//! Faults of nodes and their disks.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use tidemark_checker::Promise;
use tidemark_protocol::wire::{self, request};
use tokio::time::{Instant, sleep, timeout};

use super::Injection;
use crate::clock::{eventually, until};
use crate::constants::{FAULT_WAIT, LEASE, NODES};
use crate::link::Cut;
use crate::local_cluster::{LocalCluster, Node};
use crate::preload_shim::ShimVariable;
use crate::run_context::RunContext;
use crate::target_locks::{Target, TargetLock};
use crate::worker_protocol::Presence;

/// The request lines that delete files, singly or in bulk.
const DELETIONS: &[&str] = &["DELETE /tidemark/files/", "<Key>files/", "<Key>bundles/"];

pub(super) enum NodeChoice {
    Any,
    Planner,
}

impl<'a> Injection<'a> {
    async fn target(&mut self, target: NodeChoice) -> Result<(&'a Node, TargetLock<'a>)> {
        if matches!(target, NodeChoice::Any) {
            return self.node();
        }
        for (index, node) in self.context.cluster()?.nodes.iter().enumerate() {
            if self.context.status(&node.direct()).await.is_ok_and(|status| status.planner) {
                return Ok((node, self.context.locks.take([Target::Node(index)])?));
            }
        }
        bail!("no node is the planner")
    }

    fn node_with_links(&mut self) -> Result<(&'a Node, [TargetLock<'a>; 2])> {
        let (index, lock) = self.pick(NODES, Target::Node)?;
        let links = self.context.locks.take([Target::NodeLinks(index)])?;
        Ok((&self.context.cluster()?.nodes[index], [lock, links]))
    }

    fn node_with_disk(&mut self) -> Result<(&'a Node, TargetLock<'a>)> {
        let (node, lock) = self.node()?;
        ensure!(node.build.disk_mib.is_some(), "the node has no disk");
        Ok((node, lock))
    }

    pub(super) async fn kill_node(&self, node: &Node) {
        self.note(format_args!("{} is killed", node.server.process.spec().name)).await;
        self.context.kill(&node.server.process).await;
    }

    /// Other faults may hold a drain up, but it must end, and well. The node is dead afterwards.
    async fn expect_drained(&self, node: &Node) {
        let (context, process) = (self.context, &node.server.process);
        let name = &process.spec().name;
        let ended = async {
            loop {
                if let Ok(status) = timeout(FAULT_WAIT, process.wait()).await {
                    return status;
                }
                context.reach("slow_drain");
                let metrics = context.status(&node.direct()).await.unwrap_or_default().metrics;
                let [primaries, views] =
                    ["primary_partitions", "pinned_views"].map(|it| metrics.get(it));
                self.note(format_args!("{name} has {primaries:?} partitions, {views:?} views"))
                    .await;
            }
        };
        match timeout(context.options.timeout, ended).await {
            Ok(status) if status.success() => {}
            Ok(_) => context.expect_alive(process).await,
            Err(_) => {
                context.broken(Promise::Recovers, format!("{name}'s drain never ended")).await
            }
        }
        process.kill().await;
    }

    /// Pauses a node whose requests to storage are being delayed. After the takeover the requests
    /// arrive, and it resumes.
    async fn sleep_through_takeover(&mut self, node: &Node) -> Result<()> {
        let (context, process) = (self.context, &node.server.process);
        process.pause();
        self.note(format_args!("{} stops", process.spec().name)).await;
        sleep(LEASE).await;
        let taken_over = eventually(FAULT_WAIT, || async {
            for task in 0..context.options.tasks {
                ensure!(context.primary(task).await? != node.advertised(), "nobody has taken over");
            }
            Ok(())
        });
        let taken_over = taken_over.await;
        self.wait_a_while(4).await;
        node.to_storage.heal(false);
        process.resume();
        taken_over
    }
}

pub(super) async fn kill(mut injection: Injection<'_>, target: NodeChoice) -> Result<()> {
    let (node, _lock) = injection.target(target).await?;
    injection.kill_node(node).await;
    if injection.rng.bool() {
        injection.wait_a_while(6).await;
    }
    injection.context.restart(&node.server.process).await;
    Ok(())
}

pub(super) async fn stop(mut injection: Injection<'_>, target: NodeChoice) -> Result<()> {
    let (node, _lock) = injection.target(target).await?;
    injection.stop_for_a_while(&node.server.process, 4).await;
    Ok(())
}

pub(super) async fn wipe_all(injection: Injection<'_>) -> Result<()> {
    let context = injection.context;
    let _lock =
        eventually(FAULT_WAIT, || async { context.locks.take((0..NODES).map(Target::Node)) })
            .await?;
    injection.note("now").await;
    wipe_every_node(context, context.cluster()?).await
}

pub(super) async fn stop_all_for_long(mut injection: Injection<'_>) -> Result<()> {
    let (context, nodes) = (injection.context, &injection.context.cluster()?.nodes);
    let _lock =
        eventually(FAULT_WAIT, || async { context.locks.take((0..NODES).map(Target::Node)) })
            .await?;
    injection.note("now").await;
    nodes.iter().for_each(|node| node.server.process.pause());
    injection.long_outage().await;
    nodes.iter().for_each(|node| node.server.process.resume());
    Ok(())
}

/// The caller has locked them.
pub(crate) async fn wipe_every_node(context: &RunContext, cluster: &LocalCluster) -> Result<()> {
    join_all(cluster.nodes.iter().map(|node| context.kill(&node.server.process))).await;
    let wiped = cluster.nodes.iter().try_for_each(Node::wipe);
    join_all(cluster.nodes.iter().map(|node| context.restart(&node.server.process))).await;
    Ok(wiped?)
}

pub(super) async fn drain_and_join(mut injection: Injection<'_>) -> Result<()> {
    let (node, _lock) = injection.node()?;
    let process = &node.server.process;
    injection.note(&process.spec().name).await;
    injection.context.call(&node.direct(), request::Body::Drain(wire::Drain {})).await?;
    injection.expect_drained(node).await;
    let wiped = node.wipe();
    injection.wait_a_while(4).await;
    injection.context.restart(process).await;
    Ok(wiped?)
}

/// By SIGTERM, so a node with a disk only swaps roles with its standbys.
pub(super) async fn restart(mut injection: Injection<'_>) -> Result<()> {
    let (context, (node, _lock)) = (injection.context, injection.node()?);
    let (process, name) = (&node.server.process, &node.server.process.spec().name);
    injection.note(name).await;
    let status = process.terminate(context.options.timeout).await;
    if !status.success() {
        context.broken(Promise::Recovers, format!("{name}'s drain ended with {status}")).await;
    }
    injection.wait_a_while(6).await;
    context.restart(process).await;
    Ok(())
}

/// Most drains are short, so most kills come early. One in three waits for 2 to 32 s.
pub(super) async fn kill_in_drain(mut injection: Injection<'_>) -> Result<()> {
    let (node, _lock) = injection.node()?;
    let process = &node.server.process;
    injection.note(&process.spec().name).await;
    injection.context.call(&node.direct(), request::Body::Drain(wire::Drain {})).await?;
    let (share, is_late) = (injection.rng.f64(), injection.rng.u8(..3) == 0);
    let wait = LEASE.mul_f64(if is_late { 16_f64.powf(share) } else { share });
    let drained = timeout(wait, process.wait()).await;
    match drained {
        Ok(status) if status.success() => {}
        Ok(_) => injection.context.expect_alive(process).await,
        Err(_) => process.kill().await,
    }
    injection.context.restart(process).await;
    ensure!(drained.is_err(), "the drain was over within {wait:.1?}");
    injection.note(format_args!("the kill came after {wait:.1?}")).await;
    if is_late {
        injection.context.reach("kill_late_in_a_drain");
    }
    Ok(())
}

/// One node drains, and another is killed or stopped while it warms up for the moves.
pub(super) async fn fail_move_target(mut injection: Injection<'_>) -> Result<()> {
    let ((giver, _giver), (move_target, _move_target)) = (injection.node()?, injection.node()?);
    let (context, giving, inheriting) =
        (injection.context, &giver.server.process, &move_target.server.process);
    let primaries =
        context.status(&giver.direct()).await?.metrics.get("primary_partitions").copied();
    ensure!(primaries > Some(0), "the node is the primary of nothing");
    injection.note(format_args!("{} drains", giving.spec().name)).await;
    context.call(&giver.direct(), request::Body::Drain(wire::Drain {})).await?;
    sleep(LEASE.mul_f64(injection.rng.f64() / 2.0)).await;
    let was_in_time = giving.exit_status().is_none();
    if injection.rng.bool() {
        injection.kill_node(move_target).await;
        context.restart(inheriting).await;
    } else {
        injection.stop_for_a_while(inheriting, 8).await;
    }
    injection.expect_drained(giver).await;
    context.restart(giving).await;
    ensure!(was_in_time, "the moves were over already");
    Ok(())
}

/// The second failure comes while the survivors' new standbys are still warming.
pub(super) async fn kill_then_stop(mut injection: Injection<'_>) -> Result<()> {
    let ((first, _first), (second, _second)) = (injection.node()?, injection.node()?);
    injection.kill_node(first).await;
    sleep(LEASE.mul_f64(1.0 + injection.rng.f64())).await;
    injection.stop_for_a_while(&second.server.process, 8).await;
    injection.context.restart(&first.server.process).await;
    Ok(())
}

pub(super) async fn kill_under_idle_owner(mut injection: Injection<'_>) -> Result<()> {
    let (context, (task, _lock)) = (injection.context, injection.task()?);
    let (pool, (node, _node)) = (&context.pool, injection.primary(task).await?);
    pool.set_idle(task, true);
    let struck = async {
        let idle = || pool.on_worker(task, pool.task_state(task).worker).presence == Presence::Idle;
        ensure!(until(FAULT_WAIT, idle).await, "the owner did not become idle");
        let end = pool.task_state(task).ends[0];
        ensure!(context.describe(task, 0).await?.durable < end, "the owner has no tail");
        injection.kill_node(node).await;
        context.restart(&node.server.process).await;
        let sent_again = eventually(FAULT_WAIT, || async {
            ensure!(context.describe(task, 0).await?.applied >= end, "the tail is missing");
            Ok(())
        });
        // Another fault may prevent it here. Convergence checks it again, without faults.
        if sent_again.await.is_ok() {
            context.reach("idle_owner_sent_its_tail_again");
        }
        Ok(())
    };
    let result = struck.await;
    pool.set_idle(task, false);
    result
}

pub(super) async fn bring_back_old_disk(mut injection: Injection<'_>) -> Result<()> {
    let (context, (node, _lock)) = (injection.context, injection.node_with_disk()?);
    let old = node.cache_dir.with_extension("old");
    let files = files_in(&node.cache_dir)?;
    ensure!(!files.is_empty(), "the disk is empty");
    for file in files {
        let copy = old.join(file.strip_prefix(&node.cache_dir)?);
        copy.parent().map(fs::create_dir_all).transpose()?;
        // The node is running, and may have deleted it.
        drop(tokio::fs::copy(file, copy).await);
    }
    injection.wait_a_while(10).await;
    injection.kill_node(node).await;
    let swapped = node.wipe().and_then(|()| fs::rename(&old, &node.cache_dir));
    context.restart(&node.server.process).await;
    injection.wait_a_while(8).await;
    if reports(context, node, "disk_hits").await {
        context.reach("disk_read_after_an_old_one_came_back");
    }
    Ok(swapped?)
}

/// Corrupts the disk cache under the running node, and then restarts the node on it.
pub(super) async fn corrupt_disk(mut injection: Injection<'_>) -> Result<()> {
    let (node, _lock) = injection.node_with_disk()?;
    injection.note(&node.server.process.spec().name).await;
    let mut corrupt_files = 0;
    for path in files_in(&node.cache_dir)? {
        let Ok(file) = fs::File::options().write(true).open(path) else { continue };
        let len = file.metadata()?.len();
        if len == 0 {
            continue;
        }
        corrupt_files += 1;
        if injection.rng.u8(..8) == 0 {
            file.set_len(injection.rng.u64(..len))?;
            continue;
        }
        for _ in 0..=len / 16_384 {
            file.write_all_at(&[injection.rng.u8(..)], injection.rng.u64(..len))?;
        }
    }
    ensure!(corrupt_files > 0, "the disk is empty");
    for restarts in [false, true] {
        if restarts {
            injection.kill_node(node).await;
            injection.context.restart(&node.server.process).await;
        }
        injection.wait_a_while(6).await;
        if reports(injection.context, node, "corrupt_disk_reads").await {
            injection.context.reach("corrupt_disk_read");
        }
    }
    Ok(())
}

pub(super) async fn fill_disk(mut injection: Injection<'_>) -> Result<()> {
    let (node, _lock) = injection.node_with_disk()?;
    let shim_variables = &node.server.shim_variables;
    let before = shim_variables.get(ShimVariable::RefusedWrites)?;
    shim_variables.set(ShimVariable::DiskFull, 1)?;
    injection.wait_a_while(3).await;
    injection.kill_node(node).await;
    injection.context.restart(&node.server.process).await;
    injection.wait_a_while(8).await;
    shim_variables.set(ShimVariable::DiskFull, 0)?;
    ensure!(
        shim_variables.get(ShimVariable::RefusedWrites)? > before,
        "no write met the full disk"
    );
    Ok(())
}

pub(super) async fn wake_in_compaction(mut injection: Injection<'_>) -> Result<()> {
    let (context, (node, _locks)) = (injection.context, injection.node_with_links()?);
    let compacting = || reports(context, node, "running_compactions");
    let deadline = Instant::now() + FAULT_WAIT;
    while Instant::now() < deadline {
        if compacting().await {
            // A compaction that has not ended by now cannot end.
            node.to_storage.cut(Cut::Requests);
            sleep(Duration::from_millis(20)).await;
            if compacting().await {
                return injection.sleep_through_takeover(node).await;
            }
            node.to_storage.heal(false);
        }
        sleep(Duration::from_millis(2)).await;
    }
    bail!("no compaction was caught")
}

pub(super) async fn wake_deleting(mut injection: Injection<'_>) -> Result<()> {
    let (node, _locks) = injection.node_with_links()?;
    node.to_storage.cut_at(DELETIONS);
    if !until(FAULT_WAIT, || node.to_storage.has_delayed_bytes()).await {
        node.to_storage.heal(false);
        bail!("no deletion was caught");
    }
    injection.sleep_through_takeover(node).await
}

pub(super) async fn wake_after_drop(mut injection: Injection<'_>) -> Result<()> {
    let (task, _lock) = injection.task()?;
    ensure!(!injection.context.options.is_trimmed(task), "the log no longer covers task {task}");
    let (node, _node) = injection.primary(task).await?;
    let process = &node.server.process;
    process.pause();
    injection.note(format_args!("{} stops", process.spec().name)).await;
    let result = injection.drop_and_remake(task).await;
    injection.wait_a_while(3).await;
    process.resume();
    result
}

/// Whether the node answers, and has this metric above zero.
async fn reports(context: &RunContext, node: &Node, metric: &str) -> bool {
    let status = context.status(&node.direct()).await;
    status.is_ok_and(|status| status.metrics.get(metric).is_some_and(|&count| count > 0))
}

fn files_in(dir: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        match entry?.path() {
            path if path.is_dir() => files.extend(files_in(&path)?),
            path => files.push(path),
        }
    }
    Ok(files)
}
