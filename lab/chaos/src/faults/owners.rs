//! Faults of workers and their tasks.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_checker::Sighting;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Strike, WAIT};
use crate::claims::Thing;
use crate::clock::{eventually, until};
use crate::crew::{Crew, WORKERS};
use crate::message::{Duty, Order, Presence, Trap};
use crate::rows::{self, STORES};

/// Long enough for a request that is on its way to arrive.
const MOMENT: Duration = Duration::from_millis(200);

/// A trap that is armed until this is dropped.
struct Armed<'a> {
    crew: &'a Crew,
    worker: usize,
    task: u32,
    trap: Trap,
    sprung_before: Option<u64>,
}

impl<'a> Armed<'a> {
    fn new(crew: &'a Crew, worker: usize, task: u32, trap: Trap) -> Self {
        let sprung_before = crew.seat(task, worker).sprung.get(&trap).copied();
        crew.order(worker, task, Order::Arm(trap));
        Self { crew, worker, task, trap, sprung_before }
    }

    async fn sprung(&self) -> Result<()> {
        let count = || self.crew.seat(self.task, self.worker).sprung.get(&self.trap).copied();
        let sprung = until(WAIT, || count() != self.sprung_before).await;
        ensure!(sprung, "the {:?} trap did not spring", self.trap);
        Ok(())
    }

    /// Has what the trap held delivered, as soon as the worker runs. A newer owner must have opened.
    fn deliver(&self) -> impl Future<Output = Result<()>> {
        let count = || self.crew.seat(self.task, self.worker).deliveries;
        let before = count();
        self.crew.order(
            self.worker,
            self.task,
            Order::Release { trap: self.trap, superseded: true },
        );
        async move {
            ensure!(until(WAIT, || count() > before).await, "no node answered what was held");
            Ok(())
        }
    }
}

impl Drop for Armed<'_> {
    fn drop(&mut self) {
        self.crew.order(
            self.worker,
            self.task,
            Order::Release { trap: self.trap, superseded: false },
        );
    }
}

impl Strike<'_> {
    /// The least busy worker that does not have the task open, and that no fault has.
    fn vacant_worker(&self, task: u32) -> Result<usize> {
        let (crew, claims) = (&self.stage.crew, &self.stage.claims);
        let post = crew.post(task);
        let vacant = |&worker: &usize| {
            let absent = post.worker != worker && post.seats[worker].presence == Presence::Absent;
            absent && claims.is_free(Thing::Worker(worker))
        };
        let workers = (0..WORKERS).filter(vacant);
        workers.min_by_key(|&worker| crew.tasks_of(worker).len()).context("no worker is vacant")
    }

    /// Moves the task, and waits until it is open there.
    pub(super) async fn hand_over(&self, task: u32, former: Duty) -> Result<()> {
        let (crew, worker) = (&self.stage.crew, self.vacant_worker(task)?);
        let before = crew.seat(task, worker).opens;
        self.remark(format_args!("task {task} goes to worker-{worker}")).await;
        crew.assign(task, worker, former);
        ensure!(until(WAIT, || crew.seat(task, worker).opens > before).await, "it did not open");
        Ok(())
    }

    /// Moves a worker's tasks, except those that a fault has, as a rebalance would.
    fn evacuate(&self, worker: usize) {
        for task in self.stage.crew.tasks_of(worker) {
            if self.stage.claims.is_free(Thing::Task(task))
                && let Ok(to) = self.vacant_worker(task)
            {
                self.stage.crew.assign(task, to, Duty::Linger);
            }
        }
    }

    async fn kill_worker(&mut self, worker: usize) -> Result<()> {
        let crew = &self.stage.crew;
        self.remark(format_args!("worker-{worker}")).await;
        self.stage.expect_alive(&crew.members[worker].process).await;
        crew.kill(worker).await;
        if self.rng.bool() {
            self.evacuate(worker);
        }
        self.linger(1).await;
        crew.restart(worker).await
    }

    /// Drops one of the task's stores, and waits until its owner has made it again.
    pub(super) async fn drop_and_remake(&mut self, task: u32) -> Result<()> {
        ensure!(!rows::is_trimmed(task), "the log no longer covers task {task}");
        let (stage, store) = (self.stage, self.rng.usize(..STORES.len()));
        let (partition, sent) = (stage.partition(task, store), stage.clock.now());
        self.remark(format_args!("{partition} is dropped")).await;
        stage.client.drop_store(&partition).await?;
        stage.sight(task, store, sent, Sighting::Dropped).await;
        eventually(WAIT, || stage.describe(task, store)).await.map(drop)
    }
}

