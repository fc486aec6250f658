package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.assertFails;
import static dev.tidemark.flink.TestJob.snapshot;
import static dev.tidemark.flink.TestJob.snapshotsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.util.ExceptionUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
  private static final SnapshotType NATIVE = SavepointType.savepoint(SavepointFormatType.NATIVE);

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

  @Test
  void statesThatAJobHasNotRegisteredStayInItsCheckpoints() throws Exception {
    var expected = sample.write(1).read();
    var second = job.checkpoint(job.sync(job.checkpoint(subtask, 1)), 2);
    job.sharedState.unregisterUnusedState(2);
    assertEquals(snapshotsOf(second), job.storedSnapshots());
    assertEquals(expected, new Sample(job.sync(second)).read());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreUnderANewNameOrWithOtherShardsCopiesTheRows(boolean renames) throws Exception {
    sample.write(1).write(2);
    var savepoint = snapshot(subtask, 1, NATIVE);
    var expected = sample.write(3).read();
    if (renames) {
      job.config.set(TidemarkOptions.JOB, DevCluster.newJob());
    } else {
      job.config.set(TidemarkOptions.SHARDS, 3);
    }
    var copy = job.checkpoint(job.sync(savepoint), 2);
    savepoint.discardState();
    assertEquals(snapshotsOf(copy), job.storedSnapshots());
    assertEquals(expected, new Sample(job.sync(copy)).write(3).read());
  }

  @Test
  void anIdleShardSharesOnlyTheSnapshotOfItsLatestCheckpointOnceThatIsConfirmed() throws Exception {
    var expected = sample.write(1).read();
    var unconfirmed = snapshot(subtask, 1, CheckpointType.CHECKPOINT);
    var confirmed = job.checkpoint(subtask, 2);
    assertTrue(Collections.disjoint(snapshotsOf(unconfirmed), snapshotsOf(confirmed)));
    var aborted = snapshot(subtask, 3, CheckpointType.CHECKPOINT);
    assertEquals(snapshotsOf(confirmed), snapshotsOf(aborted));
    var later =
        List.of(
            snapshot(subtask, 4, NATIVE),
            snapshot(subtask, 5, CheckpointType.FULL_CHECKPOINT),
            snapshot(subtask, 6, CheckpointType.CHECKPOINT));
    for (var handle : later) {
      assertTrue(Collections.disjoint(snapshotsOf(handle), snapshotsOf(confirmed)));
      handle.discardState();
    }
    unconfirmed.discardState();
    aborted.discardState();
    assertEquals(snapshotsOf(confirmed), job.storedSnapshots());
    assertEquals(expected, new Sample(job.sync(confirmed)).read());
  }

  @Test
  void discardedCheckpointsLeaveNoSnapshotAndCannotBeRestored() throws Exception {
    sample.write(1);
    var first = job.checkpoint(subtask, 1);
    job.checkpoint(subtask, 2);
    job.sharedState.unregisterUnusedState(2);
    assertEquals(snapshotsOf(first), job.storedSnapshots());
    job.sharedState.unregisterUnusedState(3);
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
  void theSnapshotsThatADeadSubtaskNeverReportedAreReleasedAndNoOthers() throws Exception {
    sample.write(1);
    var restored = job.checkpoint(subtask, 1);
    sample.write(2);
    snapshot(subtask, 2, CheckpointType.CHECKPOINT);
    var savepoint = snapshot(subtask, 3, NATIVE);

    var own = job.id;
    job.replaceWith(new JobID());
    var ofAnotherRun = snapshot(job.sync(restored), 2, CheckpointType.CHECKPOINT);
    job.replaceWith(own);

    var kept =
        snapshotsOf(restored, savepoint, ofAnotherRun, job.checkpoint(job.sync(restored), 4));
    DevCluster.await("the sweep", () -> kept.containsAll(job.storedSnapshots()));
    assertEquals(kept, job.storedSnapshots());
  }

  @Test
  void snapshotsThatADeadJobManagerForgotAreReleasedButNotThoseOfAnUnclaimedCheckpoint()
      throws Exception {
    sample.write(1);
    var unclaimed = snapshot(subtask, 1, CheckpointType.CHECKPOINT);
    var attempt = job.sync(unclaimed);
    var forgotten = snapshot(attempt, 2, CheckpointType.FULL_CHECKPOINT);
    var successor = job.sync(job.checkpoint(attempt, 3));
    var number = new AtomicLong(3);
    while (number.get() < 8) {
      job.checkpoint(successor, number.incrementAndGet());
    }
    assertTrue(job.storedSnapshots().containsAll(snapshotsOf(forgotten)), "Flink may retain it");
    DevCluster.await(
        "the sweep",
        () -> {
          var last = job.checkpoint(successor, number.incrementAndGet());
          job.sharedState.unregisterUnusedState(number.get());
          var stored = job.storedSnapshots();
          assertTrue(stored.containsAll(snapshotsOf(unclaimed, last)));
          return stored.equals(snapshotsOf(unclaimed, last));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatStopsRightAfterItsRecoveryFirstReleasesWhatWasLost(boolean isCanonical)
      throws Exception {
    sample.write(1);
    job.checkpoint(subtask, 1);
    sample.write(2);
    var restored = job.checkpoint(subtask, 2);
    sample.write(3);
    subtask.savepoint();
    snapshot(subtask, 4, CheckpointType.CHECKPOINT);

    var successor = job.sync(restored);
    var kept =
        new HashSet<>(snapshotsOf(restored, snapshot(successor, 5, CheckpointType.CHECKPOINT)));
    if (isCanonical) {
      TestJob.canonicalSavepoint(successor);
    } else {
      kept.addAll(snapshotsOf(snapshot(successor, 6, NATIVE)));
    }
    successor.notifyCheckpointComplete(6);
    if (isCanonical) {
      DevCluster.await(
          "the savepoint's own release", () -> kept.containsAll(job.storedSnapshots()));
    }
    assertEquals(kept, job.storedSnapshots());
  }

  /**
   * A JobManager that has recovered a checkpoint never deletes its shared state, unless it was
   * claimed.
   */
  @Test
  void aStopReleasesTheRestoredCheckpointIfALaterOneHasCompleted() throws Exception {
    sample.write(1);
    var successor = job.sync(job.checkpoint(subtask, 1));
    var kept = snapshotsOf(job.checkpoint(successor, 2), snapshot(successor, 3, NATIVE));
    successor.notifyCheckpointComplete(3);
    assertEquals(kept, job.storedSnapshots());
  }

  @ParameterizedTest
  @CsvSource({
    "false,/other/chk-20",
    "false,/savepoint-0a-1b/",
    "true,/job/chk-2/_metadata",
    "true,/renamed"
  })
  void aStopBeforeAnyCheckpointReleasesOlderOnesUnlessTheRestoreWasByHand(
      boolean isByHand, String path) throws Exception {
    sample.write(1);
    var older = job.checkpoint(subtask, 1);
    sample.write(2);
    var restored = job.checkpoint(subtask, 2);
    job.config.set(StateRecoveryOptions.SAVEPOINT_PATH, path);
    var successor = job.sync(restored);
    var savepoint = snapshot(successor, 3, NATIVE);
    successor.notifyCheckpointComplete(3);
    assertEquals(
        snapshotsOf(isByHand ? older : restored, restored, savepoint), job.storedSnapshots());
  }

  /** Expected to fail: see docs/known-issues.md. Flink retains it, since the job has not ended. */
  @Test
  void aStopThatFailsAfterItsSavepointLosesAnOlderCheckpoint() throws Exception {
    sample.write(1);
    var older = job.checkpoint(subtask, 1);
    sample.write(2);
    var successor = job.sync(job.checkpoint(subtask, 2));
    snapshot(successor, 3, NATIVE);
    successor.notifyCheckpointComplete(3);
    var refusal =
        ExceptionUtils.stringifyException(assertThrows(Exception.class, () -> job.sync(older)));
    assertTrue(refusal.contains("has no snapshot"), refusal);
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
}
