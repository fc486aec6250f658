package dev.tidemark.client.cache;

/** This package's tunable choices. */
final class Constants {
  /**
   * A span is split above this size. A write may shift all its rows, and they are evicted together.
   */
  static final long MAX_SPAN_BYTES = 16 << 10;

  /** A prefix's old rows are dropped this many at a time, or more. */
  static final int MIN_DROPPED_ROWS = 4;

  /** Fewer rows than this are searched without abbreviated keys. */
  static final int MIN_ABBREVIATED_ROWS = 8;

  /** What a round trip saved is worth, in bytes kept for one pass of the CLOCK's hand. */
  static final int HIT_CREDIT_BYTES = 1 << 10;

  /**
   * A prefetched entry waits this many passes for its read, so that those which have had theirs go
   * first.
   */
  static final int PREFETCH_CREDIT_PASSES = 4;

  private Constants() {}
}
