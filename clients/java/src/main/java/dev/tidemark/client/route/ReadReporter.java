package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.READ_REPORT_EVERY_NANOS;

import dev.tidemark.client.Wire;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells a node how long a job's reads take in this worker, for {@code tidemark status}.
 *
 * <p>The first read after a report schedules the next one. So a worker sends one request a second
 * for each job, however many tasks it has, and none while it reads nothing.
 */
final class ReadReporter {
  // The protocol fixes these three, in its message ReadTimes.
  private static final int BUCKETS = 21;
  private static final long FIRST_BOUND_NANOS = TimeUnit.MICROSECONDS.toNanos(16);
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final String job;
  private final AtomicLongArray buckets = new AtomicLongArray(BUCKETS);
  private final AtomicLong totalNanos = new AtomicLong();
  private final AtomicLong slow = new AtomicLong();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  ReadReporter(String job) {
    this.job = job;
  }

  /** Counts a round trip of {@code router}'s task. */
  void note(Router router, long tookNanos) {
    long bounds = Math.max(0, tookNanos - 1) / FIRST_BOUND_NANOS;
    buckets.incrementAndGet(Math.min(BUCKETS - 1, Long.SIZE - Long.numberOfLeadingZeros(bounds)));
    totalNanos.addAndGet(tookNanos);
    if (tookNanos > SLOW_NANOS) {
      slow.incrementAndGet();
    }
    if (!isScheduled.get() && !isScheduled.getAndSet(true)) {
      router.clock.schedule(READ_REPORT_EVERY_NANOS, () -> report(router.route()));
    }
  }

  /** Sends the counts to the task's primary, or to its standby if that fails. */
  private void report(Router.Route route) {
    isScheduled.set(false);
    var times = Wire.ReadTimes.newBuilder().setSlow(slow.getAndSet(0));
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      times.addBuckets(buckets.getAndSet(bucket, 0));
    }
    times.setTotalUs(TimeUnit.NANOSECONDS.toMicros(totalNanos.getAndSet(0)));
    var report = Wire.ReportReads.newBuilder().setJob(job).setTimes(times).build();
    boolean isPrimaryUp = route.primary() != null && !route.primary().liveness.suspect;
    var first = isPrimaryUp ? route.primary() : route.standby();
    var second = isPrimaryUp ? route.standby() : route.primary();
    send(first, report).thenAccept(isTaken -> send(isTaken ? null : second, report));
  }

  /** Completes with whether the node, which may be null, has taken it. */
  private static CompletableFuture<Boolean> send(Node node, Wire.ReportReads report) {
    if (node == null) {
      return CompletableFuture.completedFuture(false);
    }
    var request = Request.newBuilder().setReportReads(report);
    return node.call(Lane.QUICK, request, READ_REPORT_EVERY_NANOS)
        .handle((reply, thrown) -> thrown == null);
  }
}
