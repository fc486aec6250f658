package dev.tidemark.client;

import java.util.concurrent.ThreadLocalRandom;

/** Waits that double, with jitter. */
public final class Backoff {
  private static final long FIRST_MS = 4;
  private static final long LONGEST_MS = 500;

  private long nextMs = FIRST_MS;

  public void pause() {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(nextMs / 2, nextMs + 1));
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
    nextMs = Math.min(2 * nextMs, LONGEST_MS);
  }

  void reset() {
    nextMs = FIRST_MS;
  }
}
