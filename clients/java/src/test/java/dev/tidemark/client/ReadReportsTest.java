package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static dev.tidemark.client.route.Constants.READ_REPORT_EVERY_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.transport.PackedAnswer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a worker tells the nodes about the times of its reads. */
class ReadReportsTest {
  private final ScriptedNode node = new ScriptedNode();

  @AfterEach
  void stop() {
    node.close();
  }

  private TestOwner owner(Clock clock) {
    var seeds = List.of(node.address);
    var config =
        new ClientConfig(seeds, 64 << 20, DevCluster.LIMIT, DevCluster.LIMIT, Credentials.NONE);
    return new TestOwner(new Client(config, () -> false, clock), "job", 0);
  }

  @Test
  void theRoundTripsOfOneSecondMakeOneReport() {
    var clock = new ManualClock();
    try (var owner = owner(clock)) {
      for (int micros : List.of(16, 17, 10_000, 10_001)) {
        long started = clock.nanos() - TimeUnit.MICROSECONDS.toNanos(micros);
        owner.partition.router.reportTime(CompletableFuture.completedFuture(null), started);
      }
      clock.advance(Duration.ofNanos(READ_REPORT_EVERY_NANOS));
      DevCluster.await("a report", () -> !node.readReports.isEmpty());
      var times = Wire.ReadTimes.newBuilder().setSlow(1).setTotalUs(20_034);
      times.addAllBuckets(Collections.nCopies(21, 0L));
      times.setBuckets(0, 1).setBuckets(1, 1).setBuckets(10, 2);
      var report = Wire.ReportReads.newBuilder().setJob("job").setTimes(times).build();
      assertEquals(List.of(report), node.readReports);
    }
  }

  @Test
  void aTaskWhoseReadHangsIsNamedEachSecondAndThenWithWhatItWaitedFor() {
    var clock = new ManualClock();
    try (var owner = owner(clock)) {
      var read = new CompletableFuture<PackedAnswer>();
      owner.partition.router.reportTime(read, clock.nanos());
      clock.advance(Duration.ofNanos(READ_REPORT_EVERY_NANOS));
      DevCluster.await("a report", () -> node.readReports.size() == 1);
      clock.advance(Duration.ofMillis(250));
      var times = new PackedAnswer.NodeTimes(1_000_000, 625_000, 0);
      read.complete(new PackedAnswer(0, 0, 0, times, List.of()));
      clock.advance(Duration.ofMillis(750));
      DevCluster.await("another", () -> node.readReports.size() == 2);
      assertEquals(List.of(0), node.readReports.get(0).getSlowestTasksList());
      assertEquals(
          List.of(
              List.of(0L, 0L, 0L, 0L, 1_000_000L, 0L, 0L),
              List.of(50_000L, 75_000L, 125_000L, 0L, 0L, 0L, 0L)),
          node.readReports.stream().map(Wire.ReportReads::getWaitsUsList).toList());
    }
  }

  @Test
  void aSlowGetAndASlowPrefetchAreBothReported() {
    var later = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);
    node.script = request -> ScriptedNode.serve(request).thenApplyAsync(reply -> reply, later);
    try (var owner = owner(Clock.SYSTEM)) {
      DevCluster.flushAndEvict(owner.partition);
      owner.get("a");
      owner.partition.prefetch(List.of(bytes("b"), bytes("c")));
      DevCluster.await(
          "both in reports",
          () -> node.readReports.stream().mapToLong(it -> it.getTimes().getSlow()).sum() == 2);
    }
  }
}
