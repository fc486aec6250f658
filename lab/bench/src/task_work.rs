//! How each task has kept up with its input.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_client::{Wait, Waits};

use crate::constants::{LATE_READ, PAUSE};

/// What one task did in some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TaskWork {
    /// Payments whose reads were answered.
    pub reads: u64,
    /// Those of them that missed the limit.
    pub late_reads: u64,
    /// From when a payment was due until its reads were answered.
    pub longest_read: Duration,
    /// When the first payment without an answer is due, from the start of the load.
    pub next_due: Duration,
    /// When it last got an answer that had paused it.
    pub paused_until: Duration,
    /// The time until late reads were answered, each from when it was due or the read before was answered.
    pub behind: Duration,
    /// The part of that in which it moved to another worker, or was opened again.
    pub opening: Duration,
    /// What the client waited for in the other part. The rest is the worker's own: its tick, its other tasks, its core.
    #[serde(with = "micros")]
    pub waits: Waits,
}

impl TaskWork {
    pub fn record(&mut self, latency: Duration) {
        self.reads += 1;
        self.late_reads += u64::from(latency >= LATE_READ);
        self.longest_read = self.longest_read.max(latency);
    }

    pub fn add(&mut self, other: &Self) {
        self.reads += other.reads;
        self.late_reads += other.late_reads;
        self.longest_read = self.longest_read.max(other.longest_read);
        self.next_due = self.next_due.max(other.next_due);
        self.paused_until = self.paused_until.max(other.paused_until);
        self.behind += other.behind;
        self.opening += other.opening;
        self.waits += other.waits;
    }

    /// For how long the oldest payment without an answer has been due at `end`.
    pub fn lag_at(&self, end: Duration) -> Duration {
        end.saturating_sub(self.next_due)
    }

    /// The furthest that it was behind until `end`. A task that is stuck has no read to show for that.
    pub fn worst_lag(&self, end: Duration) -> Duration {
        self.longest_read.max(self.lag_at(end))
    }

    /// The shares of the time until `end` in which it was behind, by their cause. None if it never was.
    pub fn causes(&self, end: Duration) -> Vec<(&'static str, f64)> {
        // A task that is stuck has not said for what. One that only lags has accounted for its time.
        let (mut waits, stuck) = (self.waits, self.lag_at(end).saturating_sub(self.longest_read));
        waits.add(Wait::Unanswered, stuck);
        let behind = self.behind + stuck;
        let own = [
            ("own_worker", behind.saturating_sub(self.opening + waits.total())),
            ("opening", self.opening),
        ];
        let times = own.into_iter().chain(Wait::ALL.map(|cause| (cause.name(), waits.get(cause))));
        let share = |(cause, time): (_, Duration)| (cause, time.div_duration_f64(behind));
        times.filter(|_| !behind.is_zero()).map(share).collect()
    }
}

/// Follows one task's answers, to tell what it waited for whenever they were late.
pub(crate) struct LagWatch {
    opened: Duration,
    last_answer: Duration,
    waits: Waits,
}

impl LagWatch {
    /// `waits` are the client's, here and below.
    pub fn new(opened: Duration, waits: Waits) -> Self {
        Self { opened, last_answer: Duration::ZERO, waits }
    }

    /// Notes an answer to the reads of payments that were due from `due` on, and gives how long it kept them late.
    pub fn answered(&mut self, due: Duration, now: Duration, waits: Waits) -> TaskWork {
        let before = std::mem::replace(self, Self { last_answer: now, waits, ..*self });
        if now < due + LATE_READ {
            return TaskWork::default();
        }
        let since = due.max(before.last_answer);
        let (behind, opening) = (now - since, self.opened.saturating_sub(since));
        let waits = waits.since(&before.waits).at_most(behind - opening);
        let paused_until = if now < due + PAUSE { Duration::ZERO } else { now };
        TaskWork { behind, opening, waits, paused_until, ..TaskWork::default() }
    }
}

mod micros {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(waits: &Waits, to: S) -> Result<S::Ok, S::Error> {
        waits.micros().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Waits, D::Error> {
        <[u64; Wait::ALL.len()]>::deserialize(from).map(|micros| Waits::from_micros(&micros))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_that_is_stuck_lags_though_all_its_reads_were_quick() {
        let (ms, mut task) = (Duration::from_millis, TaskWork::default());
        [3, 12, 4].into_iter().for_each(|latency| task.record(ms(latency)));
        task.next_due = ms(1002);
        assert_eq!((task.reads, task.late_reads), (3, 1));
        assert_eq!([1000, 9002].map(|end| task.worst_lag(ms(end))), [ms(12), ms(8000)]);
        assert!(task.causes(ms(9002)).contains(&("unanswered", 1.0)));
    }

    #[test]
    fn only_the_waits_of_late_reads_count_and_the_rest_of_their_time_is_the_workers() {
        let (ms, mut task) = (Duration::from_millis, TaskWork::default());
        let waits = |transit_ms: u64, disk_ms: u64| {
            Waits::from_micros(&[transit_ms * 1000, 0, disk_ms * 1000])
        };
        let mut watch = LagWatch::new(ms(0), waits(500, 0));
        task.add(&watch.answered(ms(100), ms(105), waits(504, 0)));
        assert_eq!(task.causes(ms(0)), []);
        task.add(&watch.answered(ms(110), ms(170), waits(504, 50)));
        task.add(&watch.answered(ms(120), ms(210), waits(504, 75)));
        let causes = task.causes(ms(0)).into_iter().filter(|&(_, share)| share > 0.0);
        assert_eq!(Vec::from_iter(causes), [("own_worker", 0.25), ("disk", 0.75)]);
        let moved = LagWatch::new(ms(90), waits(0, 0)).answered(ms(0), ms(100), waits(10, 0));
        assert_eq!(
            moved.causes(ms(0))[..3],
            [("own_worker", 0.0), ("opening", 0.9), ("transit", 0.1)]
        );
    }
}
