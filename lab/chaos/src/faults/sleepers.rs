//! Faults that meet dormant tasks: those that nobody uses, while another in their slot is busy.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use tidemark_protocol::wire::{self, reply, request};
use tokio::time::sleep;

use super::{Strike, WAIT};
use crate::claims::{Claim, Thing};
use crate::clock::{eventually, until};
use crate::message::{Duty, Presence};
use crate::rows::{self, STORES};
use crate::stage::Stage;
use crate::witness;

/// Six flush ages, after the one in which the tail ends, and one to spare.
const DORMANT_AFTER: Duration = Duration::from_secs(16);

/// A task that neither its owner nor any witness uses, until this is dropped.
struct Sleeper<'a> {
    stage: &'a Stage,
    task: u32,
    _claim: Claim<'a>,
}

impl Drop for Sleeper<'_> {
    fn drop(&mut self) {
        self.stage.crew.roster().tasks[self.task as usize].unwatched = false;
        self.stage.crew.set_idle(self.task, false);
    }
}

impl<'a> Strike<'a> {
    /// Puts up to eight tasks to sleep.
    async fn lull(&mut self) -> Result<Vec<Sleeper<'a>>> {
        let (stage, crew) = (self.stage, &self.stage.crew);
        let mut tasks: Vec<_> =
            (0..stage.options.tasks).filter(|&it| rows::is_lodger(it)).collect();
        self.rng.shuffle(&mut tasks);
        let lull = |task| {
            let _claim = stage.claims.take([Thing::Task(task)]).ok()?;
            crew.roster().tasks[task as usize].unwatched = true;
            crew.set_idle(task, true);
            Some(Sleeper { stage, task, _claim })
        };
        let sleepers: Vec<_> = tasks.into_iter().filter_map(lull).take(8).collect();
        ensure!(!sleepers.is_empty(), "other faults have them all");
        let tasks: Vec<_> = sleepers.iter().map(|sleeper| sleeper.task).collect();
        self.remark(format_args!("tasks {tasks:?} fall asleep")).await;
        Ok(sleepers)
    }

    /// Wakes each by an external read, by a move, or by its own owner.
    async fn wake(&mut self, sleepers: Vec<Sleeper<'a>>) {
        let stage = self.stage;
        self.remark("they wake").await;
        let ways: Vec<_> =
            sleepers.iter().map(|_| (self.rng.u8(..3), self.rng.usize(..STORES.len()))).collect();
        let strike = &*self;
        let each = sleepers.into_iter().zip(ways).map(|(sleeper, (way, store))| async move {
            let (task, end) = (sleeper.task, stage.crew.post(sleeper.task).ends[store]);
            let woken = match way {
                0 => witness::read_everything(stage, task, store, end).await,
                1 => strike.hand_over(task, Duty::Linger).await.is_ok(),
                _ => true,
            };
            let situations = [
                "sleeper_woken_from_outside",
                "sleeper_woken_by_a_move",
                "sleeper_woken_by_its_owner",
            ];
            if woken {
                stage.reach(situations[usize::from(way)]);
            }
            drop(sleeper);
        });
        join_all(each).await;
    }
}

/// Moves come from other faults, here or from outside.
pub(super) async fn wait_for_a_move(mut strike: Strike<'_>) -> Result<()> {
    let sleepers = strike.lull().await?;
    dormancy(&sleepers).await;
    let left = left_behind(strike.stage, &sleepers).await;
    strike.wake(sleepers).await;
    left.map(drop)
}

/// A node joins, so that slots move by plan. Then the primary that has left one behind may die too.
pub(super) async fn stay_behind(mut strike: Strike<'_>) -> Result<()> {
    let (stage, (node, claim)) = (strike.stage, strike.node()?);
    let sleepers = strike.lull().await?;
    strike.kill_node(node).await;
    dormancy(&sleepers).await;
    stage.restart(&node.server.process).await;
    drop(claim);
    let left = left_behind(stage, &sleepers).await;
    if let Ok(task) = left
        && strike.rng.bool()
        && let Ok((primary, _claim)) = strike.primary(task).await
    {
        strike.kill_node(primary).await;
        stage.restart(&primary.server.process).await;
        stage.reach("sleeper_left_behind_lost_its_primary");
    }
    strike.wake(sleepers).await;
    left.map(drop)
}

/// The primary dies, or is stopped and wakes along with the tasks.
pub(super) async fn lose_primary(mut strike: Strike<'_>) -> Result<()> {
    let (stage, sleepers) = (strike.stage, strike.lull().await?);
    dormancy(&sleepers).await;
    let (node, _claim) = eventually(WAIT, || strike.primary(sleepers[0].task)).await?;
    let (process, dies) = (&node.server.process, strike.rng.bool());
    match dies {
        true => strike.kill_node(node).await,
        false => process.pause(),
    }
    let left = left_behind(stage, &sleepers[..1]).await;
    let comes_back = async {
        sleep(Duration::from_millis(500)).await;
        match dies {
            true => stage.restart(process).await,
            false => process.resume(),
        }
    };
    tokio::join!(strike.wake(sleepers), comes_back);
    left.map(drop)
}

/// Returns once they have been unused for long enough.
async fn dormancy(sleepers: &[Sleeper<'_>]) {
    let is_idle = |&Sleeper { stage: Stage { crew, .. }, task, .. }: &Sleeper<'_>| {
        crew.seat(task, crew.post(task).worker).presence == Presence::Idle
    };
    until(WAIT, || sleepers.iter().all(is_idle)).await;
    sleep(DORMANT_AFTER).await;
}

/// Waits for a sleeper whose primary has loaded the other task of its slot, and not it.
async fn left_behind(stage: &Stage, sleepers: &[Sleeper<'_>]) -> Result<u32> {
    let find = || async {
        for &Sleeper { task, .. } in sleepers {
            let (job, primary) = (stage.options.job.clone(), stage.primary(task).await?);
            let ask = request::Body::Report(wire::Report { job, partitions: true, history: false });
            let Ok(reply::Body::Report(report)) = stage.glance(&primary, ask).await else {
                continue;
            };
            let has = |task| {
                let partition = Some(stage.partition(task, 0).to_wire());
                report.partitions.iter().any(|loaded| loaded.partition == partition)
            };
            if has(task - 1) && !has(task) {
                stage.reach("sleeper_left_behind");
                return Ok(task);
            }
        }
        bail!("no task was left behind")
    };
    eventually(WAIT, find).await
}
