package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.snapshotsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.flink.cluster.Releases;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageAccess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After crashes, the bucket holds the snapshots of what Flink can restore, and no others. */
class SweepTest {
  @TempDir private Path folder;
  @AutoClose private final TestJob job = new TestJob();
  private AbstractKeyedStateBackend<Integer> subtask = job.sync();
  private int number;

  /** A checkpoint that the JobManager has completed. */
  private record Completed(KeyedStateHandle handle, Path metadata, Object rows) {
    /** The JobManager discards it, and dies before a release is durable. */
    void forget() throws Exception {
      Files.delete(metadata);
    }

    void discard() throws Exception {
      forget();
      handle.discardState();
    }
  }

  private KeyedStateHandle unreported() throws Exception {
    new Sample(subtask).write(++number);
    var root = new org.apache.flink.core.fs.Path(folder.resolve("my checkpoints").toUri());
    var options = TestJob.options(CheckpointType.CHECKPOINT);
    var streams =
        new FsCheckpointStorageAccess(root, null, job.id, 1 << 20, 1 << 20)
            .initializeLocationForCheckpoint(number);
    return TestJob.finish(subtask.snapshot(number, 0, streams, options));
  }

  private Completed checkpoint() throws Exception {
    var handle = unreported();
    var metadata = folder.resolve("my checkpoints/%s/chk-%d/_metadata".formatted(job.id, number));
    Files.createFile(metadata);
    job.complete(subtask, number, handle);
    Releases.flush();
    return new Completed(handle, metadata, new Sample(subtask).read());
  }

  private KeyedStateHandle nativeSavepoint() throws Exception {
    return TestJob.snapshot(subtask, ++number, SavepointType.savepoint(SavepointFormatType.NATIVE));
  }

  private void restore(Completed checkpoint) throws Exception {
    subtask = job.sync(checkpoint.handle);
    assertEquals(checkpoint.rows, new Sample(subtask).read());
  }

  @Test
  void aStopThatFailsAfterItsSavepointLeavesAllRetainedCheckpoints() throws Exception {
    var older = checkpoint();
    var newer = checkpoint();
    restore(newer);
    var savepoint = nativeSavepoint();
    subtask.notifyCheckpointComplete(number);
    assertEquals(snapshotsOf(older.handle, newer.handle, savepoint), job.storedSnapshots());
    restore(older);
  }

  @Test
  void theFirstCheckpointAfterACrashReleasesWhatWasLostAndNothingElse() throws Exception {
    var ofAnotherJob = unreported();
    job.replaceWith(new JobID());
    subtask = job.sync();
    var forgotten = checkpoint();
    var older = checkpoint();
    var restored = checkpoint();
    forgotten.forget();
    var savepoint = nativeSavepoint();
    subtask.savepoint();
    unreported();

    restore(restored);
    var first = checkpoint();
    assertEquals(
        snapshotsOf(ofAnotherJob, older.handle, restored.handle, savepoint, first.handle),
        job.storedSnapshots());
  }

  @Test
  void aJobThatEndsRightAfterACrashLeavesOnlyItsSavepoint() throws Exception {
    var forgotten = checkpoint();
    var last = checkpoint();
    forgotten.forget();
    var savepoint = nativeSavepoint();
    unreported();
    job.end();
    last.discard();
    assertEquals(snapshotsOf(savepoint), job.storedSnapshots());
  }

  @Test
  void aJobThatEndsAfterTwoCrashesInARowLeavesNothing() throws Exception {
    var first = checkpoint();
    var second = checkpoint();
    first.discard();
    restore(second);
    var third = checkpoint();
    second.forget();
    unreported();
    job.end();
    third.discard();
    assertEquals(Set.of(), job.storedSnapshots());
  }

  @Test
  void disposingOfOneRetainedCheckpointLeavesTheOthers() throws Exception {
    var older = checkpoint();
    var newer = checkpoint();
    job.end();
    newer.discard();
    assertEquals(snapshotsOf(older.handle), job.storedSnapshots());
    restore(older);
  }

  @Test
  void aTaskManagerThatCannotSeeTheJobManagersFolderReleasesNothing() throws Exception {
    var first = unreported();
    job.complete(subtask, number, first);
    var second = unreported();
    job.complete(subtask, number, second);
    Releases.flush();
    var aborted = unreported();
    job.end();
    aborted.discardState();
    assertEquals(snapshotsOf(first, second), job.storedSnapshots());
  }

  @Test
  void theEndOfAJobSparesThePendingCheckpointOfItsNextSubmission() throws Exception {
    var first = checkpoint();
    var last = checkpoint();
    first.discard();
    job.end();
    subtask = job.sync();
    var pending = unreported();
    last.discard();
    assertEquals(snapshotsOf(pending), job.storedSnapshots());
  }

  @Test
  void aJobThatStartsFromAMovedCheckpointOfItsOwnIdLeavesIt() throws Exception {
    var moved = checkpoint();
    job.end();
    var copy = Files.move(moved.metadata, folder.resolve("_metadata"));
    job.config.set(StateRecoveryOptions.SAVEPOINT_PATH, copy.toString());
    restore(moved);
    assertEquals(snapshotsOf(moved.handle, checkpoint().handle), job.storedSnapshots());
  }

  @Test
  void aSweepSparesTheSnapshotsThatACanonicalSavepointIsReading() throws Exception {
    new Sample(subtask).write(++number);
    subtask.savepoint();
    number++;
    int written = snapshotsOf(checkpoint().handle).size();
    assertEquals(2 * written, job.storedSnapshots().size());
  }

  /** Expected to fail: see docs/known-issues.md. No delete of Flink's shows that the job ended. */
  @Test
  void aJobThatCrashesAndEndsBeforeItsSecondCheckpointLeavesSnapshots() throws Exception {
    var only = checkpoint();
    var lost = unreported();
    job.end();
    only.discard();
    assertEquals(snapshotsOf(lost), job.storedSnapshots());
  }

  /**
   * Expected to fail: see docs/known-issues.md. A savepoint that is missing may have been moved.
   */
  @Test
  void aCrashDuringANativeSavepointLeavesItsSnapshots() throws Exception {
    var restored = checkpoint();
    var lost = nativeSavepoint();
    restore(restored);
    var last = checkpoint();
    job.end();
    restored.discard();
    last.discard();
    assertEquals(snapshotsOf(lost), job.storedSnapshots());
  }
}
