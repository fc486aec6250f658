use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Micros;
use crate::constants::{MAX_SHOWN_PER_PROMISE, RECENT_EVENTS};

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A confirmed commit is never lost, and a durable offset never falls.
    Saved,
    /// The store holds exactly the committed records below the offset that it reports.
    ExactPrefix,
    /// A task reads its own writes, and a reader sees at least the offset that it names.
    Fresh,
    /// Nothing from a superseded owner is applied.
    Fenced,
    /// Once storage is back, all that was committed becomes durable.
    NeverDropped,
    /// Faults cost only time: nothing crashes or sticks, and orphaned files go.
    Recovers,
}

/// A broken promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// What was wrong.
    pub summary: String,
    /// The events that show it, and the faults that came before.
    pub history: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.summary)?;
        self.history.iter().try_for_each(|line| write!(f, "\n    {line}"))
    }
}

/// What the checker has found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// The sum of `checked`.
    pub operations: u64,
    /// What was checked, by kind. A range counts once, however many rows it has.
    pub checked: BTreeMap<&'static str, u64>,
    /// How often the record shows each rare situation.
    pub reached: BTreeMap<&'static str, u64>,
    /// Reads and segments that named offsets which the checker had already forgotten.
    pub too_old_to_check: u64,
    /// How many violations there were.
    pub violations: u64,
    /// The first few of each promise.
    pub shown: Vec<Violation>,
}

impl Verdict {
    pub(crate) fn count(&mut self, kind: &'static str, operations: usize) {
        self.operations += operations as u64;
        *self.checked.entry(kind).or_default() += operations as u64;
    }

    pub(crate) fn reach(&mut self, situation: &'static str) {
        *self.reached.entry(situation).or_default() += 1;
    }

    pub(crate) fn violate(&mut self, promise: Promise, summary: String, history: Vec<String>) {
        self.violations += 1;
        let shown = self.shown.iter().filter(|shown| shown.promise == promise).count();
        if shown < MAX_SHOWN_PER_PROMISE {
            self.shown.push(Violation { promise, summary, history });
        }
    }
}

/// The last few notable events.
#[derive(Default)]
pub(crate) struct RecentEvents(VecDeque<String>);

impl RecentEvents {
    pub fn push(&mut self, at: Micros, line: impl fmt::Display) {
        if self.0.len() == RECENT_EVENTS {
            self.0.pop_front();
        }
        self.0.push_back(format!("{} {line}", Seconds(at)));
    }

    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.0.iter().cloned()
    }
}

pub(crate) struct Seconds(pub Micros);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{:.3}s]", self.0 as f64 / 1e6)
    }
}
