//! Faults of workers and their tasks.

use anyhow::{Context, Result, ensure};
use tidemark_checker::{Micros, NodeCall};
use tokio::time::{Instant, sleep, sleep_until};

use super::Injection;
use crate::clock::{eventually, until};
use crate::constants::{FAULT_WAIT, REQUEST_IN_FLIGHT, WORKERS};
use crate::row_encoding::STORES;
use crate::target_locks::Target;
use crate::worker_pool::WorkerPool;
use crate::worker_protocol::{Assignment, Failpoint, Presence, WorkerCommand};

/// A failpoint that is armed until this is dropped.
struct Armed<'a> {
    pool: &'a WorkerPool,
    worker: usize,
    task: u32,
    failpoint: Failpoint,
    sprung_before: Option<u64>,
}

impl<'a> Armed<'a> {
    fn new(pool: &'a WorkerPool, worker: usize, task: u32, failpoint: Failpoint) -> Self {
        let sprung_before = pool.on_worker(task, worker).triggered.get(&failpoint).copied();
        pool.command(worker, task, WorkerCommand::Arm(failpoint));
        Self { pool, worker, task, failpoint, sprung_before }
    }

    async fn triggered(&self) -> Result<()> {
        let count =
            || self.pool.on_worker(self.task, self.worker).triggered.get(&self.failpoint).copied();
        let triggered = until(FAULT_WAIT, || count() != self.sprung_before).await;
        ensure!(triggered, "the {:?} failpoint did not trigger", self.failpoint);
        Ok(())
    }

    /// Delivers what the failpoint has delayed, as soon as the worker runs. A newer owner must have
    /// opened.
    fn deliver(&self) -> impl Future<Output = Result<()>> {
        let count = || self.pool.on_worker(self.task, self.worker).deliveries;
        let before = count();
        self.pool.command(
            self.worker,
            self.task,
            WorkerCommand::Release { failpoint: self.failpoint, superseded: true },
        );
        async move {
            ensure!(
                until(FAULT_WAIT, || count() > before).await,
                "no node answered what was delayed"
            );
            Ok(())
        }
    }
}

impl Drop for Armed<'_> {
    fn drop(&mut self) {
        self.pool.command(
            self.worker,
            self.task,
            WorkerCommand::Release { failpoint: self.failpoint, superseded: false },
        );
    }
}

impl Injection<'_> {
    /// The least busy worker that does not have the task open, and that no fault has locked.
    fn vacant_worker(&self, task: u32) -> Result<usize> {
        let (pool, locks) = (&self.context.pool, &self.context.locks);
        let task_state = pool.task_state(task);
        let vacant = |&worker: &usize| {
            let absent = task_state.worker != worker
                && task_state.on_workers[worker].presence == Presence::Absent;
            absent && locks.is_free(Target::Worker(worker))
        };
        let workers = (0..WORKERS).filter(vacant);
        workers.min_by_key(|&worker| pool.tasks_of(worker).len()).context("no worker is vacant")
    }

    /// Moves the task, and waits until it is open there.
    pub(super) async fn hand_over(&self, task: u32, former: Assignment) -> Result<()> {
        let (pool, worker) = (&self.context.pool, self.vacant_worker(task)?);
        let before = pool.on_worker(task, worker).opens;
        self.note(format_args!("task {task} goes to worker-{worker}")).await;
        pool.assign(task, worker, former);
        ensure!(
            until(FAULT_WAIT, || pool.on_worker(task, worker).opens > before).await,
            "it did not open"
        );
        Ok(())
    }

    /// Moves a worker's tasks, except those that a fault has locked, as a rebalance would.
    pub(super) fn evacuate(&self, worker: usize) {
        for task in self.context.pool.tasks_of(worker) {
            if self.context.locks.is_free(Target::Task(task))
                && let Ok(to) = self.vacant_worker(task)
            {
                self.context.pool.assign(task, to, Assignment::Zombie);
            }
        }
    }

    async fn kill_worker(&mut self, worker: usize) -> Result<()> {
        let pool = &self.context.pool;
        self.note(format_args!("worker-{worker}")).await;
        self.context.expect_alive(&pool.members[worker].process).await;
        pool.kill(worker).await;
        if self.rng.bool() {
            self.evacuate(worker);
        }
        self.wait_a_while(1).await;
        pool.restart(worker).await
    }

    /// Drops one of the task's stores, and waits until its owner has made it again.
    pub(super) async fn drop_and_remake(&mut self, task: u32) -> Result<()> {
        ensure!(!self.context.options.is_trimmed(task), "the log no longer covers task {task}");
        let (context, store) = (self.context, self.rng.usize(..STORES.len()));
        let (partition, sent) = (context.partition(task, store), context.clock.now());
        self.note(format_args!("{partition} is dropped")).await;
        // A drop that gets no answer may take effect at any time.
        let before = context.gone_until.lock().insert((task, store), Micros::MAX);
        context.client.drop_store(&partition).await?;
        context.record_call(task, store, sent, NodeCall::Dropped).await;
        eventually(FAULT_WAIT, || context.describe(task, store)).await?;
        let until = context.clock.now().max(before.unwrap_or(0));
        context.gone_until.lock().insert((task, store), until);
        Ok(())
    }
}

