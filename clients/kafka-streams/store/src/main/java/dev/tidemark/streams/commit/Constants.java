package dev.tidemark.streams.commit;

import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
final class Constants {
  /** Without transactions, how often the producer is flushed. It is Streams' interval with them. */
  static final long FLUSH_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After a failed send, each commit raises the limit of {@link EarlyCommits} by 1/8. */
  static final int EARLY_COMMIT_GROWTH_DIVISOR = 8;

  private Constants() {}
}
