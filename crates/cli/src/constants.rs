//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

use bytesize::ByteSize;

// Flags

/// A smaller size must have a unit. `--cache-size 500` hardly means bytes, but scripts give large ones so.
pub(crate) const MIN_SIZE_WITHOUT_UNIT: ByteSize = ByteSize::mib(1);
/// A shorter lease cannot be renewed in time on any object storage.
pub(crate) const MIN_LEASE: Duration = Duration::from_millis(100);
/// When a node dies, its partitions are stuck for its whole lease, and no command can shorten that.
pub(crate) const MAX_LEASE: Duration = Duration::from_secs(300);

// Starting a node

/// A node that starts during an outage waits this long for object storage before it exits.
pub(crate) const STARTUP_STORAGE_TIMEOUT: Duration = Duration::from_secs(120);
/// Where renewals must be 1.1 s apart, a shorter lease would lapse between them.
pub(crate) const MIN_PACED_LEASE: Duration = Duration::from_secs(2);
/// A node runs without its disk cache if opening that takes longer than this, and waits no longer
/// to empty it.
pub(crate) const DISK_TIMEOUT: Duration = Duration::from_secs(30);
/// For the call to itself with which a node checks its certificate.
pub(crate) const SELF_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A hot set is saved once in this many times `--flush-age`, so that it adds little to the PUTs of
/// flushes and compactions.
pub(crate) const FLUSHES_PER_HOT_SET: u32 = 6;
/// A longer time in a setting is taken as this one, a century, so that no multiple of it overflows.
pub(crate) const MAX_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
/// `--threads` is held to this, or to the number of cores if that is more. Further threads would serve
/// no faster, and the system may refuse them.
pub(crate) const MAX_THREADS_OF_FEW_CORES: usize = 64;
/// A node has at most one thread for its backlog of reads for each this much of its memory. Each keeps a megabyte
/// or two of spare buffers, and allocates faster than the memory is measured.
pub(crate) const MEMORY_PER_BACKLOG_THREAD: u64 = 64 << 20;
/// An unknown key is taken for a typo of a known one from this normalized Damerau-Levenshtein
/// similarity.
pub(crate) const MIN_KEY_SIMILARITY: f64 = 0.6;
/// The same for environment variables: higher, since other programs set some with our prefix.
pub(crate) const MIN_VARIABLE_SIMILARITY: f64 = 0.75;

// Keeping to --memory: see journal/memory-bound.md

/// The program's code, its stacks, the allocator, the margin and the reserve take about 80 MiB even
/// in a small node. With less than this, the rest could not flush a row of the largest size.
pub(crate) const MIN_MEMORY: ByteSize = ByteSize::mib(128);
/// One part in this many, and at least this much, is never granted. It takes what is allocated
/// unasked between two measurements, and the error of the kernel's count.
pub(crate) const MEMORY_MARGIN: (u64, ByteSize) = (32, ByteSize::mib(8));
/// One part in this many, and at least this much, is kept from background work. So a message of the
/// largest size can always come in.
pub(crate) const MEMORY_RESERVE: (u64, ByteSize) = (16, ByteSize::mib(24));
/// Callers' buffers and waiting requests may take one part in this many, as far as it is free.
pub(crate) const REQUEST_MEMORY_PART: u64 = 4;
/// But a small node allows this much: half is for buffers, which may hold two of the largest
/// messages.
pub(crate) const MIN_REQUEST_MEMORY: ByteSize = ByteSize::mib(64);
/// The files that replicas' manifests name may take one part in this many, of the memory beyond this much.
/// With the replicas, that leaves any node 40 MiB: for a read of the largest row, a message of the largest
/// size and requests that wait, all at once. None of those can be refused for good.
pub(crate) const FILE_LIST_MEMORY: (u64, ByteSize) = (4, ByteSize::mib(88));
/// A node keeps one replica for each so much of its memory beyond this much. One takes 15 to 25 KiB.
pub(crate) const REPLICA_MEMORY: (ByteSize, ByteSize) = (ByteSize::kib(40), ByteSize::mib(116));
/// Idle connections to object storage may keep one part in this many.
pub(crate) const IDLE_CONNECTIONS_PART: u64 = 48;
/// The longest time between two measurements. Allocating much brings the next one forward.
pub(crate) const MEASURE_INTERVAL: Duration = Duration::from_millis(50);
/// However near its limit, the process may allocate this much between two measurements.
pub(crate) const MIN_ALLOWANCE_BYTES: u64 = 1 << 20;
/// A thread takes from that allowance in steps of this size, since all threads share it.
pub(crate) const ALLOWANCE_STEP_BYTES: usize = 32 << 10;
/// The estimate of what is resident beside the heap falls by at most this part at a measurement.
pub(crate) const PROGRAM_DECAY_PART: u64 = 256;
/// A thread that allocates waits for a purge only once no more than this part of the reserve is left.
pub(crate) const URGENT_PURGE_PART: u64 = 8;
/// It then looks this often whether the purge has made room.
pub(crate) const PURGE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Fewer free pages are not worth a purge, after which they must be faulted in again.
pub(crate) const MIN_PURGE_BYTES: u64 = 4 << 20;

