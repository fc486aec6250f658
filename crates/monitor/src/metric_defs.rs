//! Each metric's name, type and help text.

use prometheus_client::metrics::MetricType::{self, Counter, Gauge, Unknown};
use tidemark_protocol::wire::{Activity, Health, NodeReport, ReadTimes};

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
    ("uptime_seconds", Gauge, "Time since the process started.", |node, _| node.uptime_s as f64),
    ("lease_running", Gauge, "1 while the node's lease is valid.", |node, _| flag(node.status.as_ref().is_some_and(|it| it.lease_running))),
    ("draining", Gauge, "1 while the node hands over its partitions.", |node, _| flag(NodeState::of(node) == NodeState::Draining)),
    ("planner", Gauge, "1 on the node that writes the placement.", |node, _| flag(node.status.as_ref().is_some_and(|it| it.planner))),
    ("members", Gauge, "How many nodes the placement has.", |node, _| node.status.as_ref().map_or(0, |it| it.members.len()) as f64),
    ("placement_version", Gauge, "The version of the newest placement seen.", |node, _| node.status.as_ref().map_or(0, |it| it.placement_version) as f64),
    ("placement_lost", Gauge, "1 while the placement in storage is corrupt or missing.", |node, _| flag(node.placement_is_lost)),
    ("corrupt_partitions", Gauge, "Partitions in which a recent request hit a corrupt object.", |node, _| node.corrupt.len() as f64),
    ("memory_budget_bytes", Gauge, "The value of --memory.", |node, _| node.memory_bytes as f64),
    ("memory_full", Gauge, "1 while unflushed segments fill their share of memory.", |node, _| flag(node.memory_is_full)),
    ("storage_silence_seconds", Gauge, "For how long object storage has answered no read, or no write.", |node, _| seconds(node.storage_silence_ms)),
    ("storage_gets", Counter, "GETs to object storage.", |_, total| total.gets as f64),
    ("storage_puts", Counter, "PUTs and LISTs to object storage.", |_, total| total.puts as f64),
    ("storage_failures", Counter, "GETs, PUTs and LISTs that failed or timed out.", |_, total| total.failures as f64),
];

#[rustfmt::skip]
pub(crate) const JOB_GAUGES: [JobValue<Health, f64>; 11] = [
    ("job_partitions", "The job's partitions whose primary is this node.", |it| it.partitions.into()),
    ("job_stored_bytes", "The size of those partitions' SSTs.", |it| it.stored_bytes as f64),
    ("job_lag_offsets", "Offsets that owners have committed and that are not applied.", |it| it.lag as f64),
    ("job_unflushed_offsets", "Offsets that are applied and not durable.", |it| it.unflushed as f64),
    ("job_write_stall_seconds", "The longest current write stall, in which a partition's segments are refused.", |it| seconds(it.write_stall_ms)),
    ("job_flushing_seconds", "The age of the oldest flush that is under way.", |it| seconds(it.flushing_ms)),
    ("job_max_runs", "The most sorted runs of any partition.", |it| it.max_runs.into()),
    ("job_warm_standbys", "Partitions whose standby is warm.", |it| it.warm_standbys.into()),
    ("job_cold_standbys", "Partitions whose standby is cold.", |it| it.cold_standbys.into()),
    ("job_full_tails", "Partitions whose task is blocked with full tails.", |it| it.full_tails.into()),
    ("job_blocked_seconds", "The longest that a task's tails have been full.", |it| seconds(it.blocked_ms)),
];

