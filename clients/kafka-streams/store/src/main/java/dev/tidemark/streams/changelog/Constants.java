package dev.tidemark.streams.changelog;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
public final class Constants {
  /** A thread warns of full tails, and an open of its failures, at most this often. */
  public static final long WARN_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** How often an idle owner looks for a zombie's records. */
  static final long IDLE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The least {@code offset.metadata.max.bytes} that the manual asks of brokers. */
  static final int MAX_OFFSET_METADATA_BYTES = 2048;

  /** How long a changelog must end below its store before an open says that it has lost records. */
  static final long DEPOSED_LEADER_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * How long an open waits at first for each replica's word on where its changelog ends, and a read
   * for a leader that says it has no more.
   */
  static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(3);

  /** How many offsets below the store's are searched for the latest owner that has written. */
  static final int LOOK_BACK_OFFSETS = 100;

  /** One poll logs at most this many keys again after a zombie, or about this many bytes. */
  static final int RELOGGED_KEYS = 1000;

  static final int RELOGGED_BYTES = 1 << 20;

  /** While the tails are full, how long segments wait for the next of those keys. */
  static final long RELOG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How often gaps in the offsets are verified. Segments wait for that. */
  static final long VERIFY_EVERY_MS = 100;

  /** For one poll of our own consumer. */
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /**
   * A transaction marker goes with the next segment, or in an empty one after this much idle time.
   */
  public static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How often an instance asks for the settings of each changelog topic that it writes. */
  static final long CHECK_SETTINGS_MS = 10_000;

  /** To see whether a trimmed changelog covers a store takes this part of the memory, on top. */
  static final int COVERAGE_MEMORY_DIVISOR = 4;

  /** A replay of a longer changelog is resumed without a comparison of all keys. */
  static final long LONG_REPLAY_OFFSETS = 10_000_000;

  /** A replay reads {@code delete.retention.ms} again if it last did so longer ago than this. */
  public static final long REPLAY_SETTINGS_MS = 100;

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

  /** So many late rows of a store are named with the input's offsets, in 16 bytes each. */
  static final int MAX_NOTED_LATE_ROWS = 32;

  /** A transaction that is this old as a task arrives may be a lost instance's. */
  static final long SUSPECT_TRANSACTION_MS = 2000;

  /** It is then looked at this often within its timeout. */
  static final int LOOKS_PER_TRANSACTION_TIMEOUT = 25;

  /**
   * How long lookups wait for the request before theirs. That one may have gone to a broker that is
   * paused.
   */
  static final Duration LOOKUP_BATCH_WAIT = Duration.ofMillis(100);

  private Constants() {}
}
