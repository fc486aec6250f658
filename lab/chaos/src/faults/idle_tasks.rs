//! Faults around idle tasks: those that nobody uses while another in their slot is busy. Nodes do
//! not prewarm them when the slot moves.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use tidemark_protocol::wire::{self, reply, request};
use tokio::time::sleep;

use super::Injection;
use crate::clock::{eventually, until};
use crate::constants::{FAULT_WAIT, IDLE_AFTER};
use crate::observer;
use crate::row_encoding::{self, STORES};
use crate::run_context::RunContext;
use crate::target_locks::{Target, TargetLock};
use crate::worker_protocol::{Assignment, Presence};

/// A task that neither its owner nor the observer uses, until this is dropped.
struct IdleTask<'a> {
    context: &'a RunContext,
    task: u32,
    _lock: TargetLock<'a>,
}

impl Drop for IdleTask<'_> {
    fn drop(&mut self) {
        self.context.pool.pool_state().tasks[self.task as usize].unwatched = false;
        self.context.pool.set_idle(self.task, false);
    }
}

impl<'a> Injection<'a> {
    /// Stops using up to eight tasks.
    async fn make_idle(&mut self) -> Result<Vec<IdleTask<'a>>> {
        let (context, pool) = (self.context, &self.context.pool);
        let mut tasks: Vec<_> =
            (0..context.options.tasks).filter(|&it| row_encoding::shares_slot(it)).collect();
        self.rng.shuffle(&mut tasks);
        let make_idle = |task| {
            let _lock = context.locks.take([Target::Task(task)]).ok()?;
            pool.pool_state().tasks[task as usize].unwatched = true;
            pool.set_idle(task, true);
            Some(IdleTask { context, task, _lock })
        };
        let idle_tasks: Vec<_> = tasks.into_iter().filter_map(make_idle).take(8).collect();
        ensure!(!idle_tasks.is_empty(), "other faults have locked them all");
        let tasks: Vec<_> = idle_tasks.iter().map(|idle_task| idle_task.task).collect();
        self.note(format_args!("tasks {tasks:?} become idle")).await;
        Ok(idle_tasks)
    }

    /// Wakes each by an external read, by a move, or by its own owner.
    async fn wake(&mut self, idle_tasks: Vec<IdleTask<'a>>) {
        let context = self.context;
        self.note("they wake").await;
        let ways: Vec<_> =
            idle_tasks.iter().map(|_| (self.rng.u8(..3), self.rng.usize(..STORES.len()))).collect();
        let injection = &*self;
        let each = idle_tasks.into_iter().zip(ways).map(|(idle_task, (way, store))| async move {
            let (task, end) = (idle_task.task, context.pool.task_state(idle_task.task).ends[store]);
            let woken = match way {
                0 => observer::read_everything(context, task, store, end).await,
                1 => injection.hand_over(task, Assignment::Zombie).await.is_ok(),
                _ => true,
            };
            let situations = [
                "idle_task_woken_by_an_external_read",
                "idle_task_woken_by_a_move",
                "idle_task_woken_by_its_owner",
            ];
            if woken {
                context.reach(situations[usize::from(way)]);
            }
            drop(idle_task);
        });
        join_all(each).await;
    }
}

/// Moves come from other faults, here or from outside.
pub(super) async fn wait_for_a_move(mut injection: Injection<'_>) -> Result<()> {
    let idle_tasks = injection.make_idle().await?;
    wait_until_idle(&idle_tasks).await;
    let left = not_prewarmed(injection.context, &idle_tasks).await;
    injection.wake(idle_tasks).await;
    left.map(drop)
}

/// A node joins, so that slots move by plan. Then the new primary that has not prewarmed a task may
/// die too.
pub(super) async fn move_without_prewarming(mut injection: Injection<'_>) -> Result<()> {
    let (context, (node, lock)) = (injection.context, injection.node()?);
    let idle_tasks = injection.make_idle().await?;
    injection.kill_node(node).await;
    wait_until_idle(&idle_tasks).await;
    context.restart(&node.server.process).await;
    drop(lock);
    let left = not_prewarmed(context, &idle_tasks).await;
    if let Ok(task) = left
        && injection.rng.bool()
        && let Ok((primary, _lock)) = injection.primary(task).await
    {
        injection.kill_node(primary).await;
        context.restart(&primary.server.process).await;
        context.reach("idle_task_not_prewarmed_lost_its_primary");
    }
    injection.wake(idle_tasks).await;
    left.map(drop)
}

/// The primary dies, or is paused and resumes just as the tasks do.
pub(super) async fn lose_primary(mut injection: Injection<'_>) -> Result<()> {
    let (context, idle_tasks) = (injection.context, injection.make_idle().await?);
    wait_until_idle(&idle_tasks).await;
    let (node, _lock) = eventually(FAULT_WAIT, || injection.primary(idle_tasks[0].task)).await?;
    let (process, dies) = (&node.server.process, injection.rng.bool());
    match dies {
        true => injection.kill_node(node).await,
        false => process.pause(),
    }
    let left = not_prewarmed(context, &idle_tasks[..1]).await;
    let comes_back = async {
        sleep(Duration::from_millis(500)).await;
        match dies {
            true => context.restart(process).await,
            false => process.resume(),
        }
    };
    tokio::join!(injection.wake(idle_tasks), comes_back);
    left.map(drop)
}

/// Returns once they have been unused for long enough to count as idle.
async fn wait_until_idle(idle_tasks: &[IdleTask<'_>]) {
    let is_idle = |&IdleTask { context: RunContext { pool, .. }, task, .. }: &IdleTask<'_>| {
        pool.on_worker(task, pool.task_state(task).worker).presence == Presence::Idle
    };
    until(FAULT_WAIT, || idle_tasks.iter().all(is_idle)).await;
    sleep(IDLE_AFTER).await;
}

/// Waits for an idle task whose primary has loaded the other task of its slot, and not it.
async fn not_prewarmed(context: &RunContext, idle_tasks: &[IdleTask<'_>]) -> Result<u32> {
    let find = || async {
        for &IdleTask { task, .. } in idle_tasks {
            let (job, primary) = (context.options.job.clone(), context.primary(task).await?);
            let ask = request::Body::Report(wire::Report { job, partitions: true, history: false });
            let Ok(reply::Body::Report(report)) = context.call_briefly(&primary, ask).await else {
                continue;
            };
            let has = |task| {
                let partition = Some(context.partition(task, 0).to_wire());
                report.partitions.iter().any(|loaded| loaded.partition == partition)
            };
            if has(task - 1) && !has(task) {
                context.reach("idle_task_not_prewarmed");
                return Ok(task);
            }
        }
        bail!("every task was prewarmed")
    };
    eventually(FAULT_WAIT, find).await
}
