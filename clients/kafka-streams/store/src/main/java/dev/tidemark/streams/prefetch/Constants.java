package dev.tidemark.streams.prefetch;

import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
public final class Constants {
  /**
   * Of each partition, unless Streams still has more in its queue: its record cache may flush them.
   */
  static final int POLLED_RECORDS_KEPT = 8192;

  /** A thread keeps no more than this of them, beside its last poll and Streams' queues. */
  public static final long POLLED_BYTES_KEPT =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** And this much of what a punctuator's iterator has returned. */
  static final long SCANNED_BYTES_KEPT = POLLED_BYTES_KEPT / 8;

  /** A key is looked for this far into each of those rows. */
  static final int SEARCHED_VALUE_BYTES = 256;

  /** Of the next poll, 1/8 is prefetched from the consumer's buffer. That hides a round trip. */
  static final int PEEKED_SHARE = 8;

  /** Not after a smaller poll: the look decodes a whole batch, and a quiet input has no buffer. */
  static final int MIN_POLL_TO_PEEK = 200;

  /** This many records are prefetched ahead of the task, however large their rows are. */
  static final int MIN_PREFETCH_REACH = 16;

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

  private Constants() {}
}
