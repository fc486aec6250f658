package dev.tidemark.client;

import java.util.concurrent.TimeUnit;

/** The client's tunable choices. What a user can set is in {@link ClientConfig}. */
final class Constants {
  // Connections and retries

  /** The HTTP/2 flow-control window. */
  static final int WINDOW_BYTES = 4 << 20;

  /** For opening a connection. */
  static final int CONNECT_TIMEOUT_MS = 2000;

  /** The first pause of the exponential backoff. */
  static final long FIRST_BACKOFF_MS = 4;

  /** The longest. */
  static final long MAX_BACKOFF_MS = 500;

  // Routing

  /** For one node's answer to a {@code Locate}. */
  static final long LOCATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** If a node has not answered a {@code Locate} after this long, the next node is asked too. */
  static final long LOCATE_STAGGER_MS = 50;

  /** While a primary leaves a request unanswered, the route is refreshed this often. */
  static final long REFRESH_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The pause before a node that failed a probe is probed again. */
  static final long PROBE_PAUSE_MS = 200;

  // Segments

  /** For one request to the primary. */
  static final long SEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A busy primary has room again once a flush has ended, which takes two requests to storage. */
  static final long BUSY_PAUSE_MS = 100;

  /**
   * A {@code Watch} is sent only after this much idle time: replies to segments carry the floor
   * too.
   */
  static final long WATCH_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long the primary may keep a {@code Watch} open. */
  static final int WATCH_WAIT_MS = 3000;

  // Reads

  /** After this long a request is sent again, to the task's current nodes. */
  static final long READ_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A read is hedged after this many hedge delays, even if its node answers probes. */
  static final int MAX_HEDGE_DELAYS = 40;

  /** Needless hedges raise a node's hedge delay to at most 16 times the configured one. */
  static final int MAX_HEDGE_DOUBLINGS = 4;

  /** A raised hedge delay halves this often. */
  static final long HEDGE_DELAY_HALVES_NANOS = 1_000_000_000;

  /** Larger pages use the bulk connection, so that they do not delay small reads. */
  static final int MAX_QUICK_ROWS = 256;

  /**
   * A prefetch is split into requests of growing size, so that the first record need not wait for
   * the last.
   */
  static final int FIRST_PREFETCH_KEYS = 32;

  /** The largest of those requests. */
  static final int MAX_PREFETCH_KEYS = 256;

  /**
   * The rows that one request reads of a cached range. It reads backwards from the newest, so that
   * a truncated page can still be cached.
   */
  static final int FILL_PAGE_ROWS = 1024;

  /** A scan's first page is small, since many scans stop early. Later ones grow. */
  static final int FIRST_SCAN_ROWS = 64;

  /**
   * Read-ahead starts after this many monotonic misses. Random keys do that once in 181,440 times.
   */
  static final int READ_AHEAD_AFTER_MISSES = 8;

  /** The first page that is read ahead. */
  static final int FIRST_READ_AHEAD_ROWS = 256;

  /** A partition's rows are counted up to this many, and estimated beyond. */
  static final int SAMPLED_ROWS = 4096;

  // Caches

  /**
   * CLOCK eviction advances every partition by 1/512 of its ranges a step, to approximate one
   * clock.
   */
  static final int EVICTION_STEPS = 512;

  /** A cached range stops growing backwards at 1/32 of the worker's memory. */
  static final int RANGE_SHARE = 32;

  /** A partition's page cache takes at most 1/8 of the worker's memory. */
  static final int PAGES_SHARE = 8;

  /** The largest page that is read. One that writes have grown to twice this is dropped. */
  static final int MAX_PAGE_ROWS = 4096;

  /**
   * Pages kept beyond that share: a scan's page, the one before it, and two that were read ahead.
   */
  static final int MIN_PAGES = 4;

  private Constants() {}
}
