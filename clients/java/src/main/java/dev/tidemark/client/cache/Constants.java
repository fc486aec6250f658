package dev.tidemark.client.cache;

/** This package's tunable choices. */
final class Constants {
  /**
   * A span is split above this size. A write may copy all its rows, and they are evicted together.
   */
  static final int MAX_SPAN_BYTES = 16 << 10;

  /** A prefix's old rows are dropped this many at a time, or more. */
  static final int MIN_DROPPED_ROWS = 4;

  /** A span that has outgrown its entry gets 1/3 more than it needs. */
  static final int SPAN_SLACK_SHARE = 3;

  /** A single key's value gets 1/8 more. */
  static final int VALUE_SLACK_SHARE = 8;

  /**
   * A new span of a prefix has room for one write like the last, unless that was larger than this.
   */
  static final int MAX_EXPECTED_WRITE_BYTES = 1 << 10;

  /** Once 1/4 of the log is freed, it is compacted 4 times as fast as more is freed. */
  static final int MAX_FREED_SHARE = 4;

  /** A hash table that has entries has at least this many slots. A power of two. */
  static final int MIN_TABLE_SLOTS = 32;

  /** What a round trip saved is worth, in bytes kept for one pass of the CLOCK's hand. */
  static final int HIT_CREDIT_BYTES = 1 << 10;

  /**
   * A prefetched entry waits this many passes for its read, so that those which have had theirs go
   * first.
   */
  static final int PREFETCH_CREDIT_PASSES = 3;

  private Constants() {}
}
