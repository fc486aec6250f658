package dev.tidemark.client.send;

import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
public final class Constants {
  /** For one request to the primary. */
  public static final long SEND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A busy primary has room again once a flush has ended, which takes two requests to storage. */
  static final long BUSY_PAUSE_MS = 100;

  /** The longest pause after a slice. Together they take 1.5 s. */
  static final long CATCH_UP_PAUSE_MS = 50;

  /**
   * A {@code Watch} is sent only after this much idle time: replies to segments carry the floor
   * too.
   */
  static final long WATCH_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long the primary may keep a {@code Watch} open. */
  static final int WATCH_WAIT_MS = 3000;

  /** The same, for an owner that waits for nothing. A lookout asks the primary in its place. */
  static final int STANDING_WATCH_WAIT_MS = 30_000;

  /** And a {@code WatchReaders}. */
  static final int READERS_WAIT_MS = 30_000;

  /** Once a reader has come, or that request has failed, it is sent again after this long. */
  static final long READERS_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private Constants() {}
}
