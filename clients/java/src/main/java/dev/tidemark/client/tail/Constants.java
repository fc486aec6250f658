package dev.tidemark.client.tail;

/** This package's tunable choices. */
final class Constants {
  /**
   * A new primary is sent the tail in this many slices. All of a dead node's owners send at once,
   * and reads would queue behind whole tails.
   */
  static final int CATCH_UP_SLICES = 40;

  /** A slice may always have this much, which costs a node no more than a few reads. */
  static final int MIN_SLICE_BYTES = 16 << 10;

  /**
   * Commits are not held back once they are this large together: a request's own cost is then
   * small.
   */
  static final int MAX_HELD_BYTES = 256 << 10;

  /** A prefix that has more writes than this is kept sorted once it is read. */
  static final int MAX_WALKED_WRITES = 16;

  /** So many writes are sorted at once, with their keys on the heap. */
  static final int MAX_SORTED_WRITES = 64 << 10;

  /** An overlay that has writes has at least this many hash buckets. A power of two. */
  static final int MIN_BUCKETS = 32;

  private Constants() {}
}
