package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.ListState;
import org.apache.flink.api.common.state.v2.ListStateDescriptor;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CanonicalSavepointTest {
  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final TestJob rocksDb = new TestJob();

  @BeforeEach
  void useRocksDb() {
    rocksDb.config.set(TidemarkOptions.SYNC, TidemarkOptions.SyncState.ROCKSDB);
  }

  @Test
  void aJobComesFromRocksDbAndGoesBack() throws Exception {
    var origin = rocksDb.sync();
    var sample = new Sample(origin).write(1).write(2);
    var there = TestJob.canonicalSavepoint(origin);
    var back = new KeyedStateHandle[3];
    for (int index = 0; index < back.length; index++) {
      var part = job.sync(index, back.length, there);
      new Sample(part).write(3);
      back[index] = TestJob.canonicalSavepoint(part);
    }
    var expected = sample.write(3).read();
    assertEquals(expected, new Sample(rocksDb.sync(back)).read());
    var unregistered = TestJob.canonicalSavepoint(job.sync(back));
    assertEquals(expected, new Sample(rocksDb.sync(unregistered)).read());
    DevCluster.await("the releases", () -> job.storedSnapshots().isEmpty());
  }

  @Test
  void anAsyncOperatorTakesSyncStateFromRocksDbAndGivesItBack() throws Exception {
    var origin = rocksDb.sync();
    var expected = new Sample(origin).write(1).read();
    var subtask = job.async(TestJob.canonicalSavepoint(origin));
    var descriptor = new ListStateDescriptor<>("expiring list", String.class);
    descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Sample.TTL).build());
    ListState<String> list = subtask.state(descriptor);
    var elements = new ArrayList<String>();
    subtask.record(
        5,
        () -> {
          list.get().forEach(elements::add);
          list.asyncUpdate(elements);
        });
    subtask.drain();
    assertEquals(List.of("a,b", "5/1"), elements);
    var back =
        TestJob.snapshot(subtask.backend, 1, SavepointType.savepoint(SavepointFormatType.NATIVE));
    assertEquals(expected, new Sample(rocksDb.sync(back)).read());
  }

  @Test
  void aSyncOperatorLeavesRocksDbByANativeSavepoint() throws Exception {
    var origin = rocksDb.sync();
    var expected = new Sample(origin).write(1).read();
    var savepoint =
        TestJob.snapshot(origin, 1, SavepointType.savepoint(SavepointFormatType.NATIVE));
    assertEquals(expected, new Sample(job.sync(savepoint)).read());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCheckpointOfRocksDbIsRefusedWithAdvice(boolean isIncremental) throws Exception {
    rocksDb.config.set(CheckpointingOptions.INCREMENTAL_CHECKPOINTS, isIncremental);
    var origin = rocksDb.sync();
    new Sample(origin).write(1);
    var checkpoint = rocksDb.checkpoint(origin, 1);
    TestJob.assertFails("take a canonical savepoint", () -> job.sync(checkpoint));
  }
}
