package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.transport.Node.Lane;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
  private static TestOwner withStandby(DevCluster dev, String job) {
    return withStandby(dev.config(64 << 20), job);
  }

  static TestOwner withStandby(ClientConfig config, String job) {
    var owner = new TestOwner(config, job);
    var router = owner.partition.router;
    DevCluster.await(
        "a standby",
        () -> {
          router.refreshInBackground();
          return router.route().standby() != null;
        });
    return owner;
  }

  @Test
  void theStandbyAnswersForAPrimaryThatIsPaused() {
    // No takeover comes within such a lease.
    try (var dev = new DevCluster("--nodes=2", "--", "--threads=2", "--lease=40s");
        var owner = withStandby(dev, DevCluster.newJob())) {
      DevCluster.flushAndEvict(owner.put("a", "1").put("b", "2").commit().partition);
      dev.signalNode("STOP", owner.partition.router.route().primary().address);
      owner.put("c", "3").commit();
      assertEquals("1", owner.get("a"));
      assertEquals(3, owner.keys(Range.ALL).size());
      assertTrue(owner.partition.counters().hedgedReads.sum() > 0);
      assertTrue(owner.partition.counters().standbyReads.sum() > 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"STOP", "KILL"})
  void theStandbyAnswersAnExternalReaderWhoseOffsetItHas(String signal) {
    // No takeover comes within such a lease.
    try (var dev = new DevCluster("--nodes=2", "--", "--threads=2", "--lease=40s");
        var owner = withStandby(dev, DevCluster.newJob())) {
      var partition = owner.put("a", "1").put("b", "2").commit().partition;
      DevCluster.flushAndEvict(partition);
      var route = partition.router.route();
      var report = Wire.Request.newBuilder().setReport(Wire.Report.getDefaultInstance());
      DevCluster.await(
          "the standby to have the rows",
          () -> {
            var reply = route.standby().call(Lane.BULK, report, DevCluster.LIMIT.toNanos()).join();
            return reply.getReport().getStatus().getMetricsOrThrow("rows") == 2;
          });
      dev.signalNode(signal, route.primary().address);
      var reader = owner.client.reader(partition.id(), 2);
      assertEquals("1", new String(reader.getAll(List.of(bytes("a"))).value().get(0)));
      try (var rows = reader.scan(Range.ALL, true).value()) {
        assertEquals("2", new String(rows.next().value));
      }
      assertEquals(route.primary(), partition.router.route().primary());
    }
  }

  @Test
  void thePrimaryHearsThatTheTailsAreFullWhileStorageIsAway() {
    var job = DevCluster.newJob();
    try (var dev = new DevCluster("--nodes=1", "--", "--threads=2");
        var owner = new TestOwner(dev.config(1 << 16), job)) {
      dev.signalStorage("STOP");
      owner.put("k", "v".repeat(1 << 16)).commit();
      var report = Wire.Report.newBuilder().setJob(job).setPartitions(true);
      DevCluster.await(
          "the report",
          () -> {
            var reply =
                owner
                    .partition
                    .router
                    .call(Wire.Request.newBuilder().setReport(report), DevCluster.LIMIT.toNanos())
                    .join();
            return reply.getReport().getPartitionsList().stream()
                .anyMatch(partition -> partition.getHealth().getFullTails() > 0);
          });
    }
  }

  @Test
  void anIdleOwnerSendsItsTailAgainWhenItsPrimaryDies() {
    var job = DevCluster.newJob();
    try (var dev = new DevCluster("--nodes=2", "--", "--threads=2", "--flush-age=600s");
        var owner = withStandby(dev, job)) {
      var partition = owner.put("a", "1").commit().partition;
      assertTrue(partition.drain(DevCluster.LIMIT));
      assertEquals(0, partition.offsets().durable());
      dev.signalNode("KILL", partition.router.route().primary().address);
      DevCluster.await(
          "the next primary", () -> owner.client.describe(partition.state.id).getApplied() == 1);
      assertTrue(partition.counters().resentSegments.sum() > 0);
      try (var next = new TestOwner(dev.config(64 << 20), job)) {
        assertEquals("1", next.get("a"));
      }
    }
  }

  @Test
  void aTaskThatStayedBehindWhenItsSlotMovedReadsAndWritesAsBefore() {
    try (var dev =
            new DevCluster("--nodes=3", "--", "--threads=2", "--slots=1", "--flush-age=200ms");
        var idle = withStandby(dev, DevCluster.newJob());
        var busy = withStandby(dev, DevCluster.newJob())) {
      DevCluster.await("a placement that stays", () -> staysPlacedThroughABusySpell(idle, busy));
      var stale = idle.partition.router.route();
      dev.signalNode("KILL", stale.standby().address);
      DevCluster.await("a standby that lacks it", () -> saves(busy) && copiesLeftBehind(busy) > 0);
      dev.signalNode("KILL", stale.primary().address);
      assertTrue(saves(busy));
      assertEquals(stale, idle.partition.router.route());
      assertEquals("1", idle.get("a"));
      DevCluster.flushAndEvict(idle.put("b", "2").commit().partition);
      assertEquals(List.of("a", "b"), idle.keys(Range.ALL));
    }
  }

  /** A new cluster may still change its standby, when the last node joins. */
  private static boolean staysPlacedThroughABusySpell(TestOwner idle, TestOwner busy) {
    DevCluster.flushAndEvict(idle.put("a", "1").commit().partition);
    // A node finds a task dormant at the second of its sweeps, which are 3 s apart.
    long until = System.nanoTime() + Duration.ofSeconds(10).toNanos();
    DevCluster.await("a busy spell", () -> saves(busy) && System.nanoTime() - until > 0);
    var before = idle.partition.router.route();
    var now = busy.partition.router.route();
    return before.primary().address.equals(now.primary().address)
        && before.standby() != null
        && now.standby() != null
        && before.standby().address.equals(now.standby().address);
  }

  private static boolean saves(TestOwner owner) {
    return owner.put("k", "v").commit().partition.flush(DevCluster.LIMIT);
  }

  private static long copiesLeftBehind(TestOwner owner) {
    var status = Wire.Request.newBuilder().setStatus(Wire.Status.getDefaultInstance());
    var reply = owner.partition.router.call(status, DevCluster.LIMIT.toNanos()).join();
    return reply.getStatus().getMetricsOrThrow("idle_partitions_not_prewarmed");
  }
}