#[rustfmt::skip]
pub(crate) const JOB_COUNTERS: [JobValue<Activity, u64>; 12] = [
    ("job_reads", "Keys and ranges read.", |it| it.reads),
    ("job_read_bytes", "The size of the reads' results.", |it| it.read_bytes),
    ("job_slow_reads", "Read requests that took over 10 ms in the node.", |it| it.slow_reads),
    ("job_worker_reads", "Owners' round trips to any node, as their workers have reported them to this one.", |it| it.worker_reads.as_ref().map_or(0, ReadTimes::count)),
    ("job_slow_worker_reads", "The part of job_worker_reads that took over 10 ms.", |it| it.worker_reads.as_ref().map_or(0, |times| times.slow)),
    ("job_cpu_us", "CPU time for the job's connections, flushes and compactions.", |it| it.cpu_us),
    ("job_records", "Records applied.", |it| it.records),
    ("job_memory_hits", "Rows and blocks that reads found in memory.", |it| it.memory_hits),
    ("job_disk_hits", "Reads of the disk cache.", |it| it.disk_hits),
    ("job_misses", "GETs that a read waited for.", |it| it.misses),
    ("job_storage_gets", "GETs for the job's objects.", |it| it.gets),
    ("job_storage_puts", "PUTs and LISTs of the job's objects.", |it| it.puts),
];

/// The type and the help of a metric that a node lists in its status.
pub(crate) fn definition(name: &str) -> (MetricType, &'static str) {
    let counter =
        COUNTERS.iter().find(|(known, _)| *known == name).map(|(_, help)| (Counter, *help));
    let gauge = || GAUGES.iter().find(|(known, _)| *known == name).map(|(_, help)| (Gauge, *help));
    counter.or_else(gauge).unwrap_or((Unknown, "It has no line in metric_defs.rs."))
}

#[rustfmt::skip]
const COUNTERS: &[(&str, &str)] = &[
    ("applied_records", "Records applied."),
    ("applied_segments", "Segments applied."),
    ("background_gets", "GETs for compactions and for warming up."),
    ("block_cache_hits", "Blocks found in the block cache."),
    ("block_cache_misses", "Blocks not found in the block cache."),
    ("claims", "Partitions that this node became the primary of."),
    ("idle_partitions_not_prewarmed", "Times that an idle partition was not warmed on its standby or move target."),
    ("cpu_us", "The process's CPU time."),
    ("corrupt_disk_reads", "Reads of the disk cache that failed their checksum."),
    ("denied_requests", "Requests that their token did not allow."),
    ("disk_hits", "Reads of the disk cache."),
    ("evicted_connections", "Connections closed at a limit, in favour of another principal's."),
    ("failed_deletes", "Requests to delete objects that ended in an error."),
    ("failed_handshakes", "TLS handshakes that failed."),
    ("failed_compactions", "Compactions that failed."),
    ("fenced_segments", "Segments refused, since a newer owner had opened."),
    ("filled_bytes", "Bytes downloaded to fill the disk cache, without those that keep warm standbys up to date."),
    ("flushed_bytes", "Bytes written by flushes."),
    ("flushes", "Flushes that are durable."),
    ("hedged_gets", "GETs that were sent again, since the first was slow."),
    ("hot_sets_loaded", "Images of hot sets read from storage."),
    ("hot_sets_saved", "Images of hot sets written to storage."),
    ("saved_image_bytes", "Bytes written as images of hot sets."),
    ("late_probes", "Times that a primary's heartbeat reached this standby late."),
    ("compaction_stages", "Times that a long compaction committed a part of its output."),
    ("compacted_bytes", "Bytes written by compactions."),
    ("index_filter_evictions", "SSTs of primary partitions whose filters were cut or evicted for want of memory."),
    ("miss_gets", "GETs that a read waited for."),
    ("opens", "Partitions opened by their owners."),
    ("spilled_bytes", "Bytes written to the disk cache because memory had no room for unflushed segments."),
    ("overlapped_flushes", "Pipelined flushes, which began before the last had ended, as in a replay."),
    ("prefills", "Times that a row cache was filled from whole files, since reads kept missing it."),
    ("read_bytes", "The size of the reads' results."),
    ("reads", "Keys and ranges read."),
    ("reads_behind", "Owners' reads that waited for a manifest, since this replica was behind."),
    ("disk_pressure_compactions", "Compactions that were started early, since the disk cache is nearly full."),
    ("rejected_requests", "Requests refused for overload, by reason: request_memory (their token had too many waiting), miss_limit (too many reads waited for object storage) or write_stall (no memory for segments, or compaction debt)."),
    ("row_hits", "Rows and pages found in the row cache."),
    ("relayed_requests", "Requests that came through a standby, since their owner cannot reach this node."),
    ("row_misses", "Rows and pages not found in the row cache."),
    ("corrupt_manifests_dropped", "Corrupt manifests replaced by a drop."),
    ("rejected_connections", "Connections refused at the connection limit."),
    ("shed_callers", "Times that all connections of a token were closed, since the node was out of memory."),
    ("unauthenticated_calls", "Calls with no token, or an unknown one."),
];