pub(super) async fn move_task(mut injection: Injection<'_>, former: Assignment) -> Result<()> {
    let (task, _lock) = injection.task()?;
    injection.hand_over(task, former).await
}

pub(super) async fn kill(mut injection: Injection<'_>) -> Result<()> {
    let (worker, _lock) = injection.worker()?;
    ensure!(!injection.context.pool.tasks_of(worker).is_empty(), "the worker has no task");
    injection.kill_worker(worker).await
}

pub(super) async fn stop(mut injection: Injection<'_>) -> Result<()> {
    let (pool, (worker, _lock)) = (&injection.context.pool, injection.worker()?);
    ensure!(!pool.tasks_of(worker).is_empty(), "the worker has no task");
    pool.members[worker].process.pause();
    if injection.rng.u8(..4) != 0 {
        injection.evacuate(worker);
    }
    injection.stop_for_a_while(&pool.members[worker].process, 3).await;
    Ok(())
}

pub(super) async fn kill_before_segment(mut injection: Injection<'_>) -> Result<()> {
    let (pool, (task, _lock)) = (&injection.context.pool, injection.task()?);
    let worker = pool.task_state(task).worker;
    let _worker = injection.context.locks.take([Target::Worker(worker)])?;
    let segment = Armed::new(pool, worker, task, Failpoint::Segment);
    segment.triggered().await?;
    injection.kill_worker(worker).await
}

/// Triggers a failpoint that does all its work inside the worker.
pub(super) async fn trigger(mut injection: Injection<'_>, failpoint: Failpoint) -> Result<()> {
    let (pool, (task, _lock)) = (&injection.context.pool, injection.task()?);
    injection.note(format_args!("task {task}")).await;
    Armed::new(pool, pool.task_state(task).worker, task, failpoint).triggered().await
}

/// The new owner's replay is delayed, so that the old one's segment starts at the applied offset.
pub(super) async fn wake_old_owner(mut injection: Injection<'_>) -> Result<()> {
    let (pool, (task, _lock)) = (&injection.context.pool, injection.task()?);
    let old = pool.task_state(task).worker;
    let _worker = injection.context.locks.take([Target::Worker(old)])?;
    let segment = Armed::new(pool, old, task, Failpoint::Segment);
    segment.triggered().await?;
    injection.note(format_args!("worker-{old} stops with a segment of task {task}")).await;
    pool.members[old].process.pause();
    let wakes_at = Instant::now() + injection.long();
    injection.evacuate(old);
    sleep_until(wakes_at).await;
    let taken_over = async {
        let new = injection.vacant_worker(task)?;
        let replay = Armed::new(pool, new, task, Failpoint::Replay);
        pool.assign(task, new, Assignment::Zombie);
        replay.triggered().await?;
        sleep(REQUEST_IN_FLIGHT).await;
        anyhow::Ok((replay, segment.deliver()))
    };
    let taken_over = taken_over.await;
    pool.members[old].process.resume();
    let (_replay, delivered) = taken_over?;
    delivered.await
}

pub(super) async fn wake_with_primary(mut injection: Injection<'_>) -> Result<()> {
    let (pool, (task, _lock)) = (&injection.context.pool, injection.task()?);
    let old = pool.task_state(task).worker;
    let _worker = injection.context.locks.take([Target::Worker(old)])?;
    let (node, _node) = injection.primary(task).await?;
    let segment = Armed::new(pool, old, task, Failpoint::Segment);
    segment.triggered().await?;
    let (owner, primary) = (&pool.members[old].process, &node.server.process);
    injection.note(format_args!("worker-{old} and {} stop", primary.spec().name)).await;
    owner.pause();
    primary.pause();
    injection.evacuate(old);
    let delivered = injection.hand_over(task, Assignment::Zombie).await.map(|()| segment.deliver());
    // The segment waits in the primary's socket, to be the first thing that it sees.
    owner.resume();
    sleep(REQUEST_IN_FLIGHT).await;
    primary.resume();
    delivered?.await
}

pub(super) async fn open_late(mut injection: Injection<'_>) -> Result<()> {
    let (pool, (task, _lock)) = (&injection.context.pool, injection.task()?);
    let zombie = injection.vacant_worker(task)?;
    let open = Armed::new(pool, zombie, task, Failpoint::Open);
    pool.assign(task, zombie, Assignment::Leave);
    open.triggered().await?;
    injection.hand_over(task, Assignment::Zombie).await?;
    open.deliver().await
}

pub(super) async fn drop_store(mut injection: Injection<'_>) -> Result<()> {
    let (task, _lock) = injection.task()?;
    injection.drop_and_remake(task).await
}
