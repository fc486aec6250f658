package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.OPEN_WAIT;
import static dev.tidemark.streams.thread.Constants.OPTIONAL_WAITS_PER_POLL_INTERVAL;
import static dev.tidemark.streams.thread.Constants.WAIT_STEP;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.changelog.Replay;
import dev.tidemark.streams.config.JobSettings;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.streams.processor.internals.StreamThread;

/**
 * How long one stream thread waits for an open, for memory, or for a read that it does not give up.
 * To give its tasks up ends no outage, and with transactions it erases their local stores. So such
 * a wait goes on until {@code max.poll.interval.ms} has passed, when the group has taken the tasks.
 */
final class PollDeadline implements Replay.Deadline {
  private final long maxPollNanos;
  private final long timeoutNanos;
  private final long allowanceNanos;

  /** What optional waits have taken since the last poll. */
  private final AtomicLong spentNanos = new AtomicLong();

  private volatile Thread thread;
  private volatile long polledAt = System.nanoTime();

  /** When the stream thread last polled, or went on with a wait of its own. */
  private volatile long seenAt = polledAt;

  PollDeadline(JobSettings settings) {
    maxPollNanos = settings.maxPollInterval().toNanos();
    timeoutNanos = settings.client().timeout().toNanos();
    allowanceNanos = Math.min(OPEN_WAIT.toNanos(), maxPollNanos / OPTIONAL_WAITS_PER_POLL_INTERVAL);
  }

  void notePoll() {
    thread = Thread.currentThread();
    seenAt = polledAt = System.nanoTime();
    spentNanos.set(0);
  }

  /** Whether the stream thread has been told to stop. */
  boolean isStopping() {
    return thread instanceof StreamThread streamThread && !streamThread.isRunning();
  }

  /** For the stream thread: whether a wait is to go on. */
  boolean keepsWaiting() {
    seenAt = System.nanoTime();
    return seenAt - polledAt < maxPollNanos && !isStopping();
  }

  /**
   * The same for the thread that restores, in a wait that began at {@code started}. The stream
   * thread waits for that one before it closes a task, so its silence ends the wait.
   */
  private boolean keepsRestoring(long started) {
    long now = System.nanoTime();
    boolean mayBeAwaited = now - started >= timeoutNanos && now - seenAt >= 2 * timeoutNanos;
    return !mayBeAwaited && now - seenAt < maxPollNanos && !isStopping();
  }

  @Override
  public void await(Predicate<Duration> ready, String whyNot) {
    long started = System.nanoTime();
    while (!ready.test(WAIT_STEP)) {
      if (!(thread == Thread.currentThread() ? keepsWaiting() : keepsRestoring(started))) {
        throw new Failure(Failure.Kind.RETRY, whyNot);
      }
    }
  }

  /**
   * Runs a wait that only saves time, with a limit of {@code wanted} or less. Streams opens or
   * closes all its tasks in one loop, so all such waits between two polls share one allowance.
   */
  <T> T optional(Duration wanted, Function<Duration, T> wait) {
    long started = System.nanoTime();
    long leftNanos = Math.min(wanted.toNanos(), allowanceNanos - spentNanos.get());
    try {
      return wait.apply(Duration.ofNanos(Math.max(0, leftNanos)));
    } finally {
      spentNanos.addAndGet(System.nanoTime() - started);
    }
  }
}
