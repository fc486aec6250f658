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
    /// Gets, and prefetches of gets, that a store's filter has answered as absent.
    filtered_gets,
    /// How often a store's filter was loaded, or loaded afresh.
    filter_loads,
    /// Requests that went to a second node.
    hedged_reads,
    /// Requests that went to the standby first, because the primary was suspect or much slower.
    standby_reads,
    /// Answers that the floor had passed by the time they were needed.
    discarded_answers,
    /// Round trips that took 5 ms or more. The next four add up to their time.
    slow_reads,
    /// Outside the node's read: in the network, in either side's socket, or on earlier attempts.
    slow_read_transit_us,
    /// In the node: computing, or waiting for its turn or for a manifest.
    slow_read_node_us,
    /// Waiting for the node's disk cache.
    slow_read_disk_us,
    /// Waiting for object storage.
    slow_read_storage_us,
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
