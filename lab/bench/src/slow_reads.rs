//! Where the time of slow reads went.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::constants::LATE_READ;

/// The report's field for each part of a slow round trip, and the client's counter of it.
const PARTS: [(&str, &str); 4] = [
    ("slow_read_transit_ms", "slow_read_transit_us"),
    ("slow_read_node_ms", "slow_read_node_us"),
    ("slow_read_disk_ms", "slow_read_disk_us"),
    ("slow_read_storage_ms", "slow_read_storage_us"),
];

/// The mean of each part of the round trips that clients found slow, given how far their counters
/// rose. Nothing if there were none.
pub(crate) fn mean_parts(rise: impl Fn(&str) -> u64) -> impl Iterator<Item = (&'static str, f64)> {
    let count = rise("slow_reads");
    let mean = move |(field, counter)| (field, rise(counter) as f64 / 1000.0 / count as f64);
    PARTS.into_iter().filter(move |_| count > 0).map(mean)
}

/// The payments whose reads missed the limit. A client cannot see how long they waited before
/// their task issued the reads, so the benchmark counts that.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LateReads {
    pub count: u64,
    /// In the worker: for the tick, for a core, or behind the task's earlier reads.
    pub before_issue: Duration,
    pub after_issue: Duration,
}

impl LateReads {
    /// Counts a payment if it was late.
    pub fn record(&mut self, before_issue: Duration, after_issue: Duration) {
        if before_issue + after_issue >= LATE_READ {
            self.add(&Self { count: 1, before_issue, after_issue });
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.before_issue += other.before_issue;
        self.after_issue += other.after_issue;
    }
}

#[cfg(test)]
mod tests {
    use tidemark_client::{Client, Config};

    use super::*;
    use crate::timeline::Metrics;

    #[tokio::test]
    async fn every_part_that_the_client_counts_is_reported() {
        let names = Client::new(Config::new(["127.0.0.1:1"])).metrics().into_iter().map(|it| it.0);
        let names: Vec<_> = names.filter(|name| name.starts_with("slow_read")).collect();
        assert_eq!(names, [&["slow_reads"][..], &PARTS.map(|(_, counter)| counter)].concat());
    }

    #[test]
    fn parts_are_means_in_milliseconds_and_are_left_out_if_no_read_was_slow() {
        let rises: Metrics =
            [("slow_reads", 4), ("slow_read_disk_us", 30_000)].into_iter().collect();
        let means: Vec<_> = mean_parts(|name| rises.get(name)).map(|(_, ms)| ms).collect();
        assert_eq!(means, [0.0, 0.0, 7.5, 0.0]);
        assert_eq!(mean_parts(|_| 0).count(), 0);
    }

    #[test]
    fn a_read_is_late_by_its_whole_time() {
        let (ms, mut late) = (Duration::from_millis, LateReads::default());
        for (before, after) in [(4, 5), (8, 3), (1, 20)] {
            late.record(ms(before), ms(after));
        }
        assert_eq!((late.count, late.before_issue, late.after_issue), (2, ms(9), ms(23)));
    }
}
