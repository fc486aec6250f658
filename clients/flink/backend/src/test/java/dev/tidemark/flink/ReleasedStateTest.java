package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.ListState;
import org.apache.flink.api.common.state.v2.ListStateDescriptor;
import org.apache.flink.api.common.state.v2.MapState;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.util.CompressionUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the released builds have saved is restored whole.
 *
 * <p>Each fixture has that build's bucket, and Flink's metadata of a checkpoint and two savepoints.
 * They were taken in two shards, after rounds 1 and 2 of a {@link Sample}. That of c591417b had two
 * subtasks. That of 30b3ca48 had three, and {@link RareKinds} too, and a job on async state.
 * Another of 30b3ca48 has one subtask with {@link LongestKeys}.
 */
class ReleasedStateTest {
  @AutoClose private static DevCluster first;
  @AutoClose private static DevCluster second;
  @AutoClose private static DevCluster withLongKeys;

  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final TestJob rocksDb = new TestJob();

  @BeforeAll
  static void startOnTheOldBuckets(@TempDir Path folder) throws Exception {
    first = start("c591417b", folder);
    second = start("30b3ca48", folder);
    withLongKeys = start("30b3ca48-longest-keys", folder);
  }

  private static DevCluster start(String build, Path parent) throws Exception {
    var folder = parent.resolve(build);
    CompressionUtils.extractTarFile("src/test/resources/" + build + ".tar.gz", folder.toString());
    return new DevCluster(folder, "--nodes=1", "--", "--threads=2", "--upgrade-to-format=4");
  }

  private KeyedStateHandle[] handles(DevCluster cluster, String name) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(cluster.folder.resolve(name)))) {
      return Checkpoints.loadCheckpointMetadata(in, getClass().getClassLoader(), name)
          .getOperatorStates()
          .stream()
          .flatMap(operator -> operator.getStates().stream())
          .flatMap(subtask -> subtask.getManagedKeyedState().stream())
          .toArray(KeyedStateHandle[]::new);
    }
  }

  private void configure(DevCluster cluster, String name, int shards) {
    rocksDb.config.set(TidemarkOptions.SYNC, TidemarkOptions.SyncState.ROCKSDB);
    job.config
        .set(TidemarkOptions.NODES, cluster.nodes())
        .set(TidemarkOptions.JOB, name)
        .set(TidemarkOptions.SHARDS, shards);
  }

  @ParameterizedTest
  @CsvSource({"checkpoint,2", "checkpoint,3", "savepoint-of-snapshots,2", "canonical-savepoint,2"})
  void aJobGoesOnFromIt(String name, int shards) throws Exception {
    configure(first, "released", shards);
    var expected = new Sample(rocksDb.sync()).write(1).write(2);
    var subtask = job.sync(handles(first, name));
    var sample = new Sample(subtask);
    assertEquals(expected.read(), sample.read());

    sample.write(3);
    assertEquals(expected.write(3).read(), new Sample(job.sync(job.checkpoint(subtask, 4))).read());
  }

  @ParameterizedTest
  @CsvSource({"checkpoint,3", "checkpoint,1", "savepoint-of-snapshots,2", "canonical-savepoint,2"})
  void soDoesOneWithEveryKindOfState(String name, int parallelism) throws Exception {
    configure(second, "released", 2);
    for (int index = 0; index < parallelism; index++) {
      var peer = rocksDb.sync(index, parallelism);
      var expected = new Sample(peer).write(1).write(2);
      var expectedRare = new RareKinds(peer).write(1).write(2);
      var subtask = job.sync(index, parallelism, handles(second, name));
      var sample = new Sample(subtask);
      assertEquals(expected.read(), sample.read());
      assertEquals(expectedRare.read(), new RareKinds(subtask).read());

      sample.write(3);
      new RareKinds(subtask).write(3);
      var later = job.sync(index, parallelism, job.checkpoint(subtask, 4));
      assertEquals(expected.write(3).read(), new Sample(later).read());
      assertEquals(expectedRare.write(3).read(), new RareKinds(later).read());
    }
  }

  /** Today's rows have keys that are up to 2 bytes longer. */
  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "canonical-savepoint"})
  void soDoesOneWithTheLongestKeys(String name) throws Exception {
    configure(withLongKeys, "released", 1);
    var expected = new LongestKeys(rocksDb.sync(), 0).write(1).write(2);
    var subtask = job.sync(handles(withLongKeys, name));
    var restored = new LongestKeys(subtask, 0);
    assertEquals(expected.read(), restored.read());
    restored.write(3);
    var later = job.sync(job.checkpoint(subtask, 4));
    assertEquals(expected.write(3).read(), new LongestKeys(later, 0).read());
  }

  @Test
  void soDoesOneOnAsyncState() throws Exception {
    configure(second, "released-async", 1);
    var subtask = job.async(handles(second, "async-checkpoint"));
    var expiring = new MapStateDescriptor<>("map", Integer.class, String.class);
    expiring.enableTimeToLive(StateTtlConfig.newBuilder(Sample.TTL).build());
    ValueState<Integer> value = subtask.state(new ValueStateDescriptor<>("value", Integer.class));
    ListState<String> list = subtask.state(new ListStateDescriptor<>("list", String.class));
    MapState<Integer, String> map = subtask.state(expiring);
    for (int key = 0; key < 20; key++) {
      var found = new ArrayList<Object>();
      subtask.record(
          key,
          () -> {
            found.add(value.value());
            list.get().forEach(found::add);
            found.add(map.get(value.value()));
          });
      assertEquals(List.of(key, "a", "b" + key, "c"), found);
    }
  }
}
