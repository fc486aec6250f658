//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Reads

/// A read counts as a miss after this long, when object storage would have answered.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_millis(250);
/// The queue depth: three quarters of the 256 requests that Linux usually queues for a disk. More would starve
/// its writes, and io_uring would start a kernel thread for each read that does not fit. See `journal/hot-task.md`.
pub(crate) const MAX_CONCURRENT_READS: usize = 192;
/// With this many reads in flight, a read that is slow has probably queued behind others.
pub(crate) const BUSY_READS: usize = MAX_CONCURRENT_READS / 2;
/// The length of the queue of the thread pool, and of each ring. Each read there has a permit.
pub(crate) const MAX_QUEUED_READS: usize = MAX_CONCURRENT_READS;
/// With this many reads in flight or more, the disk gets none that may prove needless.
pub(crate) const MAX_READS_WITH_ROOM: usize = MAX_CONCURRENT_READS / 4;
/// The buffers of reads up to this size are bounded well enough by the queue depth.
pub(crate) const SHORT_READ_BYTES: u64 = 32 << 10;
/// Longer ones wait while the disk has this much in reads whose callers have given up.
pub(crate) const MAX_OVERDUE_READ_BYTES: u64 = 2 << 20;
/// Threads for blocking reads: long ones, and all without io_uring.
pub(crate) const POOL_THREADS: usize = 32;
/// Longer reads go to the thread pool, since submitting them would stall a serving thread.
#[cfg(target_os = "linux")]
pub(crate) const MAX_RING_BYTES: u64 = 1 << 20;
/// The size of each thread's io_uring. One thread may have all reads.
#[cfg(target_os = "linux")]
pub(crate) const RING_ENTRIES: usize = MAX_CONCURRENT_READS.next_power_of_two();
/// Delay before submitting again what the kernel did not accept.
#[cfg(target_os = "linux")]
pub(crate) const RESUBMIT_AFTER: Duration = Duration::from_millis(1);

// Writes

/// A disk that writes nothing for this long has hung.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// Beside its bytes, a write counts as this many for its timeout, since it has to make or open a file.
pub(crate) const WRITE_COST_BYTES: u64 = 128 << 10;
/// Writes are declined while this much is queued whose callers have given up. They have released the
/// memory that was granted for it, so nothing else bounds it.
pub(crate) const MAX_OVERDUE_WRITE_BYTES: u64 = 4 << 20;
/// Removed files are deleted before the next write, or after this long.
pub(crate) const DELETE_INTERVAL: Duration = Duration::from_millis(200);
/// After a write has failed, the cache does not try to grow for this long.
pub(crate) const DISK_FULL_BACKOFF: Duration = Duration::from_secs(30);
/// The size of one write, or half of the last. Larger ones cost less CPU, but reads wait behind them.
pub(crate) const WRITE_BYTES: usize = 1 << 20;

// The watchdog

/// A request's timeout is extended by its size at this rate.
pub(crate) const SLOWEST_BYTES_PER_S: f64 = 20e6;
/// A timeout passes in this many steps, and a step counts once however late its thread wakes. So time in
/// which the process was stopped or waited for a core is not held against the disk.
pub(crate) const TIMEOUT_STEPS: u32 = 8;
/// A hung disk is bypassed for this many timeouts, or until it finishes a request.
pub(crate) const HUNG_BACKOFF_TIMEOUTS: u32 = 10;
/// A disk that finishes this many requests within a timeout is busy, not hung, and object storage
/// could not take over its load.
pub(crate) const BUSY_REQUESTS: u64 = 256;
/// A request waits for a busy disk for up to this many timeouts.
pub(crate) const MAX_BUSY_TIMEOUTS: u32 = 8;

// The folder

/// How many files hold the cached bytes. So few that the kernel's state of each stays in the processor's
/// cache, and so many that allocating or freeing in one, which locks it, holds up few reads.
pub(crate) const SLABS: usize = 32;
/// Freed extents stay on the disk for reuse, up to one part in this many of what is cached.
pub(crate) const SPARE_PART: u64 = 8;
/// They stay for this long at most, since they have rows that may have been deleted.
pub(crate) const SPARE_AGE: Duration = Duration::from_secs(30);
/// The files of release 0.1 may take one part in this many of the process's descriptors.
pub(crate) const OWN_FILES_PART: u64 = 4;
/// Attempts to lock the folder. A node that was just killed may keep its lock for a moment.
pub(crate) const LOCK_ATTEMPTS: u32 = 20;
/// Delay between those attempts.
pub(crate) const LOCK_RETRY_DELAY: Duration = Duration::from_millis(50);

// A disk that is shared with other programs

/// The cache leaves one part in this many of the disk free.
pub(crate) const RESERVE_FRACTION: u64 = 10;
/// It leaves no more than this free, so that a large disk that is mostly full still has a cache.
pub(crate) const MAX_RESERVE_BYTES: u64 = 10 << 30;
/// With less room than this, which is eight files of the default size, a node runs without a cache.
pub(crate) const MIN_SHARED_CACHE_BYTES: u64 = 256 << 20;
/// How many folders of one name are tried. Only nodes that run at the same time need several.
pub(crate) const MAX_FOLDERS_OF_A_NAME: u32 = 256;
