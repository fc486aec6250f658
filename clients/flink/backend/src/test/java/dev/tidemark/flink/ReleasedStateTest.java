package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.util.CompressionUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the released build c591417b has saved is restored whole.
 *
 * <p>The fixture has that build's bucket, and Flink's metadata of a checkpoint and two savepoints.
 * Two subtasks with a shard each took them, after rounds 1 and 2 of a {@link Sample}.
 */
class ReleasedStateTest {
  @AutoClose private static DevCluster cluster;
  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final TestJob rocksDb = new TestJob();

  @BeforeAll
  static void startOnTheOldBucket(@TempDir Path folder) throws IOException {
    CompressionUtils.extractTarFile("src/test/resources/c591417b.tar.gz", folder.toString());
    cluster = new DevCluster(folder, "--nodes=1", "--", "--threads=2");
  }

  private KeyedStateHandle[] handles(String name) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(cluster.folder.resolve(name)))) {
      return Checkpoints.loadCheckpointMetadata(in, getClass().getClassLoader(), name)
          .getOperatorStates()
          .stream()
          .flatMap(operator -> operator.getStates().stream())
          .flatMap(subtask -> subtask.getManagedKeyedState().stream())
          .toArray(KeyedStateHandle[]::new);
    }
  }

  @ParameterizedTest
  @CsvSource({"checkpoint,2", "checkpoint,3", "savepoint-of-snapshots,2", "canonical-savepoint,2"})
  void aJobGoesOnFromIt(String name, int shards) throws Exception {
    rocksDb.config.set(TidemarkOptions.SYNC, TidemarkOptions.SyncState.ROCKSDB);
    var expected = new Sample(rocksDb.sync()).write(1).write(2);
    job.config
        .set(TidemarkOptions.NODES, cluster.nodes())
        .set(TidemarkOptions.JOB, "released")
        .set(TidemarkOptions.SHARDS, shards);
    var subtask = job.sync(handles(name));
    var sample = new Sample(subtask);
    assertEquals(expected.read(), sample.read());
    sample.write(3);
    assertEquals(expected.write(3).read(), new Sample(job.sync(job.checkpoint(subtask, 4))).read());
  }
}
