//! Every fault. Each undoes what it did before it returns, and returns an error unless it took
//! effect: a partition that delayed no bytes, or a failpoint that never triggered, is not counted.

mod backups;
mod damaged_bundles;
mod dependencies;
mod forged_requests;
mod half_working;
mod idle_tasks;
mod network_partitions;
mod new_cluster;
mod nodes;
mod owners;
mod side_jobs;
mod store_drops;
mod tokens;
mod zones;

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use futures::future::LocalBoxFuture;
use tidemark_harness::Process;
use tokio::time::sleep;

use crate::constants::{LONG_OUTAGE, NODES, WORKERS};
use crate::link::Cut;
use crate::local_cluster::Node;
use crate::run_context::RunContext;
use crate::target_locks::{Target, TargetLock};
use crate::worker_protocol::{Assignment, Failpoint};

use self::half_working::{Ailment, afflict};
pub(crate) use self::nodes::wipe_every_node;
pub(crate) use self::store_drops::dropped_files_go;

pub(crate) struct Fault {
    pub name: &'static str,
    needs: Needs,
    pub inject: Injector,
}

enum Needs {
    Nothing,
    /// It cannot be injected into a cluster that was started by hand.
    LocalCluster,
    SecureLocalCluster,
    /// A local cluster, and to be asked for by name. So it leaves each seed's order of faults as it was.
    Naming,
}

impl Fault {
    pub fn is_possible(&self, context: &RunContext) -> bool {
        match self.needs {
            Needs::Nothing => true,
            Needs::Naming => false,
            Needs::LocalCluster => context.cluster.is_some(),
            Needs::SecureLocalCluster => {
                context.cluster.as_ref().is_some_and(|cluster| cluster.secrets.is_some())
            }
        }
    }
}

type Injector = for<'a> fn(Injection<'a>) -> LocalBoxFuture<'a, Result<()>>;

const fn anywhere(name: &'static str, inject: Injector) -> Fault {
    Fault { name, needs: Needs::Nothing, inject }
}

const fn on_local_cluster(name: &'static str, inject: Injector) -> Fault {
    Fault { name, needs: Needs::LocalCluster, inject }
}

const fn if_secure(name: &'static str, inject: Injector) -> Fault {
    Fault { name, needs: Needs::SecureLocalCluster, inject }
}

const fn if_named(name: &'static str, inject: Injector) -> Fault {
    Fault { name, needs: Needs::Naming, inject }
}

