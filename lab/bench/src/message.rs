//! What the coordinator and a worker tell each other. No message names a moment by either's clock.

use std::num::NonZero;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_client::{TaskLoad, Zones, assign_by_zone};
use tidemark_payments::{ReadDigest, Workload};
use tidemark_peers::Setup;
use tidemark_protocol::wire::Route;
use tidemark_protocol::{Invalid, TaskId};

use crate::checker::Checked;
use crate::machines::Counters;
use crate::scenario::Workers;
use crate::stores::Layout;
use crate::task_work::TaskWork;
use crate::timeline::Work;
use crate::zones::ZoneCount;

/// The first message on a connection to the coordinator.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Role {
    Worker,
    /// Of this process of the log.
    Checker(u32),
}

/// To a remote checker, after its [`RunConfig`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CheckerCommand {
    ReadDigests(Vec<(u32, ReadDigest)>),
    /// With every task's last position.
    Finish(Vec<u64>),
}

/// From a remote checker. The first says that tasks may now commit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CheckerMessage {
    /// Since its last message.
    Checked(Checked),
    Finished,
    Failed(String),
}

/// All that a worker needs to know of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunConfig {
    pub worker: u32,
    pub job: String,
    pub seed: u64,
    pub load: f64,
    pub workload: Workload,
    pub workers: Workers,
    pub zones: ZoneCount,
    /// Of the preload.
    pub flush_age: Duration,
    /// Otherwise a task that has its cards starts from where it is.
    pub finishes_preload: bool,
    /// The run ends with the check of every row.
    pub scans: bool,
    pub nodes: Vec<String>,
    pub logs: Vec<String>,
    /// The control's processes.
    pub echoes: Vec<String>,
    /// If the state is in a peer, and not in the nodes.
    pub peer: Option<Setup>,
}

impl RunConfig {
    pub fn layout(&self) -> Layout {
        let has_family = !self.workload.no_family && self.peer.is_none();
        Layout { has_family, retention: self.workload.retention }
    }

    pub fn is_idle(&self, task: u32) -> bool {
        task >= self.workload.busy_tasks()
    }

    /// Each task's first worker. They are dealt in turn, but where Tidemark's tasks are later
    /// assigned by primary and load, a peer's are assigned by load from the start.
    pub fn first_workers(&self) -> Vec<usize> {
        let (tasks, workers) = (self.workload.tasks as usize, self.workers.count as usize);
        match self.peer.is_some() && self.workers.by_primary {
            true => self.assign(&vec![Route::default(); tasks], |_| None, workers),
            false => (0..tasks).map(|task| task % workers).collect(),
        }
    }

    /// Each task's worker among the first so many `workers`, by the client's assignor.
    pub fn assign(
        &self,
        routes: &[Route],
        present: impl Fn(usize) -> Option<usize>,
        workers: usize,
    ) -> Vec<usize> {
        let inputs = (0..).zip(self.workload.inputs(self.seed));
        let rates =
            inputs.map(|(task, it)| if self.is_idle(task) { 0 } else { it.payments_per_s() });
        let load = |(task, (route, weight)): (_, (&Route, _))| TaskLoad {
            primary: route.primary.clone(),
            weight,
            worker: present(task),
        };
        let loads: Vec<_> = routes.iter().zip(rates).enumerate().map(load).collect();
        let zones = Zones {
            workers: (0..self.workers.count).map(|worker| self.zone_of(worker)).collect(),
            nodes: routes.iter().map(|it| (it.primary.clone(), it.primary_zone.clone())).collect(),
        };
        assign_by_zone(&loads, NonZero::new(workers).expect("a scenario has workers"), &zones)
    }

    pub fn zone_of(&self, worker: u32) -> String {
        self.zones.of_worker(worker, self.workers.count)
    }

    /// The idle tasks are a job of their own, so that the nodes count their requests apart.
    pub fn task_id(&self, task: u32) -> Result<TaskId, Invalid> {
        match self.is_idle(task) {
            true => TaskId::new(&format!("{}-idle", self.job), task),
            false => TaskId::new(&self.job, task),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Comes first, and once.
    Configure(Box<RunConfig>),
    /// Open the task, finish its preload, and run it once the load has started.
    Take(u32),
    /// Drop the task at once.
    Release(u32),
    /// The load started this long before this arrives, with the tasks at these positions.
    Start {
        ago: Duration,
        positions: Vec<u64>,
    },
    /// Freeze for this long, with each task's last commit confirmed and its segments unsent.
    Pause(Duration),
    /// Go on sending this machine's counters. One worker on each is told so.
    WatchMachine,
    /// Take no more input, and commit.
    Finish,
    Exit,
    /// End at once, as by SIGKILL.
    Die,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WorkerMessage {
    /// The task is preloaded, and waits for the load. `loading` has what the preload waited for.
    Ready { task: u32, position: u64, loading: TaskWork },
    /// The task is open here, so every earlier owner is stale.
    Opened(u32),
    /// The task has made its first commit here.
    Running(u32),
    /// The task was fenced, or must be opened again. Only the coordinator knows whose it is now.
    Dropped { task: u32, reason: String },
    /// The task has stopped, and the log has confirmed this position.
    Finished { task: u32, position: u64 },
    /// What was read, by task.
    ReadDigests(Vec<(u32, ReadDigest)>),
    /// What was done in one second of the load.
    Second { index: usize, work: Box<Work> },
    /// Its machine's, now.
    Machine(Counters),
    /// The worker is about to freeze.
    Paused,
    /// It has woken, and all its tasks have been fenced. Nodes refused this many of its segments,
    /// and applied one for each entry of `applied`, which names the task.
    Woke { refused: u64, applied: Vec<u32> },
    /// The run cannot go on.
    Failed(String),
}
