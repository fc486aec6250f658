//! What a task has waited for, and how a worker reports that.

use std::cmp::Reverse;
use std::ops::AddAssign;
use std::time::Duration;

use crate::wire::ReportReads;
use crate::{Invalid, NodeTimes};

/// What a task can wait for in a call to the store. The order is that of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// A read, outside the node: in the network, in either side's socket, or on earlier attempts.
    Transit,
    /// A read in the node: computing, or waiting for its turn or for a manifest.
    Node,
    /// A read that waits for the node's disk cache.
    Disk,
    /// A read that waits for object storage.
    Storage,
    /// A read that failed, was dropped, or is still under way, so that no node has said where its time went.
    Unanswered,
    /// The log's answer to a commit.
    Commit,
    /// Room in the tails, which a flush makes.
    FullTail,
}

impl Wait {
    /// In the protocol's order.
    pub const ALL: [Self; 7] = [
        Self::Transit,
        Self::Node,
        Self::Disk,
        Self::Storage,
        Self::Unanswered,
        Self::Commit,
        Self::FullTail,
    ];

    /// As metrics and JSON name it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Transit => "transit",
            Self::Node => "node",
            Self::Disk => "disk",
            Self::Storage => "storage",
            Self::Unanswered => "unanswered",
            Self::Commit => "commit",
            Self::FullTail => "full_tail",
        }
    }
}

/// Time that was spent waiting, by its cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits([u64; Wait::ALL.len()]);

impl Waits {
    /// From microseconds, in the order of [`Wait::ALL`]. Missing ones are 0, and further ones are ignored.
    pub fn from_micros(micros: &[u64]) -> Self {
        Self(std::array::from_fn(|cause| micros.get(cause).copied().unwrap_or(0)))
    }

    /// Splits a round trip that `took` so long, by what the node has said of it.
    pub fn of_read(took: Duration, times: NodeTimes) -> Self {
        let [node, disk, storage] = [times.node_us, times.disk_us, times.storage_us].map(u64::from);
        let transit = (took.as_micros() as u64).saturating_sub(node);
        Self::from_micros(&[transit, node.saturating_sub(disk + storage), disk, storage])
    }

    /// In microseconds, in the order of [`Wait::ALL`].
    pub fn micros(&self) -> [u64; Wait::ALL.len()] {
        self.0
    }

    /// The time for one cause.
    pub fn get(&self, cause: Wait) -> Duration {
        Duration::from_micros(self.0[cause as usize])
    }

    /// The time for all causes.
    pub fn total(&self) -> Duration {
        Duration::from_micros(self.0.into_iter().fold(0, u64::saturating_add))
    }

    /// Counts `time` for `cause`.
    pub fn add(&mut self, cause: Wait, time: Duration) {
        self.0[cause as usize] = self.0[cause as usize].saturating_add(time.as_micros() as u64);
    }

    /// What has been added since it was `earlier`.
    pub fn since(&self, earlier: &Self) -> Self {
        Self(std::array::from_fn(|cause| self.0[cause].saturating_sub(earlier.0[cause])))
    }

    /// The same proportions, in a total of at most `limit`.
    pub fn at_most(self, limit: Duration) -> Self {
        let total = self.total();
        if total <= limit {
            return self;
        }
        let part = |micros| (u128::from(micros) * limit.as_micros() / total.as_micros()) as u64;
        Self(self.0.map(part))
    }
}

impl AddAssign for Waits {
    fn add_assign(&mut self, other: Self) {
        self.0 = std::array::from_fn(|cause| self.0[cause].saturating_add(other.0[cause]));
    }
}

impl ReportReads {
    /// A report names at most this many tasks.
    const MAX_SLOWEST_TASKS: usize = 8;
    /// It names none that has waited for less. A task that keeps up at a tick of 4 ms waits about as long.
    const LEAST_NAMED_WAIT: Duration = Duration::from_millis(100);

    /// Names the slowest of these `tasks`.
    pub fn with_waits(self, mut tasks: Vec<(u32, Waits)>) -> Self {
        Self::keep_slowest(&mut tasks);
        let (slowest_tasks, rows): (_, Vec<_>) = tasks.into_iter().unzip();
        Self { slowest_tasks, waits_us: rows.iter().flat_map(Waits::micros).collect(), ..self }
    }

    /// Leaves only the `tasks` that one report would name, the slowest first.
    pub fn keep_slowest(tasks: &mut Vec<(u32, Waits)>) {
        tasks.retain(|(_, waits)| waits.total() >= Self::LEAST_NAMED_WAIT);
        tasks.sort_by_key(|(_, waits)| Reverse(waits.total()));
        tasks.truncate(Self::MAX_SLOWEST_TASKS);
    }

    /// The tasks that it names. A client of an earlier release names none.
    pub fn waits(&self) -> Result<Vec<(u32, Waits)>, Invalid> {
        let (tasks, most) = (self.slowest_tasks.len(), Self::MAX_SLOWEST_TASKS);
        if tasks > most || !self.waits_us.len().is_multiple_of(tasks) {
            return Err(Invalid::new(format!(
                "a report names at most {most} tasks, and has a row of waits for each"
            )));
        }
        let rows = self.waits_us.chunks((self.waits_us.len() / tasks.max(1)).max(1));
        Ok(self.slowest_tasks.iter().copied().zip(rows.map(Waits::from_micros)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn for_disk(ms: u64) -> Waits {
        Waits::from_micros(&[0, 0, 1000 * ms])
    }

    #[test]
    fn a_report_names_only_the_slowest() {
        let sent = |tasks: u32| {
            let tasks = (0..tasks).map(|task| (task, for_disk(task.into()))).collect();
            ReportReads::default().with_waits(tasks).waits().unwrap()
        };
        assert_eq!(sent(102), [(101, for_disk(101)), (100, for_disk(100))]);
        let named = Vec::from_iter(sent(100_000).into_iter().map(|(task, _)| task));
        assert_eq!(named, Vec::from_iter((99_992..100_000).rev()));
    }

    #[test]
    fn rows_of_any_one_length_are_taken_and_others_are_refused() {
        let waits = |tasks: usize, values: usize| {
            let (slowest_tasks, waits_us) = (vec![3; tasks], vec![u64::MAX; values]);
            ReportReads { slowest_tasks, waits_us, ..ReportReads::default() }.waits()
        };
        assert_eq!(waits(0, 0).unwrap(), []);
        assert_eq!(waits(2, 18).unwrap()[1].1.total(), Duration::from_micros(u64::MAX));
        assert!(waits(0, 7).is_err() && waits(2, 15).is_err() && waits(9, 63).is_err());
    }

    #[test]
    fn a_limit_keeps_the_proportions() {
        let times = NodeTimes { node_us: 6000, disk_us: 4000, storage_us: 0 };
        let read = Waits::of_read(Duration::from_millis(8), times);
        assert_eq!(read.at_most(Duration::from_millis(9)).micros()[..4], [2000, 2000, 4000, 0]);
        assert_eq!(read.at_most(Duration::from_millis(2)).micros()[..4], [500, 500, 1000, 0]);
    }
}
