package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.READ_REPORT_EVERY_NANOS;

import dev.tidemark.client.Wire;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells a node how long a job's reads take in this worker, and what its slowest tasks wait for, for
 * {@code tidemark status}.
 *
 * <p>The first wait after a report schedules the next one. So a worker sends one request a second
 * for each job, however many tasks it has, and none while they are idle. A report visits only the
 * tasks that have waited.
 */
final class ReadReporter {
  // The protocol fixes these three, in its message ReadTimes.
  private static final int BUCKETS = 21;
  private static final long FIRST_BOUND_NANOS = TimeUnit.MICROSECONDS.toNanos(16);
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  // And these two, in ReportReads.
  private static final int MAX_SLOWEST_TASKS = 8;
  private static final long LEAST_NAMED_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  private record TaskWaits(int task, WaitClock.Report waits) {}

  private final String job;
  private final AtomicLongArray buckets = new AtomicLongArray(BUCKETS);
  private final AtomicLong totalNanos = new AtomicLong();
  private final AtomicLong slow = new AtomicLong();

  /** The tasks of the next report, which is scheduled unless there are none. */
  private List<Router> listed = new ArrayList<>();

  ReadReporter(String job) {
    this.job = job;
  }

  /** Counts a round trip, whether or not it was answered. */
  void note(long tookNanos) {
    long bounds = Math.max(0, tookNanos - 1) / FIRST_BOUND_NANOS;
    buckets.incrementAndGet(Math.min(BUCKETS - 1, Long.SIZE - Long.numberOfLeadingZeros(bounds)));
    totalNanos.addAndGet(tookNanos);
    if (tookNanos > SLOW_NANOS) {
      slow.incrementAndGet();
    }
  }

  /** Has the next report look at {@code router}'s task. */
  synchronized void list(Router router) {
    listed.add(router);
    if (listed.size() == 1) {
      router.clock.schedule(READ_REPORT_EVERY_NANOS, this::report);
    }
  }

  private synchronized List<Router> takeListed() {
    var taken = listed;
    listed = new ArrayList<>();
    return taken;
  }

  /** Sends the counts to the first task's primary, or to its standby if that fails. */
  private void report() {
    var routers = takeListed();
    var built = Wire.ReportReads.newBuilder().setJob(job).setTimes(takeTimes());
    for (var slow : slowest(routers)) {
      built.addSlowestTasks(slow.task);
      Arrays.stream(slow.waits.micros()).forEach(built::addWaitsUs);
    }
    var report = built.build();
    boolean hasRead = report.getTimes().getBucketsList().stream().anyMatch(count -> count > 0);
    if (!hasRead && report.getSlowestTasksCount() == 0) {
      return;
    }
    var route = routers.get(0).route();
    boolean isPrimaryUp = route.primary() != null && !route.primary().liveness.suspect;
    var first = isPrimaryUp ? route.primary() : route.standby();
    var second = isPrimaryUp ? route.standby() : route.primary();
    send(first, report).thenAccept(isTaken -> send(isTaken ? null : second, report));
  }

  private List<TaskWaits> slowest(List<Router> routers) {
    var slow = new ArrayList<TaskWaits>();
    for (var router : routers) {
      var waits = router.waitClock.report(router.clock.nanos());
      if (waits.isWaiting()) {
        list(router);
      }
      if (waits.totalMicros() >= LEAST_NAMED_MICROS) {
        slow.add(new TaskWaits(router.task.getTask(), waits));
      }
    }
    slow.sort(Comparator.comparingLong(it -> -it.waits.totalMicros()));
    return slow.subList(0, Math.min(slow.size(), MAX_SLOWEST_TASKS));
  }

  private Wire.ReadTimes.Builder takeTimes() {
    var times = Wire.ReadTimes.newBuilder().setSlow(slow.getAndSet(0));
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      times.addBuckets(buckets.getAndSet(bucket, 0));
    }
    return times.setTotalUs(TimeUnit.NANOSECONDS.toMicros(totalNanos.getAndSet(0)));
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