pub(super) async fn move_task(mut strike: Strike<'_>, former: Duty) -> Result<()> {
    let (task, _claim) = strike.task()?;
    strike.hand_over(task, former).await
}

pub(super) async fn kill(mut strike: Strike<'_>) -> Result<()> {
    let (worker, _claim) = strike.worker()?;
    ensure!(!strike.stage.crew.tasks_of(worker).is_empty(), "the worker has no task");
    strike.kill_worker(worker).await
}

pub(super) async fn stop(mut strike: Strike<'_>) -> Result<()> {
    let (crew, (worker, _claim)) = (&strike.stage.crew, strike.worker()?);
    ensure!(!crew.tasks_of(worker).is_empty(), "the worker has no task");
    crew.members[worker].process.pause();
    if strike.rng.u8(..4) != 0 {
        strike.evacuate(worker);
    }
    strike.stop_for_a_while(&crew.members[worker].process, 3).await;
    Ok(())
}

pub(super) async fn kill_before_segment(mut strike: Strike<'_>) -> Result<()> {
    let (crew, (task, _claim)) = (&strike.stage.crew, strike.task()?);
    let worker = crew.post(task).worker;
    let _worker = strike.stage.claims.take([Thing::Worker(worker)])?;
    let segment = Armed::new(crew, worker, task, Trap::Segment);
    segment.sprung().await?;
    strike.kill_worker(worker).await
}

/// A trap that does all its work inside the worker.
pub(super) async fn spring(mut strike: Strike<'_>, trap: Trap) -> Result<()> {
    let (crew, (task, _claim)) = (&strike.stage.crew, strike.task()?);
    strike.remark(format_args!("task {task}")).await;
    Armed::new(crew, crew.post(task).worker, task, trap).sprung().await
}

/// The new owner's replay is held, so that the old one's segment starts at the applied offset.
pub(super) async fn wake_old_owner(mut strike: Strike<'_>) -> Result<()> {
    let (crew, (task, _claim)) = (&strike.stage.crew, strike.task()?);
    let old = crew.post(task).worker;
    let _worker = strike.stage.claims.take([Thing::Worker(old)])?;
    let segment = Armed::new(crew, old, task, Trap::Segment);
    segment.sprung().await?;
    strike.remark(format_args!("worker-{old} stops with a segment of task {task}")).await;
    crew.members[old].process.pause();
    let wakes_at = Instant::now() + strike.long();
    strike.evacuate(old);
    sleep_until(wakes_at).await;
    let taken_over = async {
        let new = strike.vacant_worker(task)?;
        let replay = Armed::new(crew, new, task, Trap::Replay);
        crew.assign(task, new, Duty::Linger);
        replay.sprung().await?;
        sleep(MOMENT).await;
        anyhow::Ok((replay, segment.deliver()))
    };
    let taken_over = taken_over.await;
    crew.members[old].process.resume();
    let (_replay, delivered) = taken_over?;
    delivered.await
}

pub(super) async fn wake_with_primary(mut strike: Strike<'_>) -> Result<()> {
    let (crew, (task, _claim)) = (&strike.stage.crew, strike.task()?);
    let old = crew.post(task).worker;
    let _worker = strike.stage.claims.take([Thing::Worker(old)])?;
    let (node, _node) = strike.primary(task).await?;
    let segment = Armed::new(crew, old, task, Trap::Segment);
    segment.sprung().await?;
    let (owner, primary) = (&crew.members[old].process, &node.server.process);
    strike.remark(format_args!("worker-{old} and {} stop", primary.spec().name)).await;
    owner.pause();
    primary.pause();
    strike.evacuate(old);
    let delivered = strike.hand_over(task, Duty::Linger).await.map(|()| segment.deliver());
    // The segment waits in the primary's socket, to be the first thing that it sees.
    owner.resume();
    sleep(MOMENT).await;
    primary.resume();
    delivered?.await
}

pub(super) async fn open_late(mut strike: Strike<'_>) -> Result<()> {
    let (crew, (task, _claim)) = (&strike.stage.crew, strike.task()?);
    let zombie = strike.vacant_worker(task)?;
    let open = Armed::new(crew, zombie, task, Trap::Open);
    crew.assign(task, zombie, Duty::Leave);
    open.sprung().await?;
    strike.hand_over(task, Duty::Linger).await?;
    open.deliver().await
}

pub(super) async fn drop_store(mut strike: Strike<'_>) -> Result<()> {
    let (task, _claim) = strike.task()?;
    strike.drop_and_remake(task).await
}
