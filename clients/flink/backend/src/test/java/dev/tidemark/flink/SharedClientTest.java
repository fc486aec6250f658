package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.SpillConfig;
import dev.tidemark.flink.cluster.SharedClient;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.time.Duration;
import java.util.List;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.configuration.TaskManagerOptions;
import org.junit.jupiter.api.Test;

class SharedClientTest {
  private static Client use(int memoryMib) {
    try (var shared =
        SharedClient.forState(
            DevCluster.shared().config(memoryMib << 20), SpillConfig.NO_TAILS, Long.MAX_VALUE)) {
      return shared.client;
    }
  }

  /** The timeout sets it apart from other tests' clients. */
  private static ClientConfig config(int memoryMib, int timeoutSeconds) {
    var timeout = Duration.ofSeconds(timeoutSeconds);
    return new ClientConfig(
        DevCluster.shared().nodes(), memoryMib << 20, timeout, timeout, Credentials.NONE);
  }

  @Test
  void jobsThatDifferOnlyInTheirMemoryShareTheLargest() {
    try (var small = SharedClient.forState(config(20, 101), SpillConfig.NO_TAILS, Long.MAX_VALUE);
        var large = SharedClient.forState(config(30, 101), SpillConfig.NO_TAILS, Long.MAX_VALUE);
        var apart = SharedClient.forState(config(30, 102), SpillConfig.NO_TAILS, Long.MAX_VALUE)) {
      assertSame(small.client.memory(), large.client.memory());
      assertEquals(30 << 20, small.client.memory().budgetBytes());
      assertNotSame(large.client.memory(), apart.client.memory());
    }
  }

  @Test
  void aJobThatTheTaskManagerHasNoRoomForSharesAnothersMemoryAndOutlivesIt() throws Exception {
    try (var first = new TestJob();
        var second = new TestJob()) {
      var all = MemorySize.ofMebiBytes(100);
      for (var job : List.of(first, second)) {
        job.taskManagerConfig.set(TaskManagerOptions.TASK_OFF_HEAP_MEMORY, all);
        job.config.set(TidemarkOptions.MEMORY, all);
        job.config.set(TidemarkOptions.HEDGE_AFTER, Duration.ofMillis(job == first ? 11 : 12));
      }
      first.sync();
      var subtask = second.sync();
      var firstClient = clientOf(first);
      assertSame(firstClient.memory(), clientOf(second).memory());
      first.end();
      firstClient.close();
      new Sample(subtask).write(1);
      second.checkpoint(subtask, 1);
    }
  }

  private static Client clientOf(TestJob job) {
    try (var shared = new SharedClient(new Settings(job.config).client(100 << 20))) {
      return shared.client;
    }
  }

  @Test
  void anIdleClientIsUsedAgainUnlessAnotherHasNeededItsMemory() {
    var first = use(21);
    assertSame(first, use(21));
    use(22);
    assertNotSame(first, use(21));
  }
}
