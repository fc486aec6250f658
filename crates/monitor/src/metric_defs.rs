//! What each metric means.

use prometheus_client::metrics::MetricType::{self, Counter, Gauge, Unknown};
use tidemark_protocol::wire::{Activity, Health, NodeReport};

use crate::NodeState;

type NodeValue = (&'static str, MetricType, &'static str, fn(&NodeReport, &Activity) -> f64);
type JobValue<T, V> = (&'static str, &'static str, fn(&T) -> V);

fn flag(is_set: bool) -> f64 {
    u8::from(is_set).into()
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1e3
}

#[rustfmt::skip]
pub(crate) const NODE_VALUES: [NodeValue; 14] = [
    ("uptime_seconds", Gauge, "Since the process started.", |node, _| node.uptime_s as f64),
    ("lease_running", Gauge, "1 while the node's lease runs.", |node, _| flag(node.status.as_ref().is_some_and(|it| it.lease_running))),
    ("draining", Gauge, "1 while it hands over what it holds.", |node, _| flag(NodeState::of(node) == NodeState::Draining)),
    ("planner", Gauge, "1 on the node that writes the placement.", |node, _| flag(node.status.as_ref().is_some_and(|it| it.planner))),
    ("members", Gauge, "How many nodes the placement has.", |node, _| node.status.as_ref().map_or(0, |it| it.members.len()) as f64),
    ("placement_version", Gauge, "Of the newest placement seen.", |node, _| node.status.as_ref().map_or(0, |it| it.placement_version) as f64),
    ("placement_lost", Gauge, "1 while the placement in storage is corrupt or missing.", |node, _| flag(node.placement_is_lost)),
    ("corrupt_partitions", Gauge, "Partitions in which a request has lately met a corrupt object.", |node, _| node.corrupt.len() as f64),
    ("memory_budget_bytes", Gauge, "What --memory says.", |node, _| node.memory_bytes as f64),
    ("memory_full", Gauge, "1 while unflushed segments fill their share of memory.", |node, _| flag(node.memory_is_full)),
    ("storage_silence_seconds", Gauge, "For how long object storage has answered no read, or no write.", |node, _| seconds(node.storage_silence_ms)),
    ("storage_gets", Counter, "GETs to object storage.", |_, total| total.gets as f64),
    ("storage_puts", Counter, "PUTs and listings.", |_, total| total.puts as f64),
    ("storage_failures", Counter, "GETs, PUTs and listings that failed or timed out.", |_, total| total.failures as f64),
];

#[rustfmt::skip]
pub(crate) const JOB_GAUGES: [JobValue<Health, f64>; 11] = [
    ("job_partitions", "The job's partitions that this node holds.", |it| it.partitions.into()),
    ("job_stored_bytes", "The size of their files.", |it| it.stored_bytes as f64),
    ("job_lag_offsets", "Offsets that owners have committed and that are not applied.", |it| it.lag as f64),
    ("job_unflushed_offsets", "Offsets that are applied and not durable.", |it| it.applied.saturating_sub(it.durable) as f64),
    ("job_write_stall_seconds", "The longest that a partition's segments have been refused.", |it| seconds(it.write_stall_ms)),
    ("job_flushing_seconds", "The age of the oldest flush that is under way.", |it| seconds(it.flushing_ms)),
    ("job_max_runs", "The runs of the deepest tree.", |it| it.max_runs.into()),
    ("job_warm_standbys", "Partitions whose standby is warm.", |it| it.warm_standbys.into()),
    ("job_cold_standbys", "Partitions whose standby is cold.", |it| it.cold_standbys.into()),
    ("job_full_tails", "Partitions whose task is blocked with full tails.", |it| it.full_tails.into()),
    ("job_blocked_seconds", "The longest that a task's tails have been full.", |it| seconds(it.blocked_ms)),
];

#[rustfmt::skip]
pub(crate) const JOB_COUNTERS: [JobValue<Activity, u64>; 7] = [
    ("job_reads", "Keys and ranges read.", |it| it.reads),
    ("job_records", "Records applied.", |it| it.records),
    ("job_memory_hits", "Rows and blocks that reads found in memory.", |it| it.memory_hits),
    ("job_disk_hits", "Reads of the disk cache.", |it| it.disk_hits),
    ("job_misses", "GETs that a read waited for.", |it| it.misses),
    ("job_storage_gets", "GETs for the job's objects.", |it| it.gets),
    ("job_storage_puts", "PUTs and listings of the job's objects.", |it| it.puts),
];

/// The type and the help of a metric that a node lists in its status.
pub(crate) fn meaning(name: &str) -> (MetricType, &'static str) {
    let counter =
        COUNTERS.iter().find(|(known, _)| *known == name).map(|(_, help)| (Counter, *help));
    let gauge = || GAUGES.iter().find(|(known, _)| *known == name).map(|(_, help)| (Gauge, *help));
    counter.or_else(gauge).unwrap_or((Unknown, "It has no line in meanings.rs."))
}

