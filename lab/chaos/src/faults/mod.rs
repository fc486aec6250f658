//! Every fault. Each undoes what it did before it returns, and returns an error unless it really
//! happened: a cut that held nothing back, or a trap that never sprang, is not counted.

mod clusters;
mod drops;
mod forgeries;
mod links;
mod nodes;
mod owners;
mod restores;
mod services;
mod sleepers;
mod tokens;

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use futures::future::LocalBoxFuture;
use tidemark_harness::Process;
use tokio::time::sleep;

use crate::claims::{Claim, Thing};
use crate::crew::WORKERS;
use crate::link::Cut;
use crate::message::{Duty, Trap};
use crate::site::{NODES, Node};
use crate::stage::Stage;

pub(crate) use self::drops::dropped_files_go;
pub(crate) use self::nodes::wipe_every_node;

/// How long a fault waits for something that another fault may be preventing.
const WAIT: Duration = Duration::from_secs(12);

pub(crate) struct Fault {
    pub name: &'static str,
    needs: Needs,
    pub strike: Striker,
}

enum Needs {
    Nothing,
    /// It cannot be done to a cluster that was started by hand.
    Site,
    SecureSite,
}

impl Fault {
    pub fn is_possible(&self, stage: &Stage) -> bool {
        match self.needs {
            Needs::Nothing => true,
            Needs::Site => stage.site.is_some(),
            Needs::SecureSite => stage.site.as_ref().is_some_and(|site| site.secrets.is_some()),
        }
    }
}

type Striker = for<'a> fn(Strike<'a>) -> LocalBoxFuture<'a, Result<()>>;

const fn anywhere(name: &'static str, strike: Striker) -> Fault {
    Fault { name, needs: Needs::Nothing, strike }
}

const fn on_site(name: &'static str, strike: Striker) -> Fault {
    Fault { name, needs: Needs::Site, strike }
}

const fn if_secure(name: &'static str, strike: Striker) -> Fault {
    Fault { name, needs: Needs::SecureSite, strike }
}

pub(crate) static FAULTS: &[Fault] = &[
    anywhere("task_move", |s| Box::pin(owners::move_task(s, Duty::Leave))),
    anywhere("task_move_leaving_a_zombie", |s| Box::pin(owners::move_task(s, Duty::Linger))),
    anywhere("worker_kill", |s| Box::pin(owners::kill(s))),
    anywhere("worker_stop", |s| Box::pin(owners::stop(s))),
    anywhere("worker_dies_before_its_segment", |s| Box::pin(owners::kill_before_segment(s))),
    anywhere("commit_lost", |s| Box::pin(owners::spring(s, Trap::Commit))),
    anywhere("commit_answer_lost", |s| Box::pin(owners::spring(s, Trap::CommitAnswer))),
    anywhere("read_answer_below_the_floor", |s| Box::pin(owners::spring(s, Trap::ReadAnswer))),
    anywhere("old_owner_wakes", |s| Box::pin(owners::wake_old_owner(s))),
    anywhere("zombie_opens_late", |s| Box::pin(owners::open_late(s))),
    anywhere("store_drop", |s| Box::pin(owners::drop_store(s))),
    anywhere("forged_requests", |s| Box::pin(forgeries::forge(s))),
    anywhere("dormant_tasks_wake", |s| Box::pin(sleepers::wait_for_a_move(s))),
    on_site("dormant_tasks_stay_behind", |s| Box::pin(sleepers::stay_behind(s))),
    on_site("dormant_tasks_lose_their_primary", |s| Box::pin(sleepers::lose_primary(s))),
    on_site("old_owner_and_primary_wake", |s| Box::pin(owners::wake_with_primary(s))),
    on_site("idle_owner_loses_its_primary", |s| Box::pin(nodes::kill_under_idle_owner(s))),
    on_site("node_kill", |s| Box::pin(nodes::kill(s, nodes::Target::Any))),
    on_site("node_stop", |s| Box::pin(nodes::stop(s, nodes::Target::Any))),
    on_site("planner_kill", |s| Box::pin(nodes::kill(s, nodes::Target::Planner))),
    on_site("planner_stop", |s| Box::pin(nodes::stop(s, nodes::Target::Planner))),
    on_site("every_node_wiped", |s| Box::pin(nodes::wipe_all(s))),
    on_site("store_drop_before_a_restart", |s| Box::pin(drops::drop_before_restart(s))),
    on_site("node_drain_and_join", |s| Box::pin(nodes::drain_and_join(s))),
    on_site("node_kill_in_a_drain", |s| Box::pin(nodes::kill_in_drain(s))),
    on_site("move_target_fails_in_a_move", |s| Box::pin(nodes::fail_move_target(s))),
    on_site("node_kill_then_stop", |s| Box::pin(nodes::kill_then_stop(s))),
    on_site("bucket_copied", |s| Box::pin(clusters::copy_bucket(s))),
    on_site("cluster_recreated", |s| Box::pin(clusters::recreate_cluster(s))),
    on_site("manifest_restored", |s| Box::pin(restores::restore_manifest(s))),
    on_site("disk_old", |s| Box::pin(nodes::bring_back_old_disk(s))),
    on_site("disk_corrupt", |s| Box::pin(nodes::damage_disk(s))),
    on_site("disk_full", |s| Box::pin(nodes::fill_disk(s))),
    on_site("old_primary_wakes_in_a_compaction", |s| Box::pin(nodes::wake_in_compaction(s))),
    on_site("old_primary_wakes_deleting", |s| Box::pin(nodes::wake_deleting(s))),
    on_site("old_primary_wakes_after_a_drop", |s| Box::pin(nodes::wake_after_drop(s))),
    on_site("cut_worker_node", |s| Box::pin(links::worker_node(s, false))),
    on_site("cut_worker_node_one_way", |s| Box::pin(links::worker_node(s, true))),
    on_site("cut_node_storage", |s| Box::pin(links::node_storage(s, false))),
    on_site("cut_node_storage_one_way", |s| Box::pin(links::node_storage(s, true))),
    on_site("cut_worker_log", |s| Box::pin(links::worker_log(s, false))),
    on_site("cut_worker_log_one_way", |s| Box::pin(links::worker_log(s, true))),
    on_site("cut_node_peers", |s| Box::pin(links::node_peers(s))),
    on_site("log_kill", |s| Box::pin(services::kill(s, Thing::Log))),
    on_site("log_stop", |s| Box::pin(services::stop(s, Thing::Log))),
    on_site("storage_kill", |s| Box::pin(services::kill(s, Thing::Storage))),
    on_site("storage_stop", |s| Box::pin(services::stop(s, Thing::Storage))),
    on_site("storage_slow", |s| Box::pin(services::slow(s))),
    on_site("storage_down", |s| Box::pin(services::down(s))),
    on_site("storage_throttles", |s| Box::pin(services::throttle(s))),
    on_site("storage_fails_at_random", |s| Box::pin(services::fail(s))),
    on_site("storage_loses_answers", |s| Box::pin(services::lose_answers(s))),
    on_site("storage_applies_puts_late", |s| Box::pin(services::apply_late(s))),
    on_site("wall_clocks_jump", |s| Box::pin(services::jump_clocks(s))),
    if_secure("token_replaced", |s| Box::pin(tokens::replace(s))),
];

