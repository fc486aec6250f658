package dev.tidemark.client;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** See {@link Clock#SYSTEM}. */
final class SystemClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(SystemClock.class);

  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(1, new DaemonThreads("tidemark-timer"));

  SystemClock() {
    timers.setRemoveOnCancelPolicy(true);
    // The thread ends once no client uses it, so that a job's classes can be unloaded.
    timers.setKeepAliveTime(10, TimeUnit.SECONDS);
    timers.allowCoreThreadTimeOut(true);
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    var scheduled = timers.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  /** The executor would keep what a task throws to itself. */
  private static void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("A timer's task has failed", e);
    }
  }

  @Override
  public void waitOn(Object monitor, long limitNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedWait(monitor, limitNanos);
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }
}
