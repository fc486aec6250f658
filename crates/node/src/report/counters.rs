//! What a node counts, and the status that lists it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidemark_protocol::wire;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    /// Returns the count before.
    pub fn add(&self, amount: usize) -> u64 {
        self.0.fetch_add(amount as u64, Relaxed)
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Returns the count, and starts it over.
    pub fn take(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub applied_segments: Counter,
    pub applied_records: Counter,
    pub fenced_segments: Counter,
    pub busy_segments: Counter,
    pub reads: Counter,
    pub busy_reads: Counter,
    pub reads_behind: Counter,
    pub opens: Counter,
    pub claims: Counter,
    pub corrupt_manifests_dropped: Counter,
    pub flushes: Counter,
    pub left_behind: Counter,
    pub late_probes: Counter,
    pub overlapped_flushes: Counter,
}

impl Context {
    /// Those that the program around the node has added.
    pub fn added_metrics(&self) -> Vec<(&'static str, u64)> {
        self.more_metrics.get().map(|more| more()).unwrap_or_default()
    }

    pub fn status(&self, added_metrics: Vec<(&'static str, u64)>) -> wire::NodeStatus {
        let (counters, partitions) = (&self.counters, self.partitions.all());
        let holdings: Vec<_> =
            partitions.iter().filter_map(|partition| partition.holding()).collect();
        let cold = holdings.iter().filter(|holding| !holding.state().floor.standby_keeps_up());
        let own = [
            ("loaded_partitions", partitions.len() as u64),
            ("primary_partitions", holdings.len() as u64),
            ("cold_standby_partitions", cold.count() as u64),
            ("pinned_views", self.pinned.count() as u64),
            ("applied_segments", counters.applied_segments.get()),
            ("applied_records", counters.applied_records.get()),
            ("fenced_segments", counters.fenced_segments.get()),
            ("busy_segments", counters.busy_segments.get()),
            ("reads", counters.reads.get()),
            ("busy_reads", counters.busy_reads.get()),
            ("reads_behind", counters.reads_behind.get()),
            ("opens", counters.opens.get()),
            ("claims", counters.claims.get()),
            ("corrupt_manifests_dropped", counters.corrupt_manifests_dropped.get()),
            ("flushes", counters.flushes.get()),
            ("failed_deletes", self.meter.failed_deletes()),
            ("idle_partitions_not_prewarmed", counters.left_behind.get()),
            ("late_probes", counters.late_probes.get()),
            ("overlapped_flushes", counters.overlapped_flushes.get()),
        ];
        let metrics = own.into_iter().chain(self.forest.metrics()).chain(self.env.metrics());
        let metrics =
            metrics.chain(added_metrics).map(|(name, value)| (name.to_owned(), value)).collect();
        wire::NodeStatus { metrics, ..self.member.status() }
    }
}
