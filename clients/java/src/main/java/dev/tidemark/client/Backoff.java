package dev.tidemark.client;

import static dev.tidemark.client.Constants.FIRST_BACKOFF_MS;
import static dev.tidemark.client.Constants.MAX_BACKOFF_MS;

import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff with jitter. */
public final class Backoff {

  private long nextMs = FIRST_BACKOFF_MS;

  public void pause() {
    pause(nextMs);
    nextMs = Math.min(2 * nextMs, MAX_BACKOFF_MS);
  }

  /** Waits for between half of {@code longestMs} and all of it. */
  public static void pause(long longestMs) {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(longestMs / 2, longestMs + 1));
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
  }

  public void reset() {
    nextMs = FIRST_BACKOFF_MS;
  }
}
