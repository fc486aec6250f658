//! Checks every read against the model, and the final state against the committed log.

mod follower;
mod models;
mod remote;

use std::ops::AddAssign;
use std::sync::Arc;

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_log::LogClient;
use tidemark_payments::{Findings, ReadDigest};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};

pub(crate) use self::follower::Backend;
use self::follower::Follower;
use self::models::Models;
pub use self::remote::check;
use crate::constants::{FOLLOW_EVERY, MESSAGE_QUEUE, PARALLEL_SCANS};
use crate::message::{CheckerCommand, RunConfig};

/// What the checks have found, and how far they are.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checked {
    pub reads: ReadCounts,
    /// Those whose checks have ended. `log` and `state` cover only these.
    pub tasks: u64,
    /// The latest of those.
    pub last_task: Option<u32>,
    pub log: Findings,
    pub state: Findings,
    pub followed_bytes: u64,
    pub scanned_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReadCounts {
    pub checked: u64,
    /// Their read digests came too late for the model.
    pub unchecked: u64,
    /// Counts once for each batch and table.
    pub wrong: u64,
}

impl AddAssign for Checked {
    fn add_assign(&mut self, other: Self) {
        let Self { reads, tasks, last_task, log, state, followed_bytes, scanned_bytes } = other;
        self.reads.checked += reads.checked;
        self.reads.unchecked += reads.unchecked;
        self.reads.wrong += reads.wrong;
        self.tasks += tasks;
        self.last_task = last_task.or(self.last_task);
        self.log += log;
        self.state += state;
        self.followed_bytes += followed_bytes;
        self.scanned_bytes += scanned_bytes;
    }
}

type Tally = Arc<Mutex<Checked>>;

/// Where read digests go.
#[derive(Clone)]
pub(crate) enum ReadChecker {
    Here(Arc<Models>),
    /// One for each process of the log.
    Remote(Arc<[mpsc::Sender<CheckerCommand>]>),
}

impl ReadChecker {
    pub async fn check(&self, digests: Vec<(u32, ReadDigest)>) {
        match self {
            Self::Here(models) => digests.iter().for_each(|(task, it)| models.check(*task, it)),
            Self::Remote(checkers) => {
                let mut shares = vec![Vec::new(); checkers.len()];
                digests.into_iter().for_each(|it| shares[it.0 as usize % checkers.len()].push(it));
                for (checker, share) in checkers.iter().zip(shares).filter(|it| !it.1.is_empty()) {
                    // A checker that is gone fails the run.
                    drop(checker.send(CheckerCommand::ReadDigests(share)).await);
                }
            }
        }
    }
}

/// All checks of some tasks. Make it before any of them commits.
pub(crate) struct Checks {
    reads: ReadChecker,
    /// The followers, or the connections to the checkers that have them.
    running: JoinSet<Result<()>>,
    /// Each task's last committed position, once the load is over.
    positions: watch::Sender<Option<Vec<u64>>>,
    tally: Tally,
}

impl Checks {
    /// Checks the tasks for which `is_mine` holds, in this process.
    pub async fn start(
        backend: Backend,
        run_config: &RunConfig,
        is_mine: impl Fn(u32) -> bool,
    ) -> Result<Self> {
        let inputs = (0..).zip(run_config.workload.inputs(run_config.seed));
        let inputs: Vec<_> = inputs.filter(|(task, _)| is_mine(*task)).collect();
        let (log, tally) = (LogClient::new(&run_config.logs), Tally::default());
        let mut followers = Vec::new();
        for (task, input) in inputs.iter().cloned() {
            let id = run_config.task_id(task)?;
            followers.push(Follower::new(
                backend.clone(),
                log.clone(),
                (id, run_config.layout()),
                input,
                tally.clone(),
            ));
        }
        let models = spawn_blocking({
            let tally = tally.clone();
            || Models::new(inputs, tally)
        });
        let scans = run_config.scans.then(|| Arc::new(Semaphore::new(PARALLEL_SCANS)));
        let (positions, mut running) = (watch::Sender::default(), JoinSet::new());
        let count = followers.len() as u32;
        for (turn, follower) in (0..).zip(try_join_all(followers).await?) {
            let stagger = FOLLOW_EVERY * turn / count;
            running.spawn(follower.run(stagger, positions.subscribe(), scans.clone()));
        }
        Ok(Self { reads: ReadChecker::Here(models.await?.into()), running, positions, tally })
    }

    /// Leaves all checks to other processes.
    pub async fn delegate(checkers: Vec<TcpStream>, run_config: &RunConfig) -> Result<Self> {
        let (tally, mut running, mut senders) = (Tally::default(), JoinSet::new(), Vec::new());
        let configure = |stream| remote::configure(stream, run_config);
        for stream in try_join_all(checkers.into_iter().map(configure)).await? {
            let (sender, commands) = mpsc::channel(MESSAGE_QUEUE);
            running.spawn(remote::converse(stream, commands, tally.clone()));
            senders.push(sender);
        }
        let (reads, positions) = (ReadChecker::Remote(senders.into()), watch::Sender::default());
        Ok(Self { reads, running, positions, tally })
    }

    pub fn reads(&self) -> ReadChecker {
        self.reads.clone()
    }

    pub fn so_far(&self) -> Checked {
        *self.tally.lock()
    }

    /// Has the rest of the log and all of the state read, given each task's last position.
    pub async fn finish(&self, positions: Vec<u64>) {
        match &self.reads {
            ReadChecker::Here(_) => drop(self.positions.send_replace(Some(positions))),
            ReadChecker::Remote(checkers) => {
                for checker in checkers.iter() {
                    drop(checker.send(CheckerCommand::Finish(positions.clone())).await);
                }
            }
        }
    }

    /// Whether all have ended. Fails if one could not be made.
    pub fn are_over(&mut self) -> Result<bool> {
        while let Some(outcome) = self.running.try_join_next() {
            outcome??;
        }
        Ok(self.running.is_empty())
    }
}
