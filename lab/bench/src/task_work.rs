//! How each task has kept up with its input.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::constants::LATE_READ;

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
    }

    /// For how long the oldest payment without an answer has been due at `end`.
    pub fn lag_at(&self, end: Duration) -> Duration {
        end.saturating_sub(self.next_due)
    }

    /// The furthest that it was behind until `end`. A task that is stuck has no read to show for that.
    pub fn worst_lag(&self, end: Duration) -> Duration {
        self.longest_read.max(self.lag_at(end))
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
    }
}