pub(crate) static FAULTS: &[Fault] = &[
    anywhere("task_move", |s| Box::pin(owners::move_task(s, Assignment::Leave))),
    anywhere("task_move_leaving_a_zombie", |s| Box::pin(owners::move_task(s, Assignment::Zombie))),
    anywhere("worker_kill", |s| Box::pin(owners::kill(s))),
    anywhere("worker_stop", |s| Box::pin(owners::stop(s))),
    anywhere("worker_dies_before_its_segment", |s| Box::pin(owners::kill_before_segment(s))),
    anywhere("commit_lost", |s| Box::pin(owners::trigger(s, Failpoint::Commit))),
    anywhere("commit_answer_lost", |s| Box::pin(owners::trigger(s, Failpoint::CommitAnswer))),
    anywhere("read_answer_below_the_floor", |s| {
        Box::pin(owners::trigger(s, Failpoint::ReadAnswer))
    }),
    anywhere("old_owner_wakes", |s| Box::pin(owners::wake_old_owner(s))),
    anywhere("zombie_opens_late", |s| Box::pin(owners::open_late(s))),
    anywhere("store_drop", |s| Box::pin(owners::drop_store(s))),
    anywhere("forged_requests", |s| Box::pin(forged_requests::forge(s))),
    anywhere("idle_tasks_wake", |s| Box::pin(idle_tasks::wait_for_a_move(s))),
    on_local_cluster("idle_tasks_move_without_prewarming", |s| {
        Box::pin(idle_tasks::move_without_prewarming(s))
    }),
    on_local_cluster("idle_tasks_lose_their_primary", |s| Box::pin(idle_tasks::lose_primary(s))),
    on_local_cluster("old_owner_and_primary_wake", |s| Box::pin(owners::wake_with_primary(s))),
    on_local_cluster("idle_owner_loses_its_primary", |s| Box::pin(nodes::kill_under_idle_owner(s))),
    on_local_cluster("node_kill", |s| Box::pin(nodes::kill(s, nodes::NodeChoice::Any))),
    on_local_cluster("node_stop", |s| Box::pin(nodes::stop(s, nodes::NodeChoice::Any))),
    on_local_cluster("planner_kill", |s| Box::pin(nodes::kill(s, nodes::NodeChoice::Planner))),
    on_local_cluster("planner_stop", |s| Box::pin(nodes::stop(s, nodes::NodeChoice::Planner))),
    on_local_cluster("every_node_wiped", |s| Box::pin(nodes::wipe_all(s))),
    on_local_cluster("store_drop_before_a_restart", |s| {
        Box::pin(store_drops::drop_before_restart(s))
    }),
    on_local_cluster("node_drain_and_join", |s| Box::pin(nodes::drain_and_join(s))),
    on_local_cluster("node_kill_in_a_drain", |s| Box::pin(nodes::kill_in_drain(s))),
    on_local_cluster("move_target_fails_in_a_move", |s| Box::pin(nodes::fail_move_target(s))),
    on_local_cluster("node_kill_then_stop", |s| Box::pin(nodes::kill_then_stop(s))),
    on_local_cluster("bucket_copied", |s| Box::pin(new_cluster::copy_bucket(s))),
    on_local_cluster("cluster_recreated", |s| Box::pin(new_cluster::recreate_cluster(s))),
    on_local_cluster("bundles_damaged", |s| Box::pin(damaged_bundles::damage_first_copies(s))),
    on_local_cluster("disk_stale", |s| Box::pin(nodes::bring_back_old_disk(s))),
    on_local_cluster("disk_corrupt", |s| Box::pin(nodes::corrupt_disk(s))),
    on_local_cluster("disk_full", |s| Box::pin(nodes::fill_disk(s))),
    on_local_cluster("old_primary_wakes_in_a_compaction", |s| {
        Box::pin(nodes::wake_in_compaction(s))
    }),
    on_local_cluster("old_primary_wakes_deleting", |s| Box::pin(nodes::wake_deleting(s))),
    on_local_cluster("old_primary_wakes_after_a_drop", |s| Box::pin(nodes::wake_after_drop(s))),
    on_local_cluster("cut_worker_node", |s| Box::pin(network_partitions::worker_node(s, false))),
    on_local_cluster("cut_worker_node_one_way", |s| {
        Box::pin(network_partitions::worker_node(s, true))
    }),
    on_local_cluster("cut_node_storage", |s| Box::pin(network_partitions::node_storage(s, false))),
    on_local_cluster("cut_node_storage_one_way", |s| {
        Box::pin(network_partitions::node_storage(s, true))
    }),
    on_local_cluster("cut_worker_log", |s| Box::pin(network_partitions::worker_log(s, false))),
    on_local_cluster("cut_worker_log_one_way", |s| {
        Box::pin(network_partitions::worker_log(s, true))
    }),
    on_local_cluster("cut_node_peers", |s| Box::pin(network_partitions::node_peers(s))),
    on_local_cluster("log_kill", |s| Box::pin(dependencies::kill(s, Target::Log))),
    on_local_cluster("log_stop", |s| Box::pin(dependencies::stop(s, Target::Log))),
    on_local_cluster("storage_kill", |s| Box::pin(dependencies::kill(s, Target::Storage))),
    on_local_cluster("storage_stop", |s| Box::pin(dependencies::stop(s, Target::Storage))),
    on_local_cluster("storage_slow", |s| Box::pin(dependencies::slow(s))),
    on_local_cluster("storage_down", |s| Box::pin(dependencies::down(s))),
    on_local_cluster("storage_throttles", |s| Box::pin(dependencies::throttle(s))),
    on_local_cluster("storage_fails_at_random", |s| Box::pin(dependencies::fail(s))),
    on_local_cluster("storage_loses_answers", |s| Box::pin(dependencies::lose_answers(s))),
    on_local_cluster("storage_applies_puts_late", |s| Box::pin(dependencies::apply_late(s))),
    on_local_cluster("wall_clocks_jump", |s| Box::pin(dependencies::jump_clocks(s))),
    if_secure("token_replaced", |s| Box::pin(tokens::replace(s))),
    if_named("storage_link_is_slow", |s| Box::pin(dependencies::share_a_slow_link(s))),
    if_named("storage_is_away_for_long", |s| Box::pin(dependencies::down_for_long(s))),
    if_named("every_node_stops_for_long", |s| Box::pin(nodes::stop_all_for_long(s))),
    if_named("node_storage_is_late", |s| Box::pin(afflict(s, Ailment::LateStorage))),
    if_named("node_gets_hang", |s| Box::pin(afflict(s, Ailment::HangingGets))),
    if_named("node_uploads_hang", |s| Box::pin(afflict(s, Ailment::HangingUploads))),
    if_named("node_is_unreachable", |s| Box::pin(afflict(s, Ailment::Unreachable))),
    if_named("node_stutters", |s| Box::pin(afflict(s, Ailment::Stutter(1200, 50)))),
    if_named("node_is_starved", |s| Box::pin(afflict(s, Ailment::Stutter(80, 20)))),
    if_named("node_kill_while_listings_are_slow", |s| {
        Box::pin(half_working::kill_while_listings_are_slow(s))
    }),
    if_named("workers_cannot_reach_a_node", |s| Box::pin(half_working::cut_off_workers(s))),
    if_named("node_kills_in_a_backup", |s| Box::pin(backups::kill_in_each_step(s))),
    if_named("node_restart", |s| Box::pin(nodes::restart(s))),
    if_named("zone_loss", |s| Box::pin(zones::lose(s))),
    if_named("stores_come_and_go", |s| Box::pin(side_jobs::come_and_go(s))),
    if_named("ranges_pass_deleted_rows", |s| Box::pin(side_jobs::pass_deleted_rows(s))),
];

