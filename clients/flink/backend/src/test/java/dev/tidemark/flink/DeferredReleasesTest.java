package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Wire;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ExternalizedCheckpointRetention;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.testutils.CommonTestUtils;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real job with one partition, which keeps one checkpoint. */
class DeferredReleasesTest {
  private static final Semaphore HAS_STATE = new Semaphore(0);

  @TempDir private Path folder;
  private final DevCluster dev = new DevCluster("--nodes=2", "--", "--threads=2");
  private final Client client = new Client(dev.config(Settings.MIN_MEMORY_BYTES));
  private final String name = DevCluster.newJob();
  private MiniCluster flink;
  private JobID job;
  private String latest;
  private Wire.Partition partition;

  @BeforeEach
  @SuppressWarnings("deprecation")
  void start() throws Exception {
    flink = TestFlink.start(new Configuration(), 1);
    var config =
        new Configuration()
            .set(StateBackendOptions.STATE_BACKEND, TidemarkStateBackendFactory.class.getName())
            .set(TidemarkOptions.NODES, dev.nodes())
            .set(TidemarkOptions.JOB, name)
            .set(TidemarkOptions.SHARDS, 1)
            .set(TidemarkOptions.REQUEST_TIMEOUT, DevCluster.LIMIT)
            .set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, folder.toUri().toString())
            .set(CheckpointingOptions.CHECKPOINTING_INTERVAL, Duration.ofDays(1000))
            .set(
                CheckpointingOptions.EXTERNALIZED_CHECKPOINT_RETENTION,
                ExternalizedCheckpointRetention.RETAIN_ON_CANCELLATION);
    var env = new StreamExecutionEnvironment(config).setParallelism(1);
    env.addSource(new FailedJobTest.Runs(), Types.LONG)
        .keyBy(one -> 0, Types.INT)
        .reduce(Long::sum)
        .filter(DeferredReleasesTest::noteState)
        .sinkTo(new DiscardingSink<>());
    job = flink.submitJob(env.getStreamGraph().getJobGraph()).get().getJobID();
    DevCluster.await("the record", HAS_STATE::tryAcquire);
    CommonTestUtils.waitForAllTaskRunning(flink, job, false);
    latest = flink.triggerCheckpoint(job).get();
    partition =
        client.snapshots().partitions(name).get().stream()
            .filter(it -> !client.snapshots().list(it).join().isEmpty())
            .findAny()
            .orElseThrow();
  }

  private static boolean noteState(long count) {
    HAS_STATE.release();
    return true;
  }

  @AfterEach
  void stop() throws Exception {
    try (dev;
        client) {
      flink.close();
      Releases.flush();
    }
  }

  /** The snapshots in the bucket, oldest first. */
  private List<Long> stored() {
    return client.snapshots().list(partition).join().stream().map(Wire.Snapshot::getId).toList();
  }

  private long newest() {
    var stored = stored();
    return stored.get(stored.size() - 1);
  }

  /** Also waits until Flink has discarded the one before, and returns that one's id. */
  private long checkpoint() throws Exception {
    long before = newest();
    var folderBefore = Path.of(URI.create(latest));
    latest = flink.triggerCheckpoint(job).get();
    DevCluster.await("the discard", () -> !Files.exists(folderBefore));
    return before;
  }

  private List<Path> marks() throws Exception {
    try (var files = Files.list(folder.resolve(job.toString()))) {
      return files.filter(it -> it.toString().contains("tidemark-release-")).toList();
    }
  }

  private boolean isMarked(long snapshot) throws Exception {
    return marks().stream().anyMatch(it -> it.toString().endsWith("%016x".formatted(snapshot)));
  }

  @Test
  void aReleaseBecomesDurableWithTheNextSnapshotOrAtTheJobsEnd() throws Exception {
    long earlier = checkpoint();
    int ridden = 0;
    // Nothing shows when a release has reached its node, so one may miss the next snapshot.
    for (int checkpoints = 0; ridden < 3; checkpoints++) {
      assertTrue(checkpoints < 100);
      long released = checkpoint();
      assertTrue(stored().contains(released) && isMarked(released));
      ridden += stored().contains(earlier) ? 0 : 1;
      earlier = released;
    }
    long retained = newest();
    flink.cancelJob(job).get();
    DevCluster.await("the job's end", () -> marks().isEmpty());
    assertEquals(List.of(retained), stored());
  }

  @Test
  void aReleaseThatItsNodeForgetsIsRepeated() throws Exception {
    long released = checkpoint();
    dev.signalNode("KILL", DevCluster.primary(client, partition));
    checkpoint();
    checkpoint();
    DevCluster.await("the mark to go", () -> !isMarked(released));
    assertFalse(stored().contains(released));
  }
}
