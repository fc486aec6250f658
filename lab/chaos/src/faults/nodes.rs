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

use super::{Strike, WAIT};
use crate::claims::{Claim, Thing};
use crate::clock::{eventually, until};
use crate::link::Cut;
use crate::message::Presence;
use crate::rows;
use crate::shim::Dial;
use crate::site::{LEASE, NODES, Node, Site};
use crate::stage::Stage;

/// How the deletion of a file begins, alone or in bulk.
const DELETIONS: &[&str] = &["DELETE /tidemark/files/", "<Key>files/"];

pub(super) enum Target {
    Any,
    Planner,
}

impl<'a> Strike<'a> {
    async fn target(&mut self, target: Target) -> Result<(&'a Node, Claim<'a>)> {
        if matches!(target, Target::Any) {
            return self.node();
        }
        for (index, node) in self.stage.site()?.nodes.iter().enumerate() {
            if self.stage.status(&node.direct()).await.is_ok_and(|status| status.planner) {
                return Ok((node, self.stage.claims.take([Thing::Node(index)])?));
            }
        }
        bail!("no node is the planner")
    }

    fn node_with_links(&mut self) -> Result<(&'a Node, [Claim<'a>; 2])> {
        let (index, claim) = self.pick(NODES, Thing::Node)?;
        let links = self.stage.claims.take([Thing::NodeLinks(index)])?;
        Ok((&self.stage.site()?.nodes[index], [claim, links]))
    }

    fn node_with_disk(&mut self) -> Result<(&'a Node, Claim<'a>)> {
        let (node, claim) = self.node()?;
        ensure!(node.build.disk_mib.is_some(), "the node has no disk");
        Ok((node, claim))
    }

    pub(super) async fn kill_node(&self, node: &Node) {
        self.remark(format_args!("{} is killed", node.server.process.spec().name)).await;
        self.stage.kill(&node.server.process).await;
    }

    /// Other faults may hold a drain up, but it must end, and well. The node is dead afterwards.
    async fn expect_drained(&self, node: &Node) {
        let (stage, process) = (self.stage, &node.server.process);
        let name = &process.spec().name;
        let ended = async {
            loop {
                if let Ok(status) = timeout(WAIT, process.wait()).await {
                    return status;
                }
                stage.reach("slow_drain");
                let metrics = stage.status(&node.direct()).await.unwrap_or_default().metrics;
                let [held, views] =
                    ["primary_partitions", "pinned_views"].map(|it| metrics.get(it));
                self.remark(format_args!("{name} has {held:?} partitions, {views:?} views")).await;
            }
        };
        match timeout(stage.options.timeout, ended).await {
            Ok(status) if status.success() => {}
            Ok(_) => stage.expect_alive(process).await,
            Err(_) => stage.broken(Promise::Recovers, format!("{name}'s drain never ended")).await,
        }
        process.kill().await;
    }

    /// Stops a node whose requests to storage are held back. Once others have taken over, the
    /// requests arrive and it wakes.
    async fn sleep_through_takeover(&mut self, node: &Node) -> Result<()> {
        let (stage, process) = (self.stage, &node.server.process);
        process.pause();
        self.remark(format_args!("{} stops", process.spec().name)).await;
        sleep(LEASE).await;
        let taken_over = eventually(WAIT, || async {
            for task in 0..stage.options.tasks {
                ensure!(stage.primary(task).await? != node.advertised(), "nobody has taken over");
            }
            Ok(())
        });
        let taken_over = taken_over.await;
        self.linger(4).await;
        node.to_storage.heal(false);
        process.resume();
        taken_over
    }
}

pub(super) async fn kill(mut strike: Strike<'_>, target: Target) -> Result<()> {
    let (node, _claim) = strike.target(target).await?;
    strike.kill_node(node).await;
    if strike.rng.bool() {
        strike.linger(6).await;
    }
    strike.stage.restart(&node.server.process).await;
    Ok(())
}

pub(super) async fn stop(mut strike: Strike<'_>, target: Target) -> Result<()> {
    let (node, _claim) = strike.target(target).await?;
    strike.stop_for_a_while(&node.server.process, 4).await;
    Ok(())
}

pub(super) async fn wipe_all(strike: Strike<'_>) -> Result<()> {
    let stage = strike.stage;
    let _claim =
        eventually(WAIT, || async { stage.claims.take((0..NODES).map(Thing::Node)) }).await?;
    strike.remark("now").await;
    wipe_every_node(stage, stage.site()?).await
}