#[rustfmt::skip]
const COUNTERS: &[(&str, &str)] = &[
    ("applied_records", "Records applied."),
    ("applied_segments", "Segments applied."),
    ("background_gets", "GETs for compactions and for warming up."),
    ("block_cache_hits", "Blocks found in memory."),
    ("block_cache_misses", "Blocks not found in memory."),
    ("claims", "Partitions that this node became the primary of."),
    ("idle_partitions_not_prewarmed", "Times that a dormant partition was not warmed on another node."),
    ("cpu_us", "The process's CPU time."),
    ("corrupt_disk_reads", "Reads of the disk cache that failed their checksum."),
    ("denied_requests", "Requests that their token did not allow."),
    ("disk_hits", "Reads of the disk cache."),
    ("evicted_connections", "Connections closed to make room for another caller's."),
    ("failed_deletes", "Requests to delete objects that ended in an error."),
    ("failed_handshakes", "TLS handshakes that failed."),
    ("failed_compactions", "Compactions that failed."),
    ("fenced_segments", "Segments refused, since a newer owner had opened."),
    ("flushed_bytes", "Written by flushes."),
    ("flushes", "Flushes that are durable."),
    ("hedged_gets", "GETs that were sent again, since the first was slow."),
    ("hot_sets_loaded", "Hot sets read from storage."),
    ("hot_sets_saved", "Hot sets written to storage."),
    ("late_probes", "Times that a primary was slow to tell this standby that it is alive."),
    ("compaction_stages", "How often a long compaction has swapped in a part of its output."),
    ("compacted_bytes", "Written by compactions."),
    ("index_filter_evictions", "Files of held partitions whose filters had no room in memory."),
    ("miss_gets", "GETs that a read waited for."),
    ("opens", "Opens by owners."),
    ("overlapped_flushes", "Flushes that began before the last had ended, as in a replay."),
    ("reads", "Keys and ranges read."),
    ("reads_behind", "Owners' reads that waited for a manifest, since this copy was too old."),
    ("disk_pressure_compactions", "Compactions that were started early, since the disk cache is nearly full."),
    ("rejected_requests", "Requests refused for overload, by reason: request_memory (their token had too many waiting), miss_limit (too many reads waited for object storage) or write_stall (no memory for segments, or compaction debt)."),
    ("row_hits", "Rows and pages found in the row cache."),
    ("row_misses", "Rows and pages not found in the row cache."),
    ("corrupt_manifests_dropped", "Corrupt manifests replaced by a drop."),
    ("rejected_connections", "Connections refused for lack of room."),
    ("unauthenticated_calls", "Calls with no token, or an unknown one."),
];

#[rustfmt::skip]
const GAUGES: &[(&str, &str)] = &[
    ("buffer_bytes", "Memory in the buffers of flushes, compactions, downloads and reads."),
    ("busy_threads", "Threads that are in use for requests."),
    ("cache_bytes", "Memory in the caches of rows and blocks."),
    ("cold_standby_partitions", "Held partitions whose floor does not wait for a standby."),
    ("connection_buffer_bytes", "Memory in the buffers of connections."),
    ("disk_wanted_bytes", "What the files of all copies would take in the disk cache."),
    ("evicted_filter_bytes", "Indexes and filters that have no room in memory."),
    ("primary_partitions", "Partitions that this node holds."),
    ("loaded_partitions", "Partitions of which it has a copy, as primary or standby."),
    ("max_runs", "The runs of the deepest copy."),
    ("compaction_debt_bytes", "The input of the compactions that are waiting or running."),
    ("index_filter_bytes", "Memory in indexes and filters."),
    ("open_connections", "Connections that have been let in."),
    ("overhead_bytes", "What the caches give up for the program and its allocator."),
    ("pinned_views", "Scans that are open."),
    ("read_buffer_bytes", "The part of buffer_bytes that reads hold: large blocks and pages."),
    ("row_cache_bytes", "Memory in the cache of rows."),
    ("rows", "The rows of all copies, replaced ones too."),
    ("rss_bytes", "The process's resident size."),
    ("running_compactions", "Compactions under way."),
    ("runs", "The runs of all copies."),
    ("stored_bytes", "The size of the files of all copies."),
    ("unauthenticated_connections", "Connections that have shown no token yet."),
    ("undeleted_files", "Dead files whose delete has failed, and is being retried."),
    ("unflushed_bytes", "Memory in segments that are not durable."),
    ("standbys_without_disk_cache", "Standby copies that have no room in the disk cache."),
    ("unusable_access_files", "Keyrings and certificates that have changed and cannot be used."),
    ("waiting_request_bytes", "Memory in requests and replies that wait."),
];
