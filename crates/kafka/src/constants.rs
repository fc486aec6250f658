//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Reading

/// Beyond this many, the least recently used consumer is reassigned, and loses what it prefetched.
pub(crate) const MAX_IDLE_CONSUMERS: usize = 16;
/// One consumer reads up to this many partitions together, if they have no more than this many offsets in all.
pub(crate) const JOINT_READ_PARTITIONS: usize = 256;
pub(crate) const JOINT_READ_OFFSETS: u64 = 20_000;
/// It stops at this many bytes, and loses what it has prefetched.
pub(crate) const JOINT_READ_BYTES: usize = 8 << 20;
/// A read returns what it has once a poll has given nothing for this long.
pub(crate) const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a broker may hold a fetch. It is short, since a consumer that is given another partition
/// waits for its last fetch.
pub(crate) const FETCH_WAIT: Duration = Duration::from_millis(20);
/// Brokers before 3.8 give up a read from tiered storage after that time. This is Kafka's default.
pub(crate) const TIERED_FETCH_WAIT: Duration = Duration::from_millis(500);
/// How long a commit's transaction markers may take to reach a partition.
pub(crate) const MARKER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the partition's end is checked meanwhile.
pub(crate) const MARKER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a loaded broker may take to hear of a new topic. A test saw 3 s.
pub(crate) const NEW_TOPIC_TIMEOUT: Duration = Duration::from_secs(10);
/// Keys sampled to tell a window store's changelog from a session store's.
pub(crate) const SAMPLE_KEYS: usize = 200;

// Writing and retries

/// How often a producer checks a full queue or outstanding deliveries. A commit waits for it.
pub(crate) const PRODUCER_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long the thread that polls a producer may take over one event.
pub(crate) const LAST_EVENT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a fenced producer waits for a newer owner's first write. Before that, an open may wait for
/// [`MARKER_TIMEOUT`].
pub(crate) const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(15);
/// librdkafka's default for a batch of records.
pub(crate) const MAX_BATCH_BYTES: u64 = 1_000_000;
/// Delay between attempts while leaders and coordinators move.
pub(crate) const CALL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// One attempt at a lookup gets the timeout divided by this: 6 s by default. Kafka takes about 10 s to
/// replace a broker that has died, and longer if that was its controller.
pub(crate) const LOOKUP_ATTEMPTS: u32 = 5;
/// How long past its timeout a call of Kafka's client has to return its own error.
pub(crate) const CALL_GRACE: Duration = Duration::from_secs(1);
/// How long a drop waits for a client to close. It takes about 100 ms unless it is stuck.
pub(crate) const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a topic in use is checked for unclean elections again.
pub(crate) const ELECTIONS_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// How often a call looks for a refused login until Kafka's first answer. Within one, another broker
/// can answer, or the same if its users have been put right.
pub(crate) const REFUSAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A port that has hung up for this long, and has never answered, speaks another protocol.
pub(crate) const HANG_UP_PATIENCE: Duration = Duration::from_secs(5);

// Input positions

/// The search for a position reads this many offsets first, and this many times more at each step.
pub(crate) const POSITION_SEARCH_FACTOR: u64 = 16;
/// Log compaction leaves the last segment alone, and one record of it matters. Kafka's default is 1 GiB.
pub(crate) const POSITIONS_SEGMENT_BYTES: u64 = 16 << 20;

// Imports

/// How many offsets are searched for the owner that has written them. The Java client has the same.
pub(crate) const LOOK_BACK_OFFSETS: u64 = 100;
/// The search for a zombie's records reads about this much of their keys at a time.
pub(crate) const SEARCHED_BYTES: usize = 1 << 20;
/// How often `--follow` checks for more records, and for an owner.
pub(crate) const FOLLOW_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Delay before a failed import is tried again.
pub(crate) const IMPORT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often progress is updated, and a fenced import checks for the new owner.
pub(crate) const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// `--follow` saves a checkpoint this many times within one's lifetime, and at most once for each
/// poll.
pub(crate) const SAVES_PER_CHECKPOINT_LIFETIME: u32 = 100;
/// An import whose checkpoint is this old waits for open transactions, even if it is not yet due.
pub(crate) const LONGEST_RENEWAL: Duration = Duration::from_secs(600);
/// Without `--follow`, an import gives up after this many failures with no progress between them.
pub(crate) const MAX_IMPORT_FAILURES: u32 = 3;

/// Input positions that a named snapshot reads at once. Each may take a consumer.
pub(crate) const MAX_CONCURRENT_POSITION_READS: usize = 64;
/// A clone or an export commits after this many bytes of one partition's rows, or this many rows.
pub(crate) const ROW_BATCH_BYTES: usize = 8 << 20;
pub(crate) const ROW_BATCH_ROWS: usize = 50_000;
/// With Kafka's most metadata, 4 KiB each, so many offsets fit its largest batch of records, which is 1 MiB.
pub(crate) const OFFSETS_PER_REQUEST: usize = 200;
/// Kafka must keep an export's records for this long, or for a tenth of the topic's retention if that is less.
pub(crate) const EXPORT_LASTS: Duration = Duration::from_secs(3600);

// Records in flight

/// A job obeys a request to pause for 3 s. Each renewal also tells an instance that has just started.
pub(crate) const PAUSE_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// A job seems to stand still once it has not moved for this long. That is over two of Streams' commits.
pub(crate) const STANDSTILL_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How much of one partition is read at a time.
pub(crate) const IN_FLIGHT_READ_BYTES: usize = 1 << 20;
/// A clone writes them in one transaction, which Kafka ends after a minute by default.
pub(crate) const MAX_IN_FLIGHT_BYTES: usize = 1 << 30;

// Splits

/// The producers of a split. A command that goes on with another's work must have the same number.
pub(crate) const SPLIT_COPIERS: usize = 16;
/// Each reads changelogs for one transaction until it has this many bytes, or has read this many partitions.
pub(crate) const SPLIT_READ_BYTES: usize = 2 << 20;
pub(crate) const SPLIT_STEPS_PER_COMMIT: usize = 512;
/// A child gets its records in segments of this size, which fit one message to its node.
pub(crate) const SPLIT_FILL_BYTES: usize = tidemark_protocol::TARGET_MESSAGE_BYTES * 3 / 4;
/// A copier goes on with its next parent while the children of earlier ones are filled, up to this many parents in all.
pub(crate) const SPLIT_PARENTS_AT_ONCE: usize = 16;
/// So many rows of each partition are held against their rule before anything is made. A wrong rule fits one row
/// by chance at most every other time, but a key may have many windows.
pub(crate) const SPLIT_SAMPLE_ROWS: usize = 1000;
/// How long a read of the snapshot's rows may wait for a node that is taking the partition over.
pub(crate) const SPLIT_ROWS_WAIT: Duration = Duration::from_secs(10);
/// The rest between two rounds of catching up.
pub(crate) const SPLIT_ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A job that has not moved for this long may have come to the end of its input.
pub(crate) const SPLIT_QUIET_TIME: Duration = Duration::from_secs(2);
