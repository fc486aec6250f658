package dev.tidemark.streams.commit;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
final class Constants {
  /** Without transactions, how often the producer is flushed. It is Streams' interval with them. */
  static final long FLUSH_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After a failed send, each commit raises the limit of {@link EarlyCommits} by 1/8. */
  static final int EARLY_COMMIT_GROWTH_DIVISOR = 8;

  /** How long a thread waits for its committed offsets, when an operator wants a snapshot. */
  static final Duration SNAPSHOT_OFFSETS_TIMEOUT = Duration.ofSeconds(2);

  private Constants() {}
}
