package dev.tidemark.client.pages;

/** This package's tunable choices. */
final class Constants {
  /** Each partition has a few pages that are partly empty, so a budget has at least this many. */
  static final int MIN_PAGES = 16 << 10;

  static final int MIN_PAGE_BYTES = 256;
  static final int MAX_PAGE_BYTES = 32 << 10;

  /** Direct memory is taken from the JVM this much at a time. */
  static final int SLAB_BYTES = 4 << 20;

  /**
   * Back-off after the JVM has refused a slab. A refusal costs a full collection and half a second.
   */
  static final long FIRST_RETRY_NANOS = 4_000_000_000L;

  static final long MAX_RETRY_NANOS = 256 * FIRST_RETRY_NANOS;

  /** A pool that gets no more direct memory may have this much on the heap, so that it can work. */
  static final long HEAP_BYTES = 16 << 20;

  /** The unit of a temporary file: one page of the page cache. A power of two. */
  static final int BLOCK_BYTES = 4 << 10;

  /** Bytes move to that file this many at a time. */
  static final int PIECE_BYTES = 32 * BLOCK_BYTES;

  private Constants() {}
}
