package dev.tidemark.streams;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The stores' tunable choices. What a user can set is in {@link TidemarkConfig}. */
final class Constants {
  // Ownership

  /**
   * How long Streams' thread waits for an open. Then it goes on polling, and Streams asks again.
   */
  static final Duration OPEN_WAIT = Duration.ofSeconds(5);

  /** Between two polls, all opens and closes wait no longer, nor 1/4 of the poll interval. */
  static final int OPTIONAL_WAITS_PER_POLL_INTERVAL = 4;

  /** A long wait looks this often whether it is to go on. */
  static final Duration WAIT_STEP = Duration.ofMillis(100);

  /** How long a close waits for the tail to be sent, which shortens the next owner's replay. */
  static final Duration DRAIN_WAIT = Duration.ofMillis(200);

  /** A thread warns of full tails, and an open of its failures, at most this often. */
  static final long WARN_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

  // Memory

  /** Uncommitted writes are committed early once they have 1/4 of the worker's memory. */
  static final int OPEN_WRITES_SHARE = 4;

  /** A thread tells the memory budget of them in steps of 1/16 of its share. */
  static final int OPEN_WRITES_STEPS = 16;

  /** Once the memory is exhausted, a thread may write 1/4 of its share on the way to its poll. */
  static final int EXCESS_WRITES_SHARE = 4;

  /** Those that cannot be may take this much, or the worker's memory if that is more. */
  static final long OPEN_WRITES_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 3;

  // The changelog

  /** Without transactions, how often the producer is flushed. It is Streams' interval with them. */
  static final long FLUSH_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After a failed send, each commit raises the limit of {@link EarlyCommits} by 1/8. */
  static final int EARLY_COMMIT_GROWTH_DIVISOR = 8;

  /** How often an idle owner looks for a zombie's records. */
  static final long IDLE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How many offsets below the store's are searched for the latest owner that has written. */
  static final int LOOK_BACK_OFFSETS = 100;

  /** {@link LateRows} reads back this many offsets at first, and then four times as far. */
  static final int FIRST_LATE_OFFSETS = 16;

  /** It goes no further once it has read this many, or this many bytes. */
  static final int MAX_LATE_OFFSETS = 4096;

  static final int MAX_LATE_BYTES = 4 << 20;

  /** One poll logs at most this many keys again after a zombie, or about this many bytes. */
  static final int RELOGGED_KEYS = 1000;

  static final int RELOGGED_BYTES = 1 << 20;

  /** While the tails are full, how long segments wait for the next of those keys. */
  static final long RELOG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Brokers count their producer ids up from 0, and never come near this. */
  static final long FIRST_PRODUCER_ID = 1L << 62;

  /** A producer raises its own epoch if a broker has lost its place in the sequence. */
  static final int PRODUCER_EPOCHS_PER_OWNER = 16;

  /** How often gaps in the offsets are verified. Segments wait for that. */
  static final long VERIFY_EVERY_MS = 100;

  /** For one poll of our own consumer. */
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /**
   * A transaction marker goes with the next segment, or in an empty one after this much idle time.
   */
  static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How often an instance asks for the settings of each changelog topic that it writes. */
  static final long CHECK_SETTINGS_MS = 10_000;

  /** To see whether a trimmed changelog covers a store takes this part of the memory, on top. */
  static final int COVERAGE_MEMORY_DIVISOR = 4;

  /** A replay reads {@code delete.retention.ms} again if it last did so longer ago than this. */
  static final long REPLAY_SETTINGS_MS = 100;

  /** How often a checkpoint is renewed within its validity. */
  static final int RENEWALS_PER_CHECKPOINT = 100;

  /** The least time between two renewals. */
  static final long SHORTEST_RENEWAL_MS = 1000;

  /** Kafka forgets a checkpoint that is not renewed, after 7 days by default. */
  static final long LONGEST_RENEWAL_MS = 3_600_000;

  /** A partition's earlier checkpoints are thinned out to this many within one's validity. */
  static final int KEPT_CHECKPOINTS_PER_LIFETIME = 8;

  /** And to this many of all its stores, far below Kafka's 4 KiB for an offset's metadata. */
  static final int KEPT_CHECKPOINTS = 24;

  // Prefetch

  /** Of each partition: what Streams may have buffered, and what its record cache may yet flush. */
  static final int POLLED_RECORDS_KEPT = 8192;

  /** A thread keeps no more than this of them, beside its last poll. */
  static final long POLLED_BYTES_KEPT = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** And this much of what a punctuator's iterator has returned. */
  static final long SCANNED_BYTES_KEPT = POLLED_BYTES_KEPT / 8;

  /** A key is looked for this far into each of those rows. */
  static final int SEARCHED_VALUE_BYTES = 256;

  /** This many records are prefetched ahead of the task, however large their rows are. */
  static final int MIN_PREFETCH_REACH = 16;

  /** A rule other than the record's key is adopted once it would have avoided this many misses. */
  static final int MISSES_TO_ADOPT_RULE = 8;

  /** The last misses, which rules are tried on; and the examples that a rule must go on fitting. */
  static final int MAX_EXAMPLES = 32;

