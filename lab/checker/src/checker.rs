use std::collections::BTreeMap;

use crate::constants::{FORGET_EVERY_US, RETENTION_US};
use crate::task::Task;
use crate::verdict::{RecentEvents, Seconds};
use crate::{Entry, Event, Micros, Verdict};

/// Checks one job's history incrementally.
pub struct Checker {
    retentions_ms: Vec<Vec<u64>>,
    tasks: BTreeMap<u32, Task>,
    remarks: RecentEvents,
    forgot_at: Micros,
    verdict: Verdict,
}

impl Checker {
    /// For tasks with one store for each retention given. 0 keeps rows for ever.
    pub fn new(retentions_ms: &[u64]) -> Self {
        Self {
            retentions_ms: retentions_ms.iter().map(|&ms| vec![ms]).collect(),
            tasks: BTreeMap::new(),
            remarks: RecentEvents::default(),
            forgot_at: 0,
            verdict: Verdict::default(),
        }
    }

    /// Makes `store` a family, with a retention for each member. Key `k` belongs to member `k % members`.
    #[must_use]
    pub fn with_family(mut self, store: usize, retentions_ms: &[u64]) -> Self {
        self.retentions_ms[store] = retentions_ms.into();
        self
    }

    /// Takes the next entry of the history.
    ///
    /// # Panics
    /// If the history itself is malformed, which no behaviour of the store can cause.
    pub fn observe(&mut self, Entry { at, event }: Entry) {
        match event {
            Event::Owner { task, owner, op } => {
                self.on_task(task, |task, verdict| task.op(at, owner, op, verdict));
            }
            Event::Log { task, store, records, end } => {
                self.on_task(task, |task, verdict| task.extend(at, store, &records, end, verdict));
            }
            Event::Partition { task, store, sent, node_call } => {
                self.on_task(task, |task, verdict| {
                    task.observe_call(at, store, sent, node_call, verdict)
                });
            }
            Event::ProcessEnded(process) => {
                self.on_every_task(|task, verdict| task.end_process(at, process, verdict));
            }
            Event::Note(note) => self.remarks.push(at, note),
            Event::Broken(promise, what) => {
                let summary = format!("{} {what}", Seconds(at));
                self.verdict.violate(promise, summary, self.remarks.lines().collect());
            }
        }
        if at >= self.forgot_at + FORGET_EVERY_US {
            self.forgot_at = at;
            self.on_every_task(|task, verdict| {
                task.forget_before(at.saturating_sub(RETENTION_US), verdict)
            });
        }
    }

    /// What has been found so far.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// Ends a history that contains the whole log.
    pub fn finish(mut self) -> Verdict {
        self.on_every_task(Task::finish);
        self.verdict
    }

    fn on_every_task(&mut self, check: impl Fn(&mut Task, &mut Verdict)) {
        for index in self.tasks.keys().copied().collect::<Vec<_>>() {
            self.on_task(index, &check);
        }
    }

    /// Runs a check, and adds the task's recent events to any violation.
    fn on_task(&mut self, index: u32, check: impl FnOnce(&mut Task, &mut Verdict)) {
        let task = self.tasks.entry(index).or_insert_with(|| Task::new(&self.retentions_ms));
        let known = self.verdict.shown.len();
        check(task, &mut self.verdict);
        for violation in &mut self.verdict.shown[known..] {
            violation.summary.insert_str(0, &format!("task {index}: "));
            violation.history.extend(task.recent.lines().chain(self.remarks.lines()));
        }
    }
}
