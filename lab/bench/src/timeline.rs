//! What happened in each second of the load.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_s3::Counts;
use tokio::time::Instant;

use crate::control::Pings;
use crate::event::{Action, Event};
use crate::latencies::Latencies;
use crate::machines::{CpuTicks, Machines};
use crate::phase::Phase;
use crate::slow_reads::LateReads;
use crate::task_work::TaskWork;

/// Counters and gauges by name, over several processes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Metrics(pub BTreeMap<String, u64>);

impl Metrics {
    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Adds another process's: the higher of two maxima, and the sum of anything else.
    pub fn add(&mut self, other: &Self) {
        for (name, &value) in &other.0 {
            let total = self.0.entry(name.clone()).or_default();
            *total = if name.contains("max") { value.max(*total) } else { *total + value };
        }
    }
}

impl<N: Into<String>> FromIterator<(N, u64)> for Metrics {
    fn from_iter<I: IntoIterator<Item = (N, u64)>>(metrics: I) -> Self {
        Self(metrics.into_iter().map(|(name, value)| (name.into(), value)).collect())
    }
}

/// What one or more workers did in some time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Work {
    /// For each payment, from when it was due until its three reads were first answered.
    pub reads: Latencies,
    /// The same, for those that had to wait for a node.
    pub node_reads: Latencies,
    /// For each payment, from when its task issued its reads until they were answered.
    pub issued_reads: Latencies,
    /// The longest of `reads`, among the tasks that have stayed on their first worker.
    pub longest_unmoved_read: Duration,
    pub late_reads: LateReads,
    /// By number. Only a worker's own report has these: the coordinator adds them to [`Timeline::tasks`].
    pub tasks: BTreeMap<u32, TaskWork>,
    /// For each payment, from when it was due until its commit was confirmed.
    pub commits: Latencies,
    /// Committed.
    pub updates: u64,
    pub aborts: u64,
    pub control: Pings,
    /// All that the processes used, but for the control.
    pub cpu: Duration,
    /// The part of it that went into making input and read digests.
    pub rig_cpu: Duration,
    /// At the end.
    pub rss_bytes: u64,
    /// At the end.
    pub client: Metrics,
}

impl Work {
    /// Adds the counters and histograms of `other`, but not its gauges.
    pub fn add(&mut self, other: &Self) {
        self.reads.add(&other.reads);
        self.node_reads.add(&other.node_reads);
        self.issued_reads.add(&other.issued_reads);
        self.longest_unmoved_read = self.longest_unmoved_read.max(other.longest_unmoved_read);
        self.late_reads.add(&other.late_reads);
        self.commits.add(&other.commits);
        self.updates += other.updates;
        self.aborts += other.aborts;
        self.control.add(&other.control);
        self.cpu += other.cpu;
        self.rig_cpu += other.rig_cpu;
    }

    pub fn total(seconds: &[Second]) -> Self {
        let mut total = Self::default();
        seconds.iter().for_each(|second| total.add(&second.work));
        total
    }
}

/// The nodes' and the stand-ins' metrics at one moment. Counters run from each process's start.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sample {
    /// The sum of each node's latest metrics, dead nodes included.
    pub counters: Metrics,
    /// Only from the nodes that answered.
    pub gauges: Metrics,
    /// Each node's metrics. Empty for one that did not answer.
    pub each: Vec<Metrics>,
    /// Unknown if the storage is not the stand-in.
    pub storage: Option<Counts>,
    /// Unknown if they are on other machines.
    pub stand_in_cpu_s: Option<f64>,
    pub coordinator_cpu_s: f64,
    /// Of the coordinator's machine.
    pub cpu_ticks: CpuTicks,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Second {
    pub work: Work,
    /// How many workers `work` covers so far.
    pub workers: u32,
    pub start: Sample,
    pub end: Sample,
    /// Tasks that got another primary or standby, if the scenario has a target for such moves.
    pub node_moves: Option<u64>,
}

impl Second {
    fn add_worker(&mut self, work: &Work) {
        self.workers += 1;
        self.work.add(work);
        self.work.rss_bytes += work.rss_bytes;
        self.work.client.add(&work.client);
    }

    /// The memory that held rows.
    pub fn row_memory_bytes(&self) -> u64 {
        let in_nodes = ["cache_bytes", "unflushed_bytes"].map(|name| self.end.gauges.get(name));
        let in_workers =
            ["cache_bytes", "tail_bytes", "unflushed_bytes"].map(|name| self.work.client.get(name));
        in_nodes.iter().chain(&in_workers).sum()
    }

    pub fn rss_bytes(&self) -> u64 {
        self.work.rss_bytes + self.end.gauges.get("rss_bytes")
    }

    /// How far a counter of the nodes rose.
    pub fn rise(&self, name: &str) -> u64 {
        self.end.counters.get(name).saturating_sub(self.start.counters.get(name))
    }

    /// The requests to object storage.
    pub fn requests(&self) -> Option<Counts> {
        Some(self.end.storage?.since(&self.start.storage?))
    }
}

/// An event as it happened. Times count from the start of the warm-up.
#[derive(Clone, Debug)]
pub(crate) struct EventSpan {
    pub began: Duration,
    /// For one that took time: when its nodes or storage were back.
    pub ended: Option<Duration>,
    pub action: Action,
    /// What the user was told.
    pub say: String,
    /// What each task did from the second of this event until that of the next.
    pub tasks: Vec<TaskWork>,
}

/// The whole load, warm-up included.
#[derive(Debug, Default)]
pub(crate) struct Timeline {
    pub seconds: Vec<Second>,
    pub warm_up_s: usize,
    /// What each task that is not idle did after the warm-up, the busiest first.
    pub tasks: Vec<TaskWork>,
    pub events: Vec<EventSpan>,
    /// For each move, from the order until the first commit.
    pub moves: Latencies,
    /// Segments of stale owners that a node answered, and how many of them it applied.
    pub stale: Option<(u64, u64)>,
    /// Tasks that had to be opened again, though nobody had moved them.
    pub reopens: u64,
    /// What the nodes asked of object storage for idle tasks, after the warm-up.
    pub idle_storage_requests: Option<u64>,
    /// When the warm-up started.
    pub origin: Option<Instant>,
    /// Those before the load, and after it.
    pub phases: Vec<Phase>,
    pub machines: Machines,
}

impl Timeline {
    /// Adds what one worker did in the second at `index`.
    pub fn add_worker(&mut self, index: usize, work: &Work) {
        let Some(second) = self.seconds.get_mut(index) else { return };
        second.add_worker(work);
        let mut event = self.events.iter_mut().rfind(|it| it.began.as_secs() <= index as u64);
        for (&task, work) in &work.tasks {
            event.iter_mut().for_each(|event| event.tasks[task as usize].add(work));
            let unmeasured = TaskWork { next_due: work.next_due, ..TaskWork::default() };
            self.tasks[task as usize].add(if index < self.warm_up_s { &unmeasured } else { work });
        }
    }

    pub fn begin_event(&mut self, began: Duration, event: &Event) {
        let so_far = |task: &TaskWork| TaskWork { next_due: task.next_due, ..TaskWork::default() };
        let (say, tasks) = (event.say.clone(), self.tasks.iter().map(so_far).collect());
        self.events.push(EventSpan { began, ended: None, action: event.action, say, tasks });
    }

    /// From the start of the warm-up.
    pub fn end(&self) -> Duration {
        Duration::from_secs(self.seconds.len() as u64)
    }

    pub fn measured(&self) -> &[Second] {
        &self.seconds[self.warm_up_s..]
    }
}
