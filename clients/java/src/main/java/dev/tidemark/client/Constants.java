package dev.tidemark.client;

/**
 * Tunable choices: those of the memory budget, and those that several packages share. What a user
 * can set is in {@link ClientConfig}.
 */
public final class Constants {
  /** The first pause of the exponential backoff. */
  static final long FIRST_BACKOFF_MS = 4;

  /** The longest. */
  static final long MAX_BACKOFF_MS = 500;

  /** Each input of each store may prefetch 1/12 of what caches are sure to have. */
  static final int PREFETCH_SHARE = 12;

  /** The longest of those pages. */
  public static final int MAX_PAGE_ROWS = 4096;

  /** A page that is copied to the heap ends once it has this much, about as a node's does. */
  public static final long MAX_PAGE_BYTES = 1 << 20;

  /**
   * The most keys and values that are read ahead of a page that its limit cut, unless it is a
   * queue's.
   */
  public static final long MAX_READ_AHEAD_BYTES = 128 << 10;

  /** A queue is read ahead by up to this much, which is about what one answer of a node holds. */
  static final long MAX_QUEUE_AHEAD_BYTES = 1 << 20;

  /** No page takes more than 1/4 of the worker's memory. */
  static final int LARGEST_PAGE_SHARE = 4;

  /** Full tails leave room for a few pages of a scan, unless that is over half of the memory. */
  static final long MIN_CACHE_BYTES = 8 * MAX_READ_AHEAD_BYTES;

  /** Whatever is written, caches keep 1/8 of what full tails leave. */
  static final int LEAST_CACHE_SHARE = 8;

  /** Caches leave 1/4 of it free, since a write takes memory before it has evicted anything. */
  static final int HEADROOM_SHARE = 4;

  /** The most that a partition without a log writes before it commits. */
  static final long MAX_SEGMENT_BYTES = 256 << 10;

  /** An entry that is no longer read stays for at most this many passes. */
  public static final int MAX_CREDIT_PASSES = 8;

  /** Each step moves every partition's hand by 1/512 of a pass, to approximate one clock. */
  static final int EVICTION_STEPS = 512 * MAX_CREDIT_PASSES;

  private Constants() {}
}