/// The caller has claimed them.
pub(crate) async fn wipe_every_node(stage: &Stage, site: &Site) -> Result<()> {
    join_all(site.nodes.iter().map(|node| stage.kill(&node.server.process))).await;
    let wiped = site.nodes.iter().try_for_each(Node::wipe);
    join_all(site.nodes.iter().map(|node| stage.restart(&node.server.process))).await;
    Ok(wiped?)
}

pub(super) async fn drain_and_join(mut strike: Strike<'_>) -> Result<()> {
    let (node, _claim) = strike.node()?;
    let process = &node.server.process;
    strike.remark(&process.spec().name).await;
    strike.stage.call(&node.direct(), request::Body::Drain(wire::Drain {})).await?;
    strike.expect_drained(node).await;
    let wiped = node.wipe();
    strike.linger(4).await;
    strike.stage.restart(process).await;
    Ok(wiped?)
}

/// Most drains are short, so most kills come early. One in three waits for 2 to 32 s.
pub(super) async fn kill_in_drain(mut strike: Strike<'_>) -> Result<()> {
    let (node, _claim) = strike.node()?;
    let process = &node.server.process;
    strike.remark(&process.spec().name).await;
    strike.stage.call(&node.direct(), request::Body::Drain(wire::Drain {})).await?;
    let (share, is_late) = (strike.rng.f64(), strike.rng.u8(..3) == 0);
    let wait = LEASE.mul_f64(if is_late { 16_f64.powf(share) } else { share });
    let drained = timeout(wait, process.wait()).await;
    match drained {
        Ok(status) if status.success() => {}
        Ok(_) => strike.stage.expect_alive(process).await,
        Err(_) => process.kill().await,
    }
    strike.stage.restart(process).await;
    ensure!(drained.is_err(), "the drain was over within {wait:.1?}");
    strike.remark(format_args!("the kill came after {wait:.1?}")).await;
    if is_late {
        strike.stage.reach("kill_late_in_a_drain");
    }
    Ok(())
}

/// One node drains, and another is killed or stopped while it warms up for the moves.
pub(super) async fn fail_move_target(mut strike: Strike<'_>) -> Result<()> {
    let ((giver, _giver), (move_target, _move_target)) = (strike.node()?, strike.node()?);
    let (stage, giving, inheriting) =
        (strike.stage, &giver.server.process, &move_target.server.process);
    let held = stage.status(&giver.direct()).await?.metrics.get("primary_partitions").copied();
    ensure!(held > Some(0), "the node holds nothing");
    strike.remark(format_args!("{} drains", giving.spec().name)).await;
    stage.call(&giver.direct(), request::Body::Drain(wire::Drain {})).await?;
    sleep(LEASE.mul_f64(strike.rng.f64() / 2.0)).await;
    let was_in_time = giving.exit_status().is_none();
    if strike.rng.bool() {
        strike.kill_node(move_target).await;
        stage.restart(inheriting).await;
    } else {
        strike.stop_for_a_while(inheriting, 8).await;
    }
    strike.expect_drained(giver).await;
    stage.restart(giving).await;
    ensure!(was_in_time, "the moves were over already");
    Ok(())
}

/// The second blow comes while the survivors' new standbys are still loading.
pub(super) async fn kill_then_stop(mut strike: Strike<'_>) -> Result<()> {
    let ((first, _first), (second, _second)) = (strike.node()?, strike.node()?);
    strike.kill_node(first).await;
    sleep(LEASE.mul_f64(1.0 + strike.rng.f64())).await;
    strike.stop_for_a_while(&second.server.process, 8).await;
    strike.stage.restart(&first.server.process).await;
    Ok(())
}

pub(super) async fn kill_under_idle_owner(mut strike: Strike<'_>) -> Result<()> {
    let (stage, (task, _claim)) = (strike.stage, strike.task()?);
    let (crew, (node, _node)) = (&stage.crew, strike.primary(task).await?);
    crew.set_idle(task, true);
    let struck = async {
        let idle = || crew.seat(task, crew.post(task).worker).presence == Presence::Idle;
        ensure!(until(WAIT, idle).await, "the owner did not become idle");
        let end = crew.post(task).ends[0];
        ensure!(stage.describe(task, 0).await?.durable < end, "the owner has no tail");
        strike.kill_node(node).await;
        stage.restart(&node.server.process).await;
        let sent_again = eventually(WAIT, || async {
            ensure!(stage.describe(task, 0).await?.applied >= end, "the tail is missing");
            Ok(())
        });
        // Another fault may be in the way. The run's end demands this when none is.
        if sent_again.await.is_ok() {
            stage.reach("idle_owner_sent_its_tail_again");
        }
        Ok(())
    };
    let result = struck.await;
    crew.set_idle(task, false);
    result
}

