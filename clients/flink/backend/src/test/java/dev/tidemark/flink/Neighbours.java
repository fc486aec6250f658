package dev.tidemark.flink;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;

/**
 * Other jobs on a TaskManager with the least memory, which fill their write-back caches and then
 * idle. One leaves the caches of a test's job 512 KiB, and two leave them nothing.
 */
public final class Neighbours implements AutoCloseable {
  private static final AtomicInteger CLIENTS = new AtomicInteger();

  final List<TestJob> jobs = new ArrayList<>();
  final List<AbstractKeyedStateBackend<Integer>> subtasks = new ArrayList<>();

  /** Jobs share a client, and whatever memory it has grown to, unless their timeouts differ. */
  private final Duration timeout = DevCluster.LIMIT.plusMillis(CLIENTS.incrementAndGet());

  /** Makes the job with these settings share the neighbours' memory, which no other test has. */
  public Configuration join(Configuration job) {
    return job.set(TidemarkOptions.MEMORY, new MemorySize(Settings.MIN_MEMORY_BYTES))
        .set(TidemarkOptions.REQUEST_TIMEOUT, timeout);
  }

  public void add(int count) throws Exception {
    for (int added = 0; added < count; added++) {
      var job = new TestJob();
      jobs.add(job);
      join(job.config).set(TidemarkOptions.SHARDS, 1);
      var subtask = job.sync();
      subtasks.add(subtask);
      fill(subtask);
    }
  }

  /** Writes more than all caches may have. */
  static void fill(AbstractKeyedStateBackend<Integer> subtask) throws Exception {
    var state =
        subtask.getPartitionedState(
            "", StringSerializer.INSTANCE, new ValueStateDescriptor<>("filling", byte[].class));
    for (int key = 0; key < 500; key++) {
      subtask.setCurrentKey(key);
      state.update(new byte[10_000]);
    }
  }

  @Override
  public void close() throws Exception {
    for (var job : jobs) {
      job.close();
    }
  }
}
