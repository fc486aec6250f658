package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.assertFails;
import static dev.tidemark.flink.TestJob.snapshot;
import static dev.tidemark.flink.TestJob.snapshotsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.RunnableFuture;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.util.ExceptionUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
  @AutoClose private final TestJob job = new TestJob();
  private final AbstractKeyedStateBackend<Integer> subtask = job.sync();
  private final Sample sample = new Sample(subtask);

  private RunnableFuture<SnapshotResult<KeyedStateHandle>> begin(long number) throws Exception {
    return subtask.snapshot(
        number, 0, TestJob.streams(), TestJob.options(CheckpointType.CHECKPOINT));
  }

  @Test
  void concurrentCheckpointsEachHoldExactlyTheWritesBeforeTheirBarrier() throws Exception {
    var atFirst = sample.write(1).read();
    var first = begin(1);
    var atSecond = sample.write(2).read();
    var second = begin(2);
    sample.write(3);
    var newer = TestJob.finish(second);
    var older = TestJob.finish(first);
    assertEquals(atFirst, new Sample(job.sync(older)).read());
    assertEquals(atSecond, new Sample(job.sync(newer)).read());
    assertEquals(atSecond, new Sample(job.sync(older)).write(2).read());
  }

  @Test
  void aStartWithoutACheckpointDiscardsEarlierRows() throws Exception {
    var empty = sample.read();
    sample.write(1);
    snapshot(subtask, 1, CheckpointType.CHECKPOINT);
    assertEquals(empty, new Sample(job.sync()).read());
  }

  @Test
  void aJobScalesOutAndIn() throws Exception {
    sample.write(1);
    var handles = new KeyedStateHandle[] {job.checkpoint(subtask, 1)};
    var expected = sample.write(5).write(2).read();
    long number = 1;
    for (int parallelism : new int[] {5, 2}) {
      var next = new KeyedStateHandle[parallelism];
      number++;
      for (int index = 0; index < parallelism; index++) {
        var part = job.sync(index, parallelism, handles);
        new Sample(part).write(parallelism);
        next[index] = job.checkpoint(part, number);
      }
      handles = next;
    }
    assertEquals(expected, new Sample(job.sync(handles)).read());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aParallelismMayCutShards(int shards) throws Exception {
    int[] parallelisms = {4, 3, 3, 5, 2};
    var expected = sample.write(0).write(1).write(2).write(3).write(4).read();
    job.config.set(TidemarkOptions.SHARDS, shards);
    var handles = new KeyedStateHandle[0];
    for (int round = 0; round < parallelisms.length; round++) {
      var subtasks = new ArrayList<AbstractKeyedStateBackend<Integer>>();
      for (int index = 0; index < parallelisms[round]; index++) {
        subtasks.add(job.sync(index, parallelisms[round], handles));
      }
      handles = new KeyedStateHandle[subtasks.size()];
      for (int index = 0; index < handles.length; index++) {
        new Sample(subtasks.get(index)).write(round);
        handles[index] = job.checkpoint(subtasks.get(index), round + 1);
      }
    }
    assertEquals(expected, new Sample(job.sync(handles)).read());
  }

  @Test
  void aStateWithATtlMayBeRegisteredAfterTheFirstCheckpointOfARestore() throws Exception {
    var expected = sample.write(1).read();
    var restored = job.sync(TestJob.canonicalSavepoint(subtask));
    job.checkpoint(restored, 1);
    assertEquals(expected, new Sample(restored).read());
    var idle = (IncrementalRemoteKeyedStateHandle) job.checkpoint(restored, 2);
    assertEquals(idle.getMetaDataStateHandle().getStateSize(), idle.getCheckpointedSize());
  }

  @Test
  void statesThatAJobHasNotRegisteredStayInItsCheckpoints() throws Exception {
    var expected = sample.write(1).read();
    var first = job.checkpoint(subtask, 1);
    var second = job.checkpoint(job.sync(first), 2);
    first.discardState();
    assertEquals(snapshotsOf(second), job.storedSnapshots());
    assertEquals(expected, new Sample(job.sync(second)).read());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreUnderANewNameOrWithOtherShardsCopiesTheRows(boolean renames) throws Exception {
    var origin = job.sync();
    var rows = new Sample(origin).write(1).write(2);
    var original = job.checkpoint(origin, 1);
    var expected = rows.write(3).read();
    if (renames) {
      job.config.set(TidemarkOptions.JOB, DevCluster.newJob());
    } else {
      job.config.set(TidemarkOptions.SHARDS, 3);
    }
    var copy = job.checkpoint(job.sync(original), 2);
    original.discardState();
    assertEquals(snapshotsOf(copy), job.storedSnapshots());
    assertEquals(expected, new Sample(job.sync(copy)).write(3).read());
  }

  @Test
  void discardedCheckpointsLeaveNoSnapshotAndCannotBeRestored() throws Exception {
    var expected = sample.write(1).read();
    var first = job.checkpoint(subtask, 1);
    var idle = job.checkpoint(subtask, 2);
    snapshot(subtask, 3, CheckpointType.CHECKPOINT).discardState();
    first.discardState();
    assertEquals(snapshotsOf(idle), job.storedSnapshots());
    assertEquals(expected, new Sample(job.sync(idle)).read());
    idle.discardState();
    assertEquals(Set.of(), job.storedSnapshots());
    assertFails("snapshot", () -> job.sync(first));
  }

  @Test
  void aCancelledCheckpointReleasesItsSnapshots() throws Exception {
    sample.write(1);
    begin(1).cancel(true);
    var kept = snapshotsOf(job.checkpoint(subtask, 2));
    DevCluster.await("the release", () -> job.storedSnapshots().equals(kept));
  }

  @Test
  void aZombieCannotCheckpointOrChangeItsSuccessorsState() throws Exception {
    var expected = sample.write(1).read();
    var successor = job.sync(job.checkpoint(subtask, 1));
    var thrown =
        assertThrows(
            Exception.class,
            () -> {
              sample.write(2);
              snapshot(subtask, 2, CheckpointType.CHECKPOINT);
            });
    assertEquals(
        Failure.Kind.FENCED,
        ExceptionUtils.findThrowable(thrown, Failure.class).orElseThrow().kind());
    assertEquals(expected, new Sample(job.sync(job.checkpoint(successor, 3))).read());
  }

  @Test
  void theRowsThatALoweredNumberOfShardsLeavesBehindNeverComeBack() throws Exception {
    var count = new ValueStateDescriptor<>("count", Integer.class);
    var subtask = job.sync();
    for (int key = 0; key < 50; key++) {
      subtask.setCurrentKey(key);
      subtask.getPartitionedState("", StringSerializer.INSTANCE, count).update(key);
    }
    var full = job.checkpoint(subtask, 1);
    job.config.set(TidemarkOptions.SHARDS, 1);
    subtask = job.sync(full);
    assertEquals(50, subtask.getKeys("count", "").count());
    subtask.applyToAllKeys("", StringSerializer.INSTANCE, count, (key, state) -> state.clear());
    var cleared = job.checkpoint(subtask, 2);
    job.config.removeConfig(TidemarkOptions.SHARDS);
    assertEquals(0, job.sync(cleared).getKeys("count", "").count());
  }
}
