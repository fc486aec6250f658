//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Reading

/// Beyond this many, the least recently used consumer is reassigned, and loses what it prefetched.
pub(crate) const MAX_IDLE_CONSUMERS: usize = 16;
/// A read returns what it has once a poll has given nothing for this long.
pub(crate) const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a commit's transaction markers may take to reach a partition.
pub(crate) const MARKER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the partition's end is checked meanwhile.
pub(crate) const MARKER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Keys sampled to tell a window store's changelog from a session store's.
pub(crate) const SAMPLE_KEYS: usize = 200;

// Writing and retries

/// How often a producer checks a full queue or outstanding deliveries. A commit waits for it.
pub(crate) const PRODUCER_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Delay between attempts while leaders and coordinators move.
pub(crate) const CALL_RETRY_DELAY: Duration = Duration::from_millis(100);

// Imports

/// How often `--follow` checks for more records, and for an owner.
pub(crate) const FOLLOW_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Delay before a failed import is tried again.
pub(crate) const IMPORT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often progress is updated, and a fenced import checks for the new owner.
pub(crate) const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// `--follow` saves a checkpoint this many times within one's lifetime, and at most once for each
/// poll.
pub(crate) const SAVES_PER_CHECKPOINT_LIFETIME: u32 = 100;
/// Without `--follow`, an import gives up after this many failures with no progress between them.
pub(crate) const MAX_IMPORT_FAILURES: u32 = 3;
