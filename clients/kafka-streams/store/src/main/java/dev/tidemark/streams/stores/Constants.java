package dev.tidemark.streams.stores;

import java.time.Duration;

/** This package's tunable choices. */
final class Constants {
  /** {@link LateRows} reads back this many offsets at first, and then four times as far. */
  static final int FIRST_LATE_OFFSETS = 16;

  /** It goes no further once it has read this many, or this many bytes. */
  static final int MAX_LATE_OFFSETS = 4096;

  static final int MAX_LATE_BYTES = 4 << 20;

  /** A scan keeps about this much of its rows to put them in order, and as much of one key's. */
  static final long REORDERED_BYTES = 1 << 20;

  /** All {@link TimeScan}s share 1/4 of the worker's memory. */
  static final int INDEX_MEMORY_SHARE = 4;

  /** One is filled again once 1/4 of its keys is left. */
  static final int INDEX_REFILL_SHARE = 4;

  /** Between two polls, it reads at most this many pages. */
  static final int PAGES_PER_INDEX_STEP = 16;

  /** It has this many buckets for a store's retention. */
  static final int TIME_BUCKETS = 1024;

  /** Rows that close are looked up this many at a time, or a whole bucket. */
  static final int KEYS_PER_LOOKUP = 8192;

  /** Between two polls, only this many. */
  static final int KEYS_PER_STEP = 256;

  /** A {@link ShortSpan} has at most 1/8 of the retention. For more rows, a scan is as fast. */
  static final int SHORT_SPANS_PER_RETENTION = 8;

  /** Its rows are on the heap all at once. */
  static final long MAX_SHORT_SPAN_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** A scan that passes over fewer rows takes some milliseconds, and is worth no index. */
  static final int MIN_WASTED_ROWS = 10_000;

  /** The read buffer of each sorted run of {@link DueRows}. They share its memory. */
  static final int MIN_RUN_BUFFER_BYTES = 256;

  static final int MAX_RUN_BUFFER_BYTES = 64 << 10;

  /** How often a worker tries to replay a store that has expired a row which RocksDB would have. */
  static final int REPLAY_ATTEMPTS = 3;

  /** How often a store looks whether to start a sweep. */
  static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A sweep reads a page this often, and the task runs in between. */
  static final Duration SWEEP_PAGE_INTERVAL = Duration.ofMillis(5);

  /** A sweep is due once stream time has moved by a quarter of the retention since the last. */
  static final int SWEEPS_PER_RETENTION = 4;

  /** Or sooner, as long as sweeps take only 1/100 of the thread's time. */
  static final int SWEEP_REST_FACTOR = 100;

  /** The buffers of {@code suppress()} keep 1/4 of an even share of the worker's memory. */
  static final int BUFFER_MEMORY_SHARE = 4;

  /** The objects of one of their records. */
  static final int BUFFERED_RECORD_BYTES = 384;

  /** They read as many records at a time as fit that share, within these bounds. */
  static final int MIN_BUFFER_PAGE_RECORDS = 64;

  static final int MAX_BUFFER_PAGE_RECORDS = 4096;

  /** Between two commits each such page is twice the last, up to this size. */
  static final long BUFFER_BURST_BYTES = 4 << 20;

  private Constants() {}
}