  /** A rule is looked for from this many misses. More would seldom all be of one kind. */
  static final int EXAMPLES_PER_SEARCH = 3;

  /** A key is looked for this far into a record's key, its value or a row, and near their ends. */
  static final int EXCERPT_BYTES = 16 << 10;

  /** The {@link WorkBudget} of one search: about 0.1 s. One of small records takes a twentieth. */
  static final long STEPS_PER_SEARCH = 64L << 20;

  /** And that of all of a thread's searches between two polls. */
  static final long SEARCH_STEPS_PER_POLL = 4 * STEPS_PER_SEARCH;

  /** While nothing helps, it is tried again after at most this many misses. */
  static final int MAX_MISSES_PER_SEARCH = 256;

  /** The rules of one store and topic that are in use. */
  static final int MAX_RULES = 8;

  /** One read in this many is checked for which rule gave its key. */
  static final int READS_PER_SAMPLE = 32;

  /** A key may come from a row whose key came from a row. */
  static final int MAX_CHAIN_LINKS = 2;

  /** Keys are taken from at most this many rows of a range. */
  static final int MAX_CHAINED_ROWS = 32;

  /**
   * Prefetching pays if one key in 32 is then read: a miss costs as much as dozens of batched keys.
   */
  static final int WORTHWHILE_ONE_IN = 32;

  /** That share is checked after this many prefetched keys. */
  static final int JUDGE_AFTER_KEYS = 16_384;

  /** How long no rule is learned after a store's rules were dropped. */
  static final long RELEARN_AFTER_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The log says so if a store has waited this often, for one record in two or more. */
  static final int WAITS_TO_WARN = 1000;

  static final int RECORDS_PER_WARNED_WAIT = 2;
  static final long WARN_OF_WAITS_EVERY_NANOS = TimeUnit.MINUTES.toNanos(10);

  // Rehearsal

  /** The longest chain of reads, each with a key from the one before, that is prefetched. */
  static final int MAX_REHEARSAL_ROUNDS = 4;

  /** One poll in this many has all the rounds that it needs, to learn how many that is. */
  static final int POLLS_PER_EXTRA_ROUND = 16;

  /** So has a poll after one in which the task waited this often. */
  static final int WAITS_FOR_EXTRA_ROUND = 8;

  /** In the other polls, this many records have a further round, to see whether all need one. */
  static final int REHEARSAL_SAMPLE = 8;

  /** Requests leave during a round, after this many records have missed something. */
  static final int REHEARSED_PER_PREFETCH = 256;

  /** The copy may make this many calls and read this many rows, together, for one record. */
  static final int MAX_REHEARSED_CALLS = 10_000;

  /** After this many records that needed more, the rest of a poll is not rehearsed. */
  static final int MAX_OVERRUNS_PER_POLL = 8;

  /** A copy that has been told this often to stop, within one record, is stopped for good. */
  static final int MAX_IGNORED_OVERRUNS = 100_000;

  /** Or this often once it is abandoned, since it then runs beside the task. */
  static final int MAX_UNWINDING_CALLS = 100;

  /** A poll is rehearsed for 1/4 of the poll interval or the transaction timeout, at most. */
  static final int REHEARSALS_PER_TIMEOUT = 4;

  // Scans of many keys below a record cache

  /** A scan keeps about this much of its rows to put them in order, and as much of one key's. */
  static final long REORDERED_BYTES = 1 << 20;

  // Windows that are emitted as they close

  /** The indexes by time share 1/4 of the worker's memory. */
  static final int INDEX_MEMORY_SHARE = 4;

  /** An index is filled again once 1/4 of its keys is left. */
  static final int INDEX_REFILL_SHARE = 4;

  /** Between two polls, a thread fills its indexes for this long, and one page more. */
  static final long INDEX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Or for this many pages of each. */
  static final int PAGES_PER_INDEX_STEP = 16;

  /** An index has this many buckets for a store's retention. */
  static final int TIME_BUCKETS = 1024;

  /** The rows of an index's keys are read this many at a time, or a whole bucket. */
  static final int KEYS_PER_LOOKUP = 8192;

  /** The read buffer of each sorted run of {@link DueRows}. They share its memory. */
  static final int MIN_RUN_BUFFER_BYTES = 256;

  static final int MAX_RUN_BUFFER_BYTES = 64 << 10;

  /** How often a worker tries to replay a store that has expired a row which RocksDB would have. */
  static final int REPLAY_ATTEMPTS = 3;

  // Retention of key-value stores

  /** How often a store looks whether to start a sweep. */
  static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A sweep reads a page this often, and the task runs in between. */
  static final Duration SWEEP_PAGE_INTERVAL = Duration.ofMillis(5);

  /** A sweep is due once stream time has moved by a quarter of the retention since the last. */
  static final int SWEEPS_PER_RETENTION = 4;

  /** Or sooner, as long as sweeps take only 1/100 of the thread's time. */
  static final int SWEEP_REST_FACTOR = 100;

  /**
   * How often a flush that has left records unanswered is repeated before the tasks are given up.
   */
  static final int REFLUSHES = 500;

  /** The pause before each of those flushes. */
  static final long REFLUSH_PAUSE_NANOS = 2_000_000;

  private Constants() {}
}
