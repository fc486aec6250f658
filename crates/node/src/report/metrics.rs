//! The counters and gauges in a node's status. `monitor` has the help text of each.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use tidemark_env::Env;
use tidemark_protocol::wire;
use tidemark_storage::MeteredBucket;
use tidemark_tree::Forest;

use crate::counters::Counters;
use crate::membership::Membership;
use crate::read::ViewQuota;
use crate::registry::Registry;

type Values = Vec<(&'static str, u64)>;

pub(crate) struct Metrics {
    pub env: Env,
    pub member: Arc<Membership>,
    pub forest: Forest,
    pub registry: Arc<Registry>,
    pub meter: Arc<MeteredBucket>,
    pub view_quota: Arc<ViewQuota>,
    pub counters: Arc<Counters>,
    /// Reads the metrics of the program around the node, such as its RPC server's.
    pub added: OnceLock<Box<dyn Fn() -> Values + Send + Sync>>,
}

impl Metrics {
    pub fn read_added(&self) -> Values {
        self.added.get().map(|read| read()).unwrap_or_default()
    }

    pub fn status(&self, added: Values) -> wire::NodeStatus {
        let (counters, replicas) = (&self.counters, self.registry.all());
        let primaries: Vec<_> = replicas.iter().filter_map(|replica| replica.primary()).collect();
        let cold = primaries.iter().filter(|primary| !primary.state().floor.standby_keeps_up());
        let own = [
            ("awaiting_slots", u64::from(!self.member.has_its_share())),
            ("has_headroom", counters.has_headroom.load(Relaxed).into()),
            ("loaded_partitions", replicas.len() as u64),
            ("primary_partitions", primaries.len() as u64),
            ("cold_standby_partitions", cold.count() as u64),
            ("tasks_without_memory", self.registry.unserved_tasks() as u64),
            ("pinned_views", self.view_quota.count() as u64),
            ("applied_segments", counters.applied_segments.get()),
            ("applied_records", counters.applied_records.get()),
            ("fenced_segments", counters.fenced_segments.get()),
            ("rejected_requests.write_stall", counters.rejected_segments.get()),
            ("reads", counters.reads.get()),
            ("rejected_requests.miss_limit", counters.rejected_reads.get()),
            ("reads_behind", counters.reads_behind.get()),
            ("opens", counters.opens.get()),
            ("claims", counters.claims.get()),
            ("corrupt_manifests_dropped", counters.corrupt_manifests_dropped.get()),
            ("flushes", counters.flushes.get()),
            ("failed_deletes", self.meter.failed_deletes()),
            ("idle_partitions_not_prewarmed", counters.idle_partitions_not_prewarmed.get()),
            ("relayed_requests", counters.relayed_requests.get()),
            ("late_probes", counters.late_probes.get()),
            ("overlapped_flushes", counters.pipelined_flushes.get()),
        ];
        let trouble = self.member.trouble();
        let troubles = wire::Trouble::ALL.map(|it| (it.metric(), u64::from(it == trouble)));
        let metrics =
            own.into_iter().chain(troubles).chain(self.forest.metrics()).chain(self.env.metrics());
        let metrics = metrics.chain(added).map(|(name, value)| (name.to_owned(), value)).collect();
        wire::NodeStatus { metrics, ..self.member.status() }
    }
}
