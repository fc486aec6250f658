package dev.tidemark.client;

import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff with jitter. */
public final class Backoff {
  private static final long FIRST_MS = 4;
  private static final long LONGEST_MS = 500;

  private long nextMs = FIRST_MS;

  public void pause() {
    pause(nextMs);
    nextMs = Math.min(2 * nextMs, LONGEST_MS);
  }

  /** Waits for between half of {@code longestMs} and all of it. */
  static void pause(long longestMs) {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(longestMs / 2, longestMs + 1));
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
  }

  void reset() {
    nextMs = FIRST_MS;
  }
}
