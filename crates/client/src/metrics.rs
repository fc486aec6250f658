//! What a client counts.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub(crate) struct Metric(AtomicU64);

impl Metric {
    pub(crate) fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub(crate) fn subtract(&self, amount: u64) {
        self.0.fetch_sub(amount, Relaxed);
    }

    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

macro_rules! metrics {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Counters and gauges over all tasks of a client.
        #[derive(Default)]
        pub(crate) struct Metrics {
            $($(#[$doc])* pub(crate) $name: Metric,)*
        }

        impl Metrics {
            pub(crate) fn list(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($name), self.$name.get()),)*]
            }
        }
    };
}

metrics! {
    /// Queries from owners.
    reads,
    /// Those of them that needed a node's answer, prefetched or not.
    node_reads,
    /// Requests that went to a second node.
    hedged_reads,
    /// Requests that went to the standby first, because the primary was suspect.
    standby_reads,
    /// Answers that the floor had passed by the time they were needed.
    discarded_answers,
    /// What the tails hold now.
    tail_bytes,
    /// Time that tasks have waited for room in their tails.
    blocked_ms,
    /// Records read back from the log at open.
    replayed_records,
    /// Segments that had left before, in whole or in part.
    resent_segments,
    /// Segments that a node refused because a newer owner has the partition.
    fenced_segments,
}
