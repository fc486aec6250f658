//! The phases before and after the load, in which each task has some work to finish.

use std::time::Duration;

use tokio::time::Instant;

use crate::task_work::TaskWork;

#[derive(Clone, Debug)]
pub(crate) struct Phase {
    pub name: &'static str,
    pub began: Instant,
    /// How long each task took, the first to finish first.
    pub finished: Vec<Duration>,
    /// The last to finish so far, with what it waited for if that is known.
    pub last: Option<(u32, TaskWork)>,
}

impl Phase {
    pub fn begin(name: &'static str) -> Self {
        Self { name, began: Instant::now(), finished: Vec::new(), last: None }
    }

    /// Notes that so many `tasks` have finished by now.
    pub fn reach(&mut self, tasks: usize, last: Option<(u32, TaskWork)>) {
        self.finished.resize(tasks, self.began.elapsed());
        self.last = last;
    }
}
