package dev.tidemark.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Stands still until a test moves it, and runs its timers on that test's thread. */
final class ManualClock implements Clock {
  private record Due(long nanos, long order, Runnable task) {}

  private final PriorityQueue<Due> timers =
      new PriorityQueue<>(Comparator.comparingLong(Due::nanos).thenComparingLong(Due::order));
  private volatile long now;
  private long scheduled;

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public synchronized Timer schedule(long delayNanos, Runnable task) {
    var due = new Due(now + delayNanos, scheduled++, task);
    timers.add(due);
    return () -> cancel(due);
  }

  private synchronized void cancel(Due due) {
    timers.remove(due);
  }

  @Override
  public void waitOn(Object monitor, long limitNanos) throws InterruptedException {
    var timer =
        schedule(
            limitNanos,
            () -> {
              synchronized (monitor) {
                monitor.notifyAll();
              }
            });
    monitor.wait();
    timer.cancel();
  }

  synchronized boolean hasDueTimer() {
    return !timers.isEmpty() && timers.peek().nanos <= now;
  }

  /** Runs what is due now, and no other timer. */
  void jump(Duration time) {
    advance(Duration.ZERO);
    now += time.toNanos();
  }

  void advance(Duration time) {
    long end = now + time.toNanos();
    for (var due = next(end); due != null; due = next(end)) {
      due.task.run();
    }
  }

  private synchronized Due next(long end) {
    var due = timers.isEmpty() || timers.peek().nanos > end ? null : timers.remove();
    now = due == null ? end : Math.max(now, due.nanos);
    return due;
  }

  @Override
  public long wallMs() {
    return SYSTEM.wallMs();
  }
}
