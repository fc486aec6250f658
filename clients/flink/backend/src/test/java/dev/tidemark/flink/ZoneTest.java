package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.TidemarkOptions;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ZoneTest {
  private static final int KEYS = 40;
  private static final int VALUE_BYTES = 50_000;

  @AutoClose private final TestJob job = new TestJob();

  private static ValueState<byte[]> value(AbstractKeyedStateBackend<Integer> subtask, int key)
      throws Exception {
    subtask.setCurrentKey(key);
    return subtask.getPartitionedState(
        "", StringSerializer.INSTANCE, new ValueStateDescriptor<>("value", byte[].class));
  }

  @Test
  void withTwoZonesNoReadLeavesTheTaskManagersOwnOnceStandbysAreWarm() throws Exception {
    try (var dev =
        new DevCluster(
            "--nodes=2",
            "--",
            "--threads=1",
            "--zone=z{number}",
            "--cache-dir={dir}",
            "--cache-size=256MiB")) {
      DevCluster.await("a job with a primary in the other zone", () -> checkANewJob(dev));
    }
  }

  /**
   * Returns false if no write has left the zone, since the job's primaries all happen to be in it.
   */
  private static boolean checkANewJob(DevCluster dev) throws Exception {
    try (var job = new TestJob()) {
      job.config.set(TidemarkOptions.NODES, dev.nodes());
      job.taskManagerConfig.set(TidemarkOptions.ZONE, " Z1");
      var first = job.sync();
      for (int key = 0; key < KEYS; key++) {
        value(first, key).update(new byte[VALUE_BYTES]);
      }
      var checkpoint = job.checkpoint(first, 1);
      if (job.gauge("crossZoneBytes") <= VALUE_BYTES) {
        return false;
      }
      DevCluster.await(
          "reads within the zone",
          () -> {
            var subtask = job.sync(checkpoint);
            long before = job.gauge("crossZoneBytes");
            for (int key = 0; key < KEYS; key++) {
              assertEquals(VALUE_BYTES, value(subtask, key).value().length);
            }
            subtask.dispose();
            return job.gauge("crossZoneBytes") - before < VALUE_BYTES;
          });
      return true;
    }
  }

  @Test
  void aZoneThatIsMalformedOrSetOnlyForTheJobIsRefused() {
    job.config.set(TidemarkOptions.ZONE, "a");
    assertFails("set tidemark.zone for each TaskManager", job::sync);
    job.taskManagerConfig.set(TidemarkOptions.ZONE, "${ZONE}");
    assertFails("a zone has 1 to 63", job::sync);
  }
}
