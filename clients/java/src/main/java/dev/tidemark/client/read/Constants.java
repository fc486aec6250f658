package dev.tidemark.client.read;

import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
public final class Constants {
  /** A page ends once its node has passed this many dead rows, or has taken too long before. */
  public static final int MAX_DEAD_ROWS = 1 << 22;

  /** Larger pages use the bulk connection, so that they do not delay small reads. */
  static final int MAX_QUICK_ROWS = 256;

  /**
   * A prefetch is split into requests of growing size, so that the first record need not wait for
   * the last.
   */
  static final int FIRST_PREFETCH_KEYS = 32;

  /** The largest of those requests. */
  static final int MAX_PREFETCH_KEYS = 256;

  /** And what its rows are expected to take at most. A node cuts an answer at about twice this. */
  static final int MAX_PREFETCH_BYTES = 512 << 10;

  /** Answers to prefetches are dropped while caches are this far over their budget. */
  static final long MAX_PREFETCH_OVERRUN_BYTES = 16 << 20;

  /**
   * Prefetch reaches further while most keys are cached, since those need no more memory. It counts
   * on at least this share being absent, so that a change of keys does not flood the cache.
   */
  static final double MIN_UNCACHED_SHARE = 0.25;

  /** The most rows of a prefix that are prefetched. A job that reads whole ranges gets that. */
  public static final int PREFIX_PAGE_ROWS = 1024;

  /** How deep to prefetch is chosen by this many recent reads. */
  static final int DEPTH_SAMPLES = 128;

  /** Once there are that many. It is a prime, since a record's reads come in a fixed order. */
  static final int READS_PER_DEPTH_SAMPLE = 7;

  /** The same once a whole set of samples has changed no plan, and no read has needed a node. */
  static final int READS_PER_SETTLED_DEPTH_SAMPLE = 61;

  /** The depth is chosen anew after this many samples, and at first after 1, 2, 4, 8 and 16. */
  static final int SAMPLES_PER_PLAN = 32;

  /** A read that waits a millisecond for a node costs as much as this many rows sent in vain. */
  static final int ROUND_TRIP_ROWS = 1024;

  /** A depth that at most one read in this many needs is doubled. */
  static final int RARE_DEPTH_ONE_IN = 16;

  /** A scan's first page is small, since many scans stop early. */
  public static final int FIRST_SCAN_ROWS = 64;

  /**
   * A page from the cache is a copy. It has about this many bytes at most for each row of its
   * limit.
   */
  static final int PAGE_BYTES_PER_ROW = 512;

  /** From the cache it may be as small as this, if recent scans took no more. */
  static final int MIN_CACHED_SCAN_ROWS = 4;

  /** Each further page of a scan is this many times as long. */
  public static final int PAGE_GROWTH = 4;

  /** A scan that has needed a node for this many pages in a row asks for each next one ahead. */
  static final int PAGES_BEFORE_READ_AHEAD = 3;

  /** A long scan, or a read of many keys, has this many requests under way. */
  static final int READS_IN_FLIGHT = 4;

  /** The latter has this many once its caller has taken all rows of the first. */
  static final int SMALL_READS_IN_FLIGHT = 16;

  /** For the keys at which a partition's long scans are split: those of about 1 GB of rows. */
  static final long MAX_PAGE_BOUNDS_BYTES = 128 << 10;

  /** A partition's rows are counted up to this many, and estimated beyond. */
  public static final int SAMPLED_ROWS = 4096;

  /** Misses are sequential after this many steps one way. Random keys do that twice in 13!. */
  static final int SEQUENTIAL_MISSES = 12;

  /** Read-ahead doubles from this many rows. */
  static final int FIRST_READ_AHEAD_ROWS = 16;

  /** The most rows that are read ahead. */
  static final int MAX_READ_AHEAD_ROWS = 2048;

  /** This many queues in one partition are read ahead without a wait. */
  static final int MAX_READ_AHEAD_MARKS = 4;

  /** Whether a filter is wanted is judged by this many of a node's answers. */
  static final int FILTER_SAMPLE = 64;

  /** The least time between two loads of a filter. */
  static final long FILTER_TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** While loads fail or are in vain, that time doubles up to this. */
  static final long MAX_FILTER_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A filter is reviewed after this many ticks. */
  static final int FILTER_REVIEW_TICKS = 10;

  /** It is then dropped unless it has answered 1/4 of its probes. */
  static final int FILTER_HIT_SHARE = 4;

  /** And one for this much of its size. */
  static final int FILTER_BYTES_PER_HIT = 16 << 10;

  /** A load gives up once it has listed the files this often. */
  static final int FILTER_LIST_ATTEMPTS = 8;

  /** For each request of a load. */
  static final long FILTER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private Constants() {}
}