/// The name of every kind of fault.
pub fn names() -> impl Iterator<Item = &'static str> {
    FAULTS.iter().map(|fault| fault.name)
}

/// One attempt at a fault.
pub(crate) struct Strike<'a> {
    pub stage: &'a Stage,
    pub name: &'static str,
    pub rng: Rng,
}

impl<'a> Strike<'a> {
    async fn remark(&self, what: impl Display) {
        self.stage.remark(format!("{}: {what}", self.name)).await;
    }

    /// Waits for a random time of up to so many seconds, or less in a short run.
    async fn linger(&mut self, most_s: u64) {
        let most = Duration::from_secs(most_s).min(self.long());
        sleep(most.mul_f64(0.15 + 0.85 * self.rng.f64())).await;
    }

    fn long(&self) -> Duration {
        self.stage.options.long_stop()
    }

    /// Mostly around a lease's length, where a takeover may or may not happen. Sometimes long.
    async fn outage(&mut self, one_long_in: u8) {
        match self.rng.u8(..one_long_in) {
            0 => sleep(self.long()).await,
            _ => self.linger(6).await,
        }
    }

    async fn stop_for_a_while(&mut self, process: &Process, one_long_in: u8) {
        self.remark(&process.spec().name).await;
        process.pause();
        self.outage(one_long_in).await;
        process.resume();
    }

    /// One of the numbers below `count` whose thing is free, and the claim on that.
    fn pick(&mut self, count: usize, thing: impl Fn(usize) -> Thing) -> Result<(usize, Claim<'a>)> {
        let first = self.rng.usize(..count);
        let mut indexes = (first..count).chain(0..first);
        let claimed = |index| Some((index, self.stage.claims.take([thing(index)]).ok()?));
        indexes.find_map(claimed).context("other faults have them all")
    }

    fn task(&mut self) -> Result<(u32, Claim<'a>)> {
        let tasks = self.stage.options.tasks as usize;
        let (task, claim) = self.pick(tasks, |task| Thing::Task(task as u32))?;
        Ok((task as u32, claim))
    }

    fn worker(&mut self) -> Result<(usize, Claim<'a>)> {
        self.pick(WORKERS, Thing::Worker)
    }

    fn node(&mut self) -> Result<(&'a Node, Claim<'a>)> {
        let (index, claim) = self.pick(NODES, Thing::Node)?;
        Ok((&self.stage.site()?.nodes[index], claim))
    }

    async fn primary(&self, task: u32) -> Result<(&'a Node, Claim<'a>)> {
        let (address, nodes) = (self.stage.primary(task).await?, &self.stage.site()?.nodes);
        let index = nodes.iter().position(|node| node.advertised() == address);
        let index = index.context("the task has no primary")?;
        Ok((&nodes[index], self.stage.claims.take([Thing::Node(index)])?))
    }

    fn cut(&mut self, one_way: bool) -> Cut {
        match (one_way, self.rng.bool()) {
            (false, _) => Cut::Both,
            (true, false) => Cut::Requests,
            (true, true) => Cut::Answers,
        }
    }
}
