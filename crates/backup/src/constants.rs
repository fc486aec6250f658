//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Taking a snapshot

/// Tasks or partitions with a small request under way. Most of its time is spent waiting for object storage.
pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 2048;
/// Kafka answers one connection's lookups in order, so with many more they would time out in its queue.
pub(crate) const MAX_TASKS_ASKING_THE_LOG: usize = 32;
/// An owner that has written lately calls its primary well within this time. Any other task is at rest.
pub(crate) const OWNER_CALLS_WITHIN_MS: u32 = 600;
/// How long an owner that was told has to take its snapshot, before it is asked anew.
pub(crate) const OWNER_ANSWERS_WITHIN_MS: u32 = 8_000;
/// After this long it is worth asking the log whether the task is at rest. An answer takes a flush.
pub(crate) const OWNER_USUALLY_ANSWERS_WITHIN: Duration = Duration::from_millis(2500);
/// What a failed command has taken is released after this long.
pub(crate) const UNFINISHED_LIFETIME: Duration = Duration::from_secs(3600);
/// Records in flight go to their node in segments of this size.
pub(crate) const IN_FLIGHT_COMMIT_BYTES: u64 = 4 << 20;

// Copying

/// The files that are in memory at once. Each counts for a multiple of the second number.
pub(crate) const FILES_IN_FLIGHT_BYTES: (u64, u64) = (1 << 30, 2 << 20);
/// The same for the partitions that are being copied. A node gives up a copy that waits for too long.
pub(crate) const PARTITIONS_IN_FLIGHT_BYTES: (u64, u64) = (2 << 30, 4 << 20);
/// The same for the pieces that nodes have been asked for. All must arrive within the client's timeout.
pub(crate) const PIECES_IN_FLIGHT_BYTES: (u64, u64) = (256 << 20, 512 << 10);
/// No partition counts for more, so that the copy is spread over several nodes.
pub(crate) const MAX_PARTITION_WEIGHT_BYTES: u64 = 256 << 20;
/// The files of one partition that are in memory, or wait for room there.
pub(crate) const MAX_FILES_PER_PARTITION: usize = 8;
/// A link to the backup's bucket carries at once what it has moved in this time, and this many bytes more.
pub(crate) const LINK_WINDOW_TIME: Duration = Duration::from_secs(1);
pub(crate) const LINK_WINDOW_BASE_BYTES: u64 = 8 << 20;
/// That time is at least this many times what a file takes at best. So the window grows while each
/// connection is slow by itself, as to another region.
pub(crate) const LINK_WINDOW_BEST_TIMES: f64 = 2.0;
/// How often a partition's files are sent. They are all needed again whenever its primary changes.
pub(crate) const MAX_COPY_ROUNDS: usize = 8;
/// How often an image or a catalog is written, while other commands keep changing it.
pub(crate) const MAX_UPDATE_ROUNDS: usize = 8;
/// Some providers delete one object at a time, and all must be gone within one request's timeout.
pub(crate) const DELETES_PER_REQUEST: usize = 100;
/// A restore that stops between its copy and its switch can be taken up for this long.
pub(crate) const RESTORE_COPY_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// How long a read of a snapshot's rows may wait for a node that is taking the partition over.
pub(crate) const ROWS_WAIT: Duration = Duration::from_secs(10);
