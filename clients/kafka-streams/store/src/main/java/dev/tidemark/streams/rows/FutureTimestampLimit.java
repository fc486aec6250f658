package dev.tidemark.streams.rows;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.streams.config.JobSettings;

/**
 * Refuses a window or a session that is far ahead of the wall clock, since advancing stream time to
 * it would expire every row. The clock only refuses: it never changes a timestamp.
 */
public record FutureTimestampLimit(long aheadMs) {
  /** For a store in which timestamps decide nothing. */
  public static final FutureTimestampLimit NONE = new FutureTimestampLimit(Long.MAX_VALUE);

  /** A timestamp over this many times the clock's reading is taken to be in the wrong unit. */
  private static final long WRONG_UNIT_FACTOR = 100;

  /** Clocks may differ by this much, however short a window is. */
  public static final long CLOCK_SKEW_MS = 60_000;

  /** For rows or windows that a lead of over {@code slackMs} would end. */
  public static FutureTimestampLimit withSlack(long slackMs) {
    return new FutureTimestampLimit(
        CLOCK_SKEW_MS + Math.min(slackMs, Long.MAX_VALUE - CLOCK_SKEW_MS));
  }

  public void checkWrite(long timestamp) {
    if (!accepts(timestamp)) {
      throw new Failure(
          Kind.INVALID,
          "a write was refused: its %s. If it is right, raise %s"
              .formatted(explain(timestamp), JobSettings.MAX_TIMESTAMP_AHEAD_MS));
    }
  }

  public void checkLogged(Partition partition, long offset, long timestamp) {
    if (!accepts(timestamp)) {
      throw new Failure(
          Kind.CORRUPT,
          ("stopped before the record at offset %d of its changelog: its %s. To ignore such"
                  + " timestamps, run `tidemark rebuild %s --timestamp-ceiling now`. If it is"
                  + " right, raise %s")
              .formatted(
                  offset, explain(timestamp), partition, JobSettings.MAX_TIMESTAMP_AHEAD_MS));
    }
  }

  public boolean accepts(long timestamp) {
    return timestamp <= aheadMs || timestamp - System.currentTimeMillis() <= aheadMs;
  }

  private String explain(long timestamp) {
    long now = System.currentTimeMillis();
    var cause =
        timestamp / WRONG_UNIT_FACTOR > now
            ? "it is probably in microseconds or nanoseconds, not milliseconds"
            : "its source's clock or this machine's is probably wrong";
    return "timestamp %d is more than %d ms ahead of this machine's clock (%d) and would expire rows early; %s"
        .formatted(timestamp, aheadMs, now, cause);
  }
}
