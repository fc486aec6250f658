package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.flink.config.TidemarkOptions;
import java.time.Duration;
import java.util.List;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that catches exceptions cannot go on from a change of its state that stopped half way. */
class FailedCallTest {
  @AutoClose
  private static final DevCluster DEV =
      new DevCluster("--nodes=1", "--", "--threads=2", "--lease=60s");

  @AutoClose private final TestJob job = new TestJob();

  private static ListState<String> list(AbstractKeyedStateBackend<Integer> subtask, String name)
      throws Exception {
    subtask.setCurrentKey(1);
    return subtask.getPartitionedState(
        "", StringSerializer.INSTANCE, new ListStateDescriptor<>(name, String.class));
  }

  /** The first fails in its {@code clear}, and the second in the migration that removes its TTL. */
  @ParameterizedTest
  @ValueSource(strings = {"plain list", "expiring list"})
  void anOutageFailsTheTaskAndAllLaterCallsAndCheckpoints(String state) throws Exception {
    assumeTrue(TestJob.MIGRATES_TTL || state.startsWith("plain"));
    job.config.set(TidemarkOptions.NODES, DEV.nodes()).set(TidemarkOptions.SHARDS, 1);
    var first = job.sync();
    var expected = new Sample(first).write(1).read();
    var checkpoint = job.checkpoint(first, 1);
    job.config.set(TidemarkOptions.REQUEST_TIMEOUT, Duration.ofSeconds(5));
    var subtask = job.sync(checkpoint);
    job.config.set(TidemarkOptions.REQUEST_TIMEOUT, DevCluster.LIMIT);

    DEV.signalNode("STOP", DEV.nodes().get(0));
    var caught = assertThrows(Failure.class, () -> list(subtask, state).clear());
    DEV.signalNode("CONT", DEV.nodes().get(0));

    assertFails("an earlier call", () -> job.checkpoint(subtask, 2));
    assertFails("an earlier call", () -> TestJob.canonicalSavepoint(subtask));
    assertFails("an earlier call", () -> list(subtask, state).get());
    assertEquals(List.of(caught), job.taskFailures);
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
  }
}
