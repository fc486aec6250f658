package dev.tidemark.example;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** Waiting for other processes. */
public final class Wait {
  /** Long enough for a busy machine. */
  public static final Duration TIMEOUT = Duration.ofMinutes(5);

  private Wait() {}

  public static void until(String what, Callable<Boolean> holds) throws Exception {
    for (long start = System.nanoTime(); !holds.call(); pause(Duration.ofMillis(50))) {
      if (System.nanoTime() - start > TIMEOUT.toNanos()) {
        throw new TimeoutException("waited in vain for " + what);
      }
    }
  }

  public static void pause(Duration duration) {
    try {
      Thread.sleep(duration.toMillis());
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }
}
