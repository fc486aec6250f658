//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

use bytesize::ByteSize;

// Starting a node

/// A node that starts during an outage waits this long for object storage before it exits.
pub(crate) const STARTUP_STORAGE_TIMEOUT: Duration = Duration::from_secs(120);
/// A node runs without its disk cache if opening that takes longer than this.
pub(crate) const DISK_OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// For the call to itself with which a node checks its certificate.
pub(crate) const SELF_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A hot set is saved once in this many times `--flush-age`, so that it adds little to the PUTs of
/// flushes and compactions.
pub(crate) const FLUSHES_PER_HOT_SET: u32 = 6;
/// An unknown key is taken for a typo of a known one from this normalized Damerau-Levenshtein
/// similarity.
pub(crate) const MIN_KEY_SIMILARITY: f64 = 0.6;
/// The same for environment variables: higher, since other programs set some with our prefix.
pub(crate) const MIN_VARIABLE_SIMILARITY: f64 = 0.75;

// Enforcing --memory-limit: see journal/memory.md

/// The default limit is at least this far above `--memory`. Memory that the trees do not count
/// comes to nearly this, however small the budget.
pub(crate) const MIN_MEMORY_HEADROOM: ByteSize = ByteSize::mib(256);
/// One part in this many of the limit is left free for what is allocated between two checks.
pub(crate) const MEMORY_MARGIN_DIVISOR: u64 = 16;
/// How often the resident size is read.
pub(crate) const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The least time between two purges of jemalloc's free pages. Purged pages must be faulted in
/// again, and huge pages are split.
pub(crate) const MIN_PURGE_INTERVAL: Duration = Duration::from_millis(500);

// Operators' commands

/// How long a node has to answer, for a command that cannot go on without it.
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, since `status` goes on without a node that does not answer.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// For each call of `drain`. It gives up once no node has answered for this long.
pub(crate) const DRAIN_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Partitions that `drop` drops at once.
pub(crate) const MAX_CONCURRENT_DROPS: usize = 32;
