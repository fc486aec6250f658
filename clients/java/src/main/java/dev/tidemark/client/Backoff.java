package dev.tidemark.client;

import static dev.tidemark.client.Constants.FIRST_BACKOFF_MS;
import static dev.tidemark.client.Constants.MAX_BACKOFF_MS;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Exponential backoff with jitter. */
public final class Backoff {
  private long nextMs = FIRST_BACKOFF_MS;

  /** How long the next pause is. */
  public long nextNanos() {
    long nanos = jitteredNanos(nextMs);
    nextMs = Math.min(2 * nextMs, MAX_BACKOFF_MS);
    return nanos;
  }

  /** Sleeps for that long. The client itself never does: it sets a timer on its clock. */
  public void pause() {
    try {
      TimeUnit.NANOSECONDS.sleep(nextNanos());
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
  }

  /** Between half of {@code longestMs} and all of it. */
  public static long jitteredNanos(long longestMs) {
    long ms = ThreadLocalRandom.current().nextLong(longestMs / 2, longestMs + 1);
    return TimeUnit.MILLISECONDS.toNanos(ms);
  }

  public void reset() {
    nextMs = FIRST_BACKOFF_MS;
  }
}