pub(super) async fn bring_back_old_disk(mut strike: Strike<'_>) -> Result<()> {
    let (stage, (node, _claim)) = (strike.stage, strike.node_with_disk()?);
    let old = node.cache_dir.with_extension("old");
    let files = files_in(&node.cache_dir)?;
    ensure!(!files.is_empty(), "the disk is empty");
    for file in files {
        let copy = old.join(file.strip_prefix(&node.cache_dir)?);
        copy.parent().map(fs::create_dir_all).transpose()?;
        // The node is running, and may have deleted it.
        drop(tokio::fs::copy(file, copy).await);
    }
    strike.linger(10).await;
    strike.kill_node(node).await;
    let swapped = node.wipe().and_then(|()| fs::rename(&old, &node.cache_dir));
    stage.restart(&node.server.process).await;
    strike.linger(8).await;
    if reports(stage, node, "disk_hits").await {
        stage.reach("disk_read_after_an_old_one_came_back");
    }
    Ok(swapped?)
}

/// Damages the disk under the running node, and then has the node come back to it.
pub(super) async fn damage_disk(mut strike: Strike<'_>) -> Result<()> {
    let (node, _claim) = strike.node_with_disk()?;
    strike.remark(&node.server.process.spec().name).await;
    let mut corrupt_files = 0;
    for path in files_in(&node.cache_dir)? {
        let Ok(file) = fs::File::options().write(true).open(path) else { continue };
        let len = file.metadata()?.len();
        if len == 0 {
            continue;
        }
        corrupt_files += 1;
        if strike.rng.u8(..8) == 0 {
            file.set_len(strike.rng.u64(..len))?;
            continue;
        }
        for _ in 0..=len / 16_384 {
            file.write_all_at(&[strike.rng.u8(..)], strike.rng.u64(..len))?;
        }
    }
    ensure!(corrupt_files > 0, "the disk is empty");
    for restarts in [false, true] {
        if restarts {
            strike.kill_node(node).await;
            strike.stage.restart(&node.server.process).await;
        }
        strike.linger(6).await;
        if reports(strike.stage, node, "corrupt_disk_reads").await {
            strike.stage.reach("corrupt_disk_read");
        }
    }
    Ok(())
}

pub(super) async fn fill_disk(mut strike: Strike<'_>) -> Result<()> {
    let (node, _claim) = strike.node_with_disk()?;
    let dials = &node.server.dials;
    let before = dials.get(Dial::RefusedWrites)?;
    dials.set(Dial::DiskFull, 1)?;
    strike.linger(3).await;
    strike.kill_node(node).await;
    strike.stage.restart(&node.server.process).await;
    strike.linger(8).await;
    dials.set(Dial::DiskFull, 0)?;
    ensure!(dials.get(Dial::RefusedWrites)? > before, "no write met the full disk");
    Ok(())
}

pub(super) async fn wake_in_compaction(mut strike: Strike<'_>) -> Result<()> {
    let (stage, (node, _claims)) = (strike.stage, strike.node_with_links()?);
    let compacting = || reports(stage, node, "running_compactions");
    let deadline = Instant::now() + WAIT;
    while Instant::now() < deadline {
        if compacting().await {
            // A compaction that has not ended by now cannot end.
            node.to_storage.cut(Cut::Requests);
            sleep(Duration::from_millis(20)).await;
            if compacting().await {
                return strike.sleep_through_takeover(node).await;
            }
            node.to_storage.heal(false);
        }
        sleep(Duration::from_millis(2)).await;
    }
    bail!("no compaction was caught")
}

pub(super) async fn wake_deleting(mut strike: Strike<'_>) -> Result<()> {
    let (node, _claims) = strike.node_with_links()?;
    node.to_storage.cut_at(DELETIONS);
    if !until(WAIT, || node.to_storage.has_bitten()).await {
        node.to_storage.heal(false);
        bail!("no deletion was caught");
    }
    strike.sleep_through_takeover(node).await
}

pub(super) async fn wake_after_drop(mut strike: Strike<'_>) -> Result<()> {
    let (task, _claim) = strike.task()?;
    ensure!(!rows::is_trimmed(task), "the log no longer covers task {task}");
    let (node, _node) = strike.primary(task).await?;
    let process = &node.server.process;
    process.pause();
    strike.remark(format_args!("{} stops", process.spec().name)).await;
    let result = strike.drop_and_remake(task).await;
    strike.linger(3).await;
    process.resume();
    result
}

/// Whether the node answers, and has this metric above zero.
async fn reports(stage: &Stage, node: &Node, metric: &str) -> bool {
    let status = stage.status(&node.direct()).await;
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