/// The name of every kind of fault.
pub fn names() -> impl Iterator<Item = &'static str> {
    FAULTS.iter().map(|fault| fault.name)
}

/// One attempt to inject a fault.
pub(crate) struct Injection<'a> {
    pub context: &'a RunContext,
    pub name: &'static str,
    pub rng: Rng,
}

impl<'a> Injection<'a> {
    async fn note(&self, what: impl Display) {
        self.context.note(format!("{}: {what}", self.name)).await;
    }

    /// Waits for a random time of up to so many seconds, or less in a short run.
    async fn wait_a_while(&mut self, most_s: u64) {
        let most = Duration::from_secs(most_s).min(self.long());
        sleep(most.mul_f64(0.15 + 0.85 * self.rng.f64())).await;
    }

    fn long(&self) -> Duration {
        self.context.options.long_stop()
    }

    /// Mostly around a lease's length, where a takeover may or may not happen. Sometimes long.
    async fn outage(&mut self, one_long_in: u8) {
        match self.rng.u8(..one_long_in) {
            0 => sleep(self.long()).await,
            _ => self.wait_a_while(6).await,
        }
    }

    async fn long_outage(&mut self) {
        sleep(LONG_OUTAGE.mul_f64(1.0 + self.rng.f64())).await;
    }

    async fn stop_for_a_while(&mut self, process: &Process, one_long_in: u8) {
        self.note(&process.spec().name).await;
        process.pause();
        self.outage(one_long_in).await;
        process.resume();
    }

    /// Picks an index below `count` whose target is not locked, and locks it.
    fn pick(
        &mut self,
        count: usize,
        target: impl Fn(usize) -> Target,
    ) -> Result<(usize, TargetLock<'a>)> {
        let first = self.rng.usize(..count);
        let mut indexes = (first..count).chain(0..first);
        let locked = |index| Some((index, self.context.locks.take([target(index)]).ok()?));
        indexes.find_map(locked).context("other faults have locked them all")
    }

    fn task(&mut self) -> Result<(u32, TargetLock<'a>)> {
        let tasks = self.context.options.tasks as usize;
        let (task, lock) = self.pick(tasks, |task| Target::Task(task as u32))?;
        Ok((task as u32, lock))
    }

    fn worker(&mut self) -> Result<(usize, TargetLock<'a>)> {
        self.pick(WORKERS, Target::Worker)
    }

    fn node(&mut self) -> Result<(&'a Node, TargetLock<'a>)> {
        let (index, lock) = self.pick(NODES, Target::Node)?;
        Ok((&self.context.cluster()?.nodes[index], lock))
    }

    async fn primary(&self, task: u32) -> Result<(&'a Node, TargetLock<'a>)> {
        let (address, nodes) = (self.context.primary(task).await?, &self.context.cluster()?.nodes);
        let index = nodes.iter().position(|node| node.advertised() == address);
        let index = index.context("the task has no primary")?;
        Ok((&nodes[index], self.context.locks.take([Target::Node(index)])?))
    }

    fn cut(&mut self, one_way: bool) -> Cut {
        match (one_way, self.rng.bool()) {
            (false, _) => Cut::Both,
            (true, false) => Cut::Requests,
            (true, true) => Cut::Answers,
        }
    }
}
