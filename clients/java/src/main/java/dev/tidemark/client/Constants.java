package dev.tidemark.client;

import java.util.concurrent.TimeUnit;

/** The client's tunable choices. What a user can set is in {@link ClientConfig}. */
final class Constants {
  // Connections and retries

  /** The HTTP/2 flow-control window. */
  static final int WINDOW_BYTES = 4 << 20;

  /** For opening a connection. */
  static final int CONNECT_TIMEOUT_MS = 2000;

  /** For that and the handshakes of TLS and HTTP/2: as long as keep-alives take to end one. */
  static final long HANDSHAKE_TIMEOUT_MS = 15_000;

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

  /** On a slow link, the timeouts of reads and segments grow up to this. */
  static final long MAX_ADAPTIVE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(16);

  /** A busy primary has room again once a flush has ended, which takes two requests to storage. */
  static final long BUSY_PAUSE_MS = 100;

  /**
   * A new primary is sent the tail in this many slices. All of a dead node's owners send at once,
   * and reads would queue behind whole tails.
   */
  static final int CATCH_UP_SLICES = 40;

  /** The longest pause after a slice. Together they take 1.5 s. */
  static final long CATCH_UP_PAUSE_MS = 50;

  /** A slice may always have this much, which costs a node no more than a few reads. */
  static final int MIN_SLICE_BYTES = 16 << 10;

  /**
   * A {@code Watch} is sent only after this much idle time: replies to segments carry the floor
   * too.
   */
  static final long WATCH_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long the primary may keep a {@code Watch} open. */
  static final int WATCH_WAIT_MS = 3000;

  // Reads

  /** A page ends once its node has passed this many dead rows, or has taken too long before. */
  static final int MAX_DEAD_ROWS = 1 << 22;

  /** After this long a request is sent again, to the task's current nodes. */
  static final long READ_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A node is probed after one tick of silence, and has the other to answer. */
  static final int TICKS_PER_TIMEOUT = 2;

  /** Lost hedges raise a node's timeout to at most 8 times the configured one. */
  static final int MAX_TIMEOUT_DOUBLINGS = 3;

  /** One doubling is taken back after this long. */
  static final long TIMEOUT_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A read is stuck after this many ticks: by default, over two requests to object storage. */
  static final int STUCK_TICKS = 100;

  /** After a stuck read was hedged in vain, no other of that node's is for this long. */
  static final long STUCK_HEDGE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(8);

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

  /** Each input of each store may prefetch 1/12 of what caches are sure to have. */
  static final int PREFETCH_SHARE = 12;

  /** The first page of a range within a prefix, which is usually read to its end. */
  static final int PREFIX_PAGE_ROWS = 1024;

  /** Any other scan's first page is small, since many scans stop early. */
  static final int FIRST_SCAN_ROWS = 64;

  /** Each further page of a scan is this many times as long. */
  static final int PAGE_GROWTH = 4;

  /** The longest of those pages. */
  static final int MAX_PAGE_ROWS = 4096;

  /** A scan that has needed a node for this many pages in a row asks for each next one ahead. */
  static final int PAGES_BEFORE_READ_AHEAD = 3;

  /** A long scan, or a read of many keys, has this many requests under way. */
  static final int READS_IN_FLIGHT = 4;

  /** For the keys at which a partition's long scans are split: those of about 1 GB of rows. */
  static final long MAX_PAGE_BOUNDS_BYTES = 128 << 10;

  /** A partition's rows are counted up to this many, and estimated beyond. */
  static final int SAMPLED_ROWS = 4096;

  // Read-ahead

  /** Misses are sequential after this many steps one way. Random keys do that twice in 13!. */
  static final int SEQUENTIAL_MISSES = 12;

  /** Read-ahead doubles from this many rows. */
  static final int FIRST_READ_AHEAD_ROWS = 16;

  /** The most rows that are read ahead. */
  static final int MAX_READ_AHEAD_ROWS = 2048;

  /** The most keys and values that are read ahead of a page that its limit cut. */
  static final long MAX_READ_AHEAD_BYTES = 128 << 10;

  /** This many queues in one partition are read ahead without a wait. */
  static final int MAX_READ_AHEAD_MARKS = 4;

  // The overlay

  /** An overlay has room for this many writes at least. A power of two. */
  static final int MIN_LOGGED_WRITES = 16;

  // Known ranges

  /**
   * A span is split above this size. A write may shift all its rows, and they are evicted together.
   */
  static final long MAX_SPAN_BYTES = 16 << 10;

  /** Fewer rows than this are searched without abbreviated keys. */
  static final int MIN_ABBREVIATED_ROWS = 8;

  /** No page takes more than 1/4 of the worker's memory. */
  static final int LARGEST_PAGE_SHARE = 4;

  /** A full cache takes no more than this of one page, so that a long scan does not empty it. */
  static final long MAX_ADMITTED_PAGE_BYTES = 2 * MAX_READ_AHEAD_BYTES;

  /** Full tails leave room for a few such pages, unless that is over half of the memory. */
  static final long MIN_CACHE_BYTES = 4 * MAX_ADMITTED_PAGE_BYTES;

  /** Whatever is written, caches keep 1/8 of what full tails leave. */
  static final int LEAST_CACHE_SHARE = 8;

  /** Caches leave 1/4 of it free, since a write is on the heap before it has evicted anything. */
  static final int HEADROOM_SHARE = 4;

  /** What a round trip saved is worth, in bytes kept for one pass of the CLOCK's hand. */
  static final int HIT_CREDIT_BYTES = 1 << 10;

  /** An entry that is no longer read stays for at most this many passes. */
  static final int MAX_CREDIT_PASSES = 8;

  /**
   * A prefetched entry waits this many passes for its read, so that those which have had theirs go
   * first.
   */
  static final int PREFETCH_CREDIT_PASSES = 4;

  /** Each step moves every partition's hand by 1/512 of a pass, to approximate one clock. */
  static final int EVICTION_STEPS = 512 * MAX_CREDIT_PASSES;

  private Constants() {}
}