#[rustfmt::skip]
const GAUGES: &[(&str, &str)] = &[
    ("buffer_bytes", "Memory in the buffers of flushes, compactions, downloads and reads."),
    ("busy_threads", "Serving threads that have a connection."),
    ("cache_bytes", "Memory in the row cache and the block cache."),
    ("cold_standby_partitions", "Primary partitions whose floor does not wait for a standby."),
    ("connection_buffer_bytes", "Memory in the buffers of connections."),
    ("disk_wanted_bytes", "What the SSTs of all replicas would take in the disk cache."),
    ("evicted_filter_bytes", "The size of indexes and filters that do not fit in memory."),
    ("primary_partitions", "Partitions whose primary is this node."),
    ("awaiting_slots", "1 until the node has joined, and while slots are moving to it."),
    ("has_headroom", "1 while the node could do much more, so that no task moves off it for the sake of balance."),
    ("loaded_partitions", "Partitions with a replica on this node, as primary or standby."),
    ("max_runs", "The most sorted runs of any replica."),
    ("compaction_debt_bytes", "The input of the compactions that are waiting or running."),
    ("compaction_pace_bytes_per_s", "The rate at which compactions may write now."),
    ("file_list_bytes", "Memory that is counted for the files of all replicas. One job's writes stop at 3/16 of the --memory beyond 56 MiB."),
    ("fill_bytes_per_s", "The mean rate of the disk cache's current fill."),
    ("fill_done_bytes", "What the disk cache's current fill has downloaded."),
    ("fill_left_bytes", "What the node has yet to download to fill its disk cache."),
    ("index_filter_bytes", "Memory in indexes and filters."),
    ("young_run_bytes", "Memory in runs that the next flushes are going to merge into."),
    ("open_connections", "Authenticated connections."),
    ("heap_bytes", "The allocator's pages that are in use, with their gaps."),
    ("free_heap_bytes", "Free pages that the allocator keeps until memory is short."),
    ("program_bytes", "What is resident beside the heap: code, stacks and the allocator's tables."),
    ("peak_rss_bytes", "The most that the process has had resident, as the kernel counts it."),
    ("pinned_views", "Views that open scans have pinned."),
    ("read_buffer_bytes", "The part of buffer_bytes that reads hold: large blocks and pages."),
    ("row_cache_bytes", "Memory in the row cache."),
    ("rows", "Rows in all replicas, overwritten ones included."),
    ("rss_bytes", "The process's resident size."),
    ("running_compactions", "Compactions under way."),
    ("runs", "Sorted runs in all replicas."),
    ("served_bytes", "The size of the SSTs of the replicas that serve reads, or are about to."),
    ("stored_bytes", "The size of the SSTs of all replicas."),
    ("tasks_without_memory", "Tasks that wait because the node has no memory for their partitions, or for more files. Up to 64 of each job."),
    ("trouble", "1 while the node's tasks go to other nodes for this reason."),
    ("tree_budget_bytes", "What --memory leaves for unflushed segments, indexes, filters, buffers and caches."),
    ("unauthenticated_connections", "Connections that have not sent a valid token yet."),
    ("undeleted_files", "Obsolete files whose delete has failed, and is being retried."),
    ("unflushed_bytes", "Memory in segments that are not durable."),
    ("standbys_without_disk_cache", "Standby replicas that do not fit in the disk cache."),
    ("unusable_access_files", "Keyrings, tokens and certificates whose last reload failed."),
    ("waiting_request_bytes", "Memory in requests and replies that wait."),
];
