package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.TICKS_PER_TIMEOUT;
import static dev.tidemark.client.route.Constants.TICK_SLACK_SHARE;

import dev.tidemark.client.Clock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Ticks a client's unanswered reads with one timer. Most reads end before their first tick, and a
 * timer for each would wake the clock's thread for every one.
 */
final class Ticker {
  final long tickNanos;

  private final Clock clock;
  private final Set<HedgedRead> reads = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  Ticker(Clock clock, Duration hedgeAfter) {
    this.clock = clock;
    tickNanos = hedgeAfter.toNanos() / TICKS_PER_TIMEOUT;
  }

  void add(HedgedRead read) {
    reads.add(read);
    start();
  }

  void remove(HedgedRead read) {
    reads.remove(read);
  }

  private void start() {
    if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
      clock.schedule(tickNanos, this::run);
    }
  }

  private void run() {
    long nextNanos = tickNanos;
    try {
      for (var read : reads) {
        nextNanos = Math.min(nextNanos, read.tickIfDue());
      }
    } finally {
      isScheduled.set(false);
      if (!reads.isEmpty() && isScheduled.compareAndSet(false, true)) {
        clock.schedule(Math.max(nextNanos, tickNanos / TICK_SLACK_SHARE), this::run);
      }
    }
  }
}
