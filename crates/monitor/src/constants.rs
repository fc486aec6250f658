//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::ops::Range;
use std::time::Duration;

use tidemark_access::ConnectionLimits;

// Thresholds of findings

/// A write stall, a full tail or an outage is reported from this length. A move or a slow request
/// can cause a shorter one.
pub(crate) const STALL_MS: u64 = 2000;
/// A cold standby is reported after this long, since a new one needs time to warm up.
pub(crate) const COLD_MS: u64 = 5000;
/// A flush is reported as slow once it has run this long.
pub(crate) const SLOW_FLUSH_MS: u64 = 10_000;
/// A replay is reported as stopped once it has not advanced for this long.
pub(crate) const IDLE_REPLAY_MS: u64 = 10_000;
/// Failing deletes are reported after this long. A transient failure is retried well within it.
pub(crate) const FAILING_DELETES_MS: u64 = 5000;
/// Compaction debt is reported from this many sorted runs. At one more, writes are slowed.
pub(crate) const DEBT_RUNS: u32 = 11;
/// The fraction of failed requests to object storage that is reported.
pub(crate) const FAILURE_SHARE: f64 = 0.05;
/// Above this miss rate, the p99 of reads is that of object storage.
pub(crate) const MISS_SHARE: f64 = 0.01;
/// A store is named for its misses if it has this fraction of those of its job's worst store.
pub(crate) const NAMED_STORE_SHARE: f64 = 0.25;
/// The failure rate of fewer failures than this is noise.
pub(crate) const MIN_FAILURES: u64 = 5;
/// The miss rate of fewer misses than this is noise.
pub(crate) const MIN_MISSES: u64 = 100;
/// With more than this fraction of slow reads, a job's p99 misses its target.
pub(crate) const SLOW_READ_SHARE: f64 = 0.01;
/// Fewer slow reads than this are noise, such as the first of a task.
pub(crate) const MIN_SLOW_READS: u64 = 10;
/// A job is named as a likely cause of slow reads if it takes this many cores of a node, and more than all others.
pub(crate) const NOISY_CORES: f64 = 0.5;
/// A task is listed as slow if it waits for the store for this share of the time.
pub(crate) const SLOW_TASK_SHARE: f64 = 0.25;
/// Only this many of those are listed.
pub(crate) const MAX_SLOWEST_TASKS: usize = 8;
/// Only this many findings are shown, the worst first.
pub(crate) const MAX_FINDINGS: usize = 20;
/// A finding lists this many nodes or jobs, and counts the rest.
pub(crate) const NAMES_SHOWN: usize = 3;

// The HTTP port

/// Enough for scrapers, probes and a few browsers.
pub(crate) const HTTP_LIMITS: ConnectionLimits =
    ConnectionLimits { connections: 64, unauthenticated: 64, buffer_bytes: 16 << 20 };
/// The largest request head.
pub(crate) const MAX_HEADER_BYTES: usize = 16 << 10;
/// Concurrent requests on one connection.
pub(crate) const MAX_HTTP2_STREAMS: u32 = 8;
/// The timeout for an HTTP/1 request's head, and the keepalive interval of HTTP/2.
pub(crate) const HTTP_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The status page shows a node as silent if its report takes longer than this.
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Viewers share one round of reports for this long, so many cost the cluster no more than one.
pub(crate) const STATUS_CACHE_TTL: Duration = Duration::from_millis(500);
/// That is kept for this many jobs, since a viewer can name any.
pub(crate) const MAX_CACHED_STATUSES: usize = 16;
/// The most partitions that the status page draws.
pub(crate) const MAX_PARTITIONS_ON_PAGE: usize = 2048;
/// Limits cardinality: only this many jobs get their own series on a node.
pub(crate) const MAX_LABELLED_JOBS: usize = 50;
/// For the same reason a job's histogram has only these of the node's buckets: 0.5 to 131 ms.
pub(crate) const JOB_BUCKETS: Range<usize> = 5..14;

// Commands

/// How often `drain` asks the node for its progress.
pub(crate) const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Added to a call that reads the bucket. It is longer than a node waits for object storage.
pub(crate) const STORAGE_CALL_TIMEOUT: Duration = Duration::from_secs(65);
/// `stores` reads one manifest at once for each so much of a node's memory, within these bounds. They share their
/// requests to storage, which take half a second in all, and each holds 4 KiB meanwhile.
pub(crate) const MEMORY_PER_PEEK: u64 = 256 << 10;
pub(crate) const CONCURRENT_PEEKS: (u64, u64) = (256, 16_000);

/// How long a command waits for the other seeds once one has answered, to see that all are of one cluster.
pub(crate) const OTHER_SEEDS_PATIENCE: Duration = Duration::from_millis(250);
