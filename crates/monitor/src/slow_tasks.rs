//! The tasks that wait longest for the store, and what for. No I/O.
//!
//! No node or client sees a task's input, so none knows how far it is behind. But one that waits nearly all the
//! time can go no faster, and one that lags and hardly waits is held up by its own worker.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tidemark_protocol::wire::{NodeReport, TaskWaits};
use tidemark_protocol::{Wait, Waits};

use crate::constants::{MAX_SLOWEST_TASKS, SLOW_TASK_SHARE};

/// One task, over the last few seconds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TaskSummary {
    /// Its job.
    pub job: String,
    /// Its number.
    pub task: u32,
    /// The share of the time in which it had a call to the store under way. The rest is its worker's.
    pub waiting: f64,
    /// The parts of that, by the [name](Wait::name) of their cause.
    pub waiting_for: BTreeMap<&'static str, f64>,
}

/// The worst first. A worker may report to another node each second, so their parts are added up.
pub(crate) fn slowest<'a>(reports: impl IntoIterator<Item = &'a NodeReport>) -> Vec<TaskSummary> {
    let (mut tasks, mut span_s) = (BTreeMap::<(&str, u32), Waits>::new(), 1);
    for report in reports {
        span_s = span_s.max(report.recent_s);
        for TaskWaits { job, task, waits_us } in &report.slowest_tasks {
            *tasks.entry((job, *task)).or_default() += Waits::from_micros(waits_us);
        }
    }
    let span = Duration::from_secs(span_s);
    let summary = |((job, task), waits): ((&str, u32), Waits)| {
        // Reports and samples keep their own time, so one report too many may fall into the span.
        let waits = waits.at_most(span);
        let part = |cause: Wait| (cause.name(), waits.get(cause).div_duration_f64(span));
        let waiting = waits.total().div_duration_f64(span);
        TaskSummary { job: job.into(), task, waiting, waiting_for: Wait::ALL.map(part).into() }
    };
    let mut tasks: Vec<_> = tasks.into_iter().map(summary).collect();
    tasks.sort_by(|one, other| other.waiting.total_cmp(&one.waiting));
    tasks.retain(|task| task.waiting >= SLOW_TASK_SHARE);
    tasks.truncate(MAX_SLOWEST_TASKS);
    tasks
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(tasks: &[(u32, [u64; 3])]) -> NodeReport {
        let waits = |&(task, ms): &(u32, [u64; 3])| TaskWaits {
            job: "fraud".into(),
            task,
            waits_us: ms.map(|ms| 1000 * ms).into(),
        };
        let slowest_tasks = tasks.iter().map(waits).collect();
        NodeReport { recent_s: 5, slowest_tasks, ..NodeReport::default() }
    }

    #[test]
    fn a_tasks_waits_are_added_up_over_the_nodes_and_never_exceed_the_time() {
        let first = node(&[(1, [0, 0, 1500]), (2, [1500, 0, 1500]), (3, [400, 0, 0])]);
        let second = node(&[(1, [500, 0, 0]), (2, [0, 0, 3000])]);
        let shares = |it: TaskSummary| (it.task, it.waiting, it.waiting_for["disk"]);
        let tasks: Vec<_> = slowest([&first, &second]).into_iter().map(shares).collect();
        assert_eq!(tasks, [(2, 1.0, 0.75), (1, 0.4, 0.3)]);
    }
}
