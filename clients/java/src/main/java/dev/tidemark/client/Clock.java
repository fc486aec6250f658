package dev.tidemark.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** The client's only source of time, so that a test can move it. */
public interface Clock {
  /** The machine's monotonic clock. Its timers share one thread. */
  Clock SYSTEM = new SystemClock();

  /** A task that is waiting for its time. */
  interface Timer {
    void cancel();
  }

  /** As {@link System#nanoTime}. */
  long nanos();

  /** The wall clock, which only ever refuses a timestamp. */
  long wallMs();

  /** Runs {@code task} later, never within this call. Tasks run one at a time, and are short. */
  Timer schedule(long delayNanos, Runnable task);

  /** As {@link Object#wait(long)}: the caller holds {@code monitor}, and may wake early. */
  void waitOn(Object monitor, long limitNanos) throws InterruptedException;

  /** Waits on {@code monitor}, which the caller holds. Returns false on timeout. */
  default boolean await(Object monitor, BooleanSupplier ready, Duration limit)
      throws InterruptedException {
    long deadline = nanos() + limit.toNanos();
    while (!ready.getAsBoolean()) {
      long leftNanos = deadline - nanos();
      if (leftNanos <= 0) {
        return false;
      }
      waitOn(monitor, leftNanos);
    }
    return true;
  }

  /** Completes once the time has passed. */
  default CompletableFuture<Void> after(long delayNanos) {
    var passed = new CompletableFuture<Void>();
    schedule(delayNanos, () -> passed.complete(null));
    return passed;
  }

  /** Completes normally once {@code future} has ended in any way, or the time has passed. */
  default CompletableFuture<Void> afterEither(CompletableFuture<?> future, long limitNanos) {
    var first = new CompletableFuture<Void>();
    future.whenComplete((value, thrown) -> first.complete(null));
    unlessDone(first, limitNanos, () -> first.complete(null));
    return first;
  }

  /** Makes {@code future} fail if it takes longer than the limit, and returns it. */
  default <T> CompletableFuture<T> limit(CompletableFuture<T> future, long limitNanos) {
    unlessDone(future, limitNanos, () -> future.completeExceptionally(new TimeoutException()));
    return future;
  }

  /** Schedules {@code task}, and cancels it when {@code future} ends. */
  default void unlessDone(CompletableFuture<?> future, long delayNanos, Runnable task) {
    if (!future.isDone()) {
      var timer = schedule(delayNanos, task);
      future.whenComplete((value, thrown) -> timer.cancel());
    }
  }
}