// A node's log

/// Lines wait for stderr until they take this much, which is a thousand or so. Further ones are lost.
pub(crate) const LOG_QUEUE_BYTES: usize = 256 << 10;
/// How long a thread waits for stderr to take its line. It is far below the shortest useful lease.
pub(crate) const LOG_WRITE_TIMEOUT: Duration = Duration::from_millis(250);

// Operators' commands

/// How long a node has to answer, for a command that cannot go on without it.
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, since `status` goes on without a node that does not answer.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// For each call of `drain`. It gives up once no node has answered for this long.
pub(crate) const DRAIN_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Tasks or partitions that `position` and `upgrade` work on at once, or `verify` asks the log about.
#[cfg(any(feature = "kafka", feature = "lab"))]
pub(crate) const MAX_CONCURRENT_TASKS: usize = 32;
/// Partitions that `verify` checks at once by default, by their size. A node checks 64.
#[cfg(any(feature = "kafka", feature = "lab"))]
pub(crate) const LEAST_CONCURRENT_VERIFIES: u64 = 4;
#[cfg(any(feature = "kafka", feature = "lab"))]
pub(crate) const MOST_CONCURRENT_VERIFIES: u64 = 64;
/// What a key takes in its comparison, against the smallest rows in a file.
#[cfg(any(feature = "kafka", feature = "lab"))]
pub(crate) const VERIFY_MEMORY_PER_STORED_BYTE: u64 = 8;
/// Partitions that `verify` looks for at once. Each takes a GET, and a changelog may be of four kinds of store.
#[cfg(feature = "kafka")]
pub(crate) const MAX_CONCURRENT_DESCRIBES: usize = 256;
/// Partitions that `drop` drops at once.
pub(crate) const MAX_CONCURRENT_DROPS: usize = 32;
/// A snapshot pauses a job for at most `--timeout` divided by this.
#[cfg(feature = "kafka")]
pub const PAUSE_SHARE_OF_TIMEOUT: u32 = 2;
/// If the job has moved all the same, it runs for this long before it is paused again.
#[cfg(feature = "kafka")]
pub const REST_BETWEEN_PAUSES: Duration = Duration::from_secs(2);
/// How often a split prints a line about its copy, which may take days.
#[cfg(feature = "kafka")]
pub const SPLIT_REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// How often the progress bar of a copy moves.
pub(crate) const COPY_PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// Partitions in which `snapshot delete` releases at once. Each costs one manifest write.
pub(crate) const MAX_CONCURRENT_RELEASES: usize = 1024;
/// The partitions whose rows a command writes to their logs at once, or replays. Each has a batch or a tail in memory.
#[cfg(any(feature = "kafka", feature = "lab"))]
pub const CLONED_LOGS_AT_ONCE: usize = 16;
/// A store that is behind, and has stood still for this long, has no owner at work. One may hold its commits for 1 s.
#[cfg(any(feature = "kafka", feature = "lab"))]
pub const OWNER_REPLAYS_WITHIN: Duration = Duration::from_secs(3);
/// The audit log's acts may fill that queue up to this, so that no other lines can push them out.
pub(crate) const ACT_QUEUE_BYTES: usize = 1 << 20;

// `get` and `scan`

/// A store's partitions are read this many at a time. One that no node has loaded takes a few GETs.
pub(crate) const PARTITIONS_READ_AT_ONCE: usize = 128;
/// Before `get` calls a key absent, it looks at this many of the store's, to see whether they are text.
pub(crate) const SAMPLED_KEYS: usize = 64;
