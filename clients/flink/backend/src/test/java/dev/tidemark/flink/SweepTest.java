package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.snapshotsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.JobLock;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RunnableFuture;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorSubtaskState;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.checkpoint.metadata.CheckpointMetadata;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.CheckpointStorageAccess;
import org.apache.flink.runtime.state.CheckpointStorageLocation;
import org.apache.flink.runtime.state.CompletedCheckpointStorageLocation;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.util.InstantiationUtil;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After crashes, the bucket holds the snapshots of what Flink can restore, and no others. */
class SweepTest {
  private static final SnapshotType NATIVE = SavepointType.savepoint(SavepointFormatType.NATIVE);

  @TempDir private Path folder;
  @AutoClose private final TestJob job = new TestJob();
  private AbstractKeyedStateBackend<Integer> subtask;
  private int number;

  /** Null until the next checkpoint, which makes one as a new JobManager does. */
  private CheckpointStorageAccess jobManager;

  /** The JobManager's side of the checkpoint or savepoint that was begun last. */
  private CheckpointStorageLocation pending;

  /** A checkpoint that the JobManager has completed. */
  private record Completed(
      KeyedStateHandle handle, CompletedCheckpointStorageLocation location, Object rows) {
    /** The JobManager discards it, and dies before a release is durable. */
    void forget() throws Exception {
      location.getMetadataHandle().discardState();
    }

    void discard() throws Exception {
      forget();
      handle.discardState();
      location.disposeStorageLocation();
    }

    void moveTo(Path archive) throws Exception {
      Files.move(
          Path.of(new org.apache.flink.core.fs.Path(location.getExternalPointer()).getPath()),
          archive);
    }
  }

  @BeforeEach
  void start() {
    job.config.set(
        CheckpointingOptions.CHECKPOINTS_DIRECTORY, "file://" + folder.resolve("my checkpoints"));
    job.config.set(TidemarkOptions.NATIVE_SAVEPOINTS, TidemarkOptions.NativeSavepoints.SNAPSHOT);
    subtask = job.sync();
  }

  private KeyedStateHandle unreported() throws Exception {
    new Sample(subtask).write(number + 1);
    return TestJob.finish(begin(CheckpointType.CHECKPOINT));
  }

  /** Does what the JobManager and the task do before the asynchronous part. */
  private RunnableFuture<SnapshotResult<KeyedStateHandle>> begin(SnapshotType type)
      throws Exception {
    if (jobManager == null) {
      jobManager = job.backend().createCheckpointStorage(job.id);
    }
    number++;
    pending =
        type.isSavepoint()
            ? jobManager.initializeLocationForSavepoint(number, folder.toUri().toString())
            : jobManager.initializeLocationForCheckpoint(number);
    var reference = pending.getLocationReference();
    var streams = jobManager.resolveCheckpointStorageLocation(number, reference);
    return subtask.snapshot(number, 0, streams, new CheckpointOptions(type, reference));
  }

  private Completed checkpoint() throws Exception {
    var handle = unreported();
    CompletedCheckpointStorageLocation location;
    try (var out = pending.createMetadataOutputStream()) {
      var operator = TestJob.operatorState(TestJob.KEY_GROUPS);
      operator.putState(0, OperatorSubtaskState.builder().setManagedKeyedState(handle).build());
      Checkpoints.storeCheckpointMetadata(
          new CheckpointMetadata(number, List.of(operator), List.of()), out);
      // As Flink stores it for high availability.
      location = InstantiationUtil.clone(out.closeAndFinalizeCheckpoint());
    }
    job.complete(subtask, number, handle);
    Releases.flush();
    return new Completed(handle, location, new Sample(subtask).read());
  }

  private KeyedStateHandle unreportedSavepoint() throws Exception {
    return TestJob.finish(begin(NATIVE));
  }

  private KeyedStateHandle nativeSavepoint() throws Exception {
    var handle = unreportedSavepoint();
    complete(pending);
    return handle;
  }

  private static CompletedCheckpointStorageLocation complete(CheckpointStorageLocation savepoint)
      throws Exception {
    try (var out = savepoint.createMetadataOutputStream()) {
      return out.closeAndFinalizeCheckpoint();
    }
  }

  /** Ends the job's subtasks and its JobManager. */
  private void end() throws Exception {
    job.end();
    jobManager = null;
  }

  /** Under a new JobManager. */
  private void restore(Completed checkpoint) throws Exception {
    jobManager = null;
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
    job.config.set(CheckpointingOptions.CREATE_CHECKPOINT_SUB_DIR, false);
    var ofAnotherJob = unreported();
    end();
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
  void aSecondSubmissionWithOtherNodesDoesNotEndTheFirstOnesReleases() throws Exception {
    var older = checkpoint();
    var newer = checkpoint();
    var mistyped = new Configuration(job.config);
    mistyped.set(TidemarkOptions.NODES, List.of(DevCluster.shared().page()));
    mistyped.set(TidemarkOptions.REQUEST_TIMEOUT, Duration.ofMillis(100));
    new TidemarkStateBackend(mistyped, getClass().getClassLoader())
        .createCheckpointStorage(new JobID());
    older.discard();
    assertEquals(snapshotsOf(newer.handle), job.storedSnapshots());
  }

  @Test
  void aRetainedCheckpointThatWasMovedOutlivesASweep() throws Exception {
    checkpoint().discard();
    var archived = checkpoint();
    var latest = checkpoint();
    archived.moveTo(folder.resolve("archive"));
    restore(latest);
    checkpoint();
    restore(archived);
  }

  @Test
  void aCheckpointStaysIfItsJobManagerCrashedRightAfterWritingItsMetadata() throws Exception {
    var restored = checkpoint();
    var written = unreported();
    Files.createFile(
        folder.resolve("my checkpoints/%s/chk-%d/_metadata".formatted(job.id, number)));
    restore(restored);
    assertEquals(snapshotsOf(restored.handle, written, checkpoint().handle), job.storedSnapshots());
  }

  @Test
  void aRestoreByHandReleasesWhatWasPendingUnderTheSameNumber() throws Exception {
    var restored = checkpoint();
    unreported();
    end();
    number--;
    job.config.set(StateRecoveryOptions.SAVEPOINT_PATH, restored.location.getExternalPointer());
    restore(restored);
    assertEquals(snapshotsOf(restored.handle, checkpoint().handle), job.storedSnapshots());
  }

  @Test
  void noFileOutlastsTheJobsCheckpoints() throws Exception {
    var restored = checkpoint();
    unreported();
    restore(restored);
    unreported();
    pending.disposeOnFailure();
    checkpoint().discard();
    restored.discard();
    assertEquals(Set.of(), job.storedSnapshots());
    var own = folder.resolve("my checkpoints/" + job.id).toFile();
    DevCluster.await("the marks to go", () -> own.listFiles(File::isFile).length == 0);
  }

  /** Otherwise {@code tidemark backup} could not tell it from one that is not finished. */
  @Test
  void aSavepointOfSnapshotsIsInUnwrittenShardsToo() throws Exception {
    var sample = new Sample(subtask);
    var expected = sample.read();
    var empty = nativeSavepoint();
    sample.write(1);
    assertEquals(snapshotsOf(nativeSavepoint()).size(), snapshotsOf(empty).size());
    assertEquals(expected, new Sample(job.sync(empty)).read());
  }

  @Test
  void aCopyOfASavepointOfSnapshotsOutlivesIt() throws Exception {
    var expected = new Sample(subtask).write(1).read();
    var savepoint = nativeSavepoint();
    var copy = InstantiationUtil.clone(savepoint);
    savepoint.discardState();
    Releases.flush();
    assertEquals(expected, new Sample(job.sync(copy)).read());
  }

  @Test
  void aClaimedCheckpointTakesTheSnapshotsOfARemovedOperatorWithIt() throws Exception {
    var pointer = checkpoint().location.getExternalPointer();
    var claimed =
        job.backend()
            .createCheckpointStorage(job.replaceWith(new JobID()))
            .resolveCheckpoint(pointer);
    claimed.getMetadataHandle().discardState();
    claimed.disposeStorageLocation();
    assertEquals(Set.of(), job.storedSnapshots());
  }

  @Test
  void itsLastRowsReachNeitherAReaderNorTheOperatorIfThatComesBack() throws Exception {
    var none = new Sample(subtask).read();
    var first = checkpoint();
    // Its flush also saves that the first is complete, which readers wait for.
    var last = checkpoint();
    end();
    assertTrue(job.showsRowsToAReader(DevCluster.LIMIT));
    first.discard();
    last.discard();
    assertFalse(job.showsRowsToAReader(Duration.ofSeconds(3)));
    assertEquals(none, new Sample(job.sync()).read());
  }

  @Test
  void disposingOfOneRetainedCheckpointLeavesTheOthers() throws Exception {
    var older = checkpoint();
    var newer = checkpoint();
    end();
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
    end();
    aborted.discardState();
    assertEquals(snapshotsOf(first, second), job.storedSnapshots());
  }

  @Test
  void theEndOfAJobSparesThePendingCheckpointOfItsNextSubmission() throws Exception {
    var first = checkpoint();
    var last = checkpoint();
    first.discard();
    end();
    subtask = job.sync();
    var unfinished = unreported();
    last.discard();
    assertEquals(snapshotsOf(unfinished), job.storedSnapshots());
  }

  /** Flink's local file system takes a folder that it cannot read for one that is not there. */
  @Test
  void aMountThatIsAwayWhileTheTaskManagersAreDownCostsNoCheckpoint() throws Exception {
    var first = checkpoint();
    var older = checkpoint();
    var latest = checkpoint();
    first.discard();
    older.discard();
    end();
    var mount = folder.resolve("my checkpoints");
    var away = Files.move(mount, folder.resolve("away"));
    Releases.flush();
    Files.move(away, mount);
    assertEquals(snapshotsOf(latest.handle), job.storedSnapshots());
    restore(latest);
  }

  @Test
  void theEndOfAJobSparesAFirstCheckpointThatCompletesAfterItsTaskManagerHasDied()
      throws Exception {
    var first = checkpoint();
    var last = checkpoint();
    first.discard();
    end();
    subtask = job.sync();
    var acknowledged = unreported();
    end();
    last.discard();
    assertEquals(snapshotsOf(acknowledged), job.storedSnapshots());
  }

  @Test
  void aLateSweepSparesThePendingCheckpointOfTheNextSubmission() throws Exception {
    number = 10;
    var retained = unreported();
    var late = pending;
    end();
    subtask = job.sync();
    number = 0;
    var unfinished = unreported();
    late.createMetadataOutputStream().closeAndFinalizeCheckpoint();
    assertEquals(snapshotsOf(retained, unfinished), job.storedSnapshots());
  }

  @Test
  void byDefaultACopyOfANativeSavepointOutlivesItAndHoldsNoSnapshot() throws Exception {
    job.config.removeConfig(TidemarkOptions.NATIVE_SAVEPOINTS);
    subtask = job.sync();
    var expected = new Sample(subtask).write(1).read();
    var savepoint = TestJob.snapshot(subtask, 1, NATIVE);
    var copy = InstantiationUtil.clone(savepoint);
    DevCluster.await("the releases", () -> job.storedSnapshots().isEmpty());
    savepoint.discardState();
    assertEquals(expected, new Sample(job.sync(copy)).read());
  }

  @Test
  void aJobThatStartsFromAMovedCheckpointOfItsOwnIdLeavesIt() throws Exception {
    var moved = checkpoint();
    end();
    moved.moveTo(folder.resolve("archive"));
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

  @Test
  void aJobThatEndsRightAfterItsTaskManagersCrashLeavesOnlyItsSavepoint() throws Exception {
    var last = checkpoint();
    var savepoint = nativeSavepoint();
    unreported();
    end();
    pending.disposeOnFailure();
    assertEquals(snapshotsOf(last.handle, savepoint), job.storedSnapshots());
    last.discard();
    assertEquals(snapshotsOf(savepoint), job.storedSnapshots());
  }

  @ParameterizedTest
  @EnumSource
  void aTaskManagersCrashDuringANativeSavepointLeavesNothing(TidemarkOptions.NativeSavepoints kind)
      throws Exception {
    job.config.set(TidemarkOptions.NATIVE_SAVEPOINTS, kind);
    subtask = job.sync();
    var last = checkpoint();
    begin(NATIVE);
    int written = snapshotsOf(last.handle).size();
    DevCluster.await("its snapshots", () -> job.storedSnapshots().size() == 2 * written);
    pending.disposeOnFailure();
    assertEquals(snapshotsOf(last.handle), job.storedSnapshots());
  }

  @Test
  void theNextJobReleasesWhatACanonicalSavepointWasReadingWhenItCrashed() throws Exception {
    var last = checkpoint();
    subtask.savepoint().getSnapshotResources().createKVStateIterator().close();
    job.replaceWith(new JobID());
    restore(last);
    assertEquals(snapshotsOf(last.handle, checkpoint().handle), job.storedSnapshots());
  }

  @Test
  void anAbortSparesTheCheckpointsBeforeAndAfterItAndTheSubtaskGoesOn() throws Exception {
    var before = unreported();
    var aborted = begin(CheckpointType.CHECKPOINT);
    pending.disposeOnFailure();
    var after = unreported();
    // Flink discards what is reported too late.
    TestJob.finish(aborted).discardState();
    var last = checkpoint();
    assertEquals(snapshotsOf(before, after, last.handle), job.storedSnapshots());
    restore(last);
  }

  @Test
  void aLateAbortSparesTheNextSubmissionsSavepointOfTheSameNumber() throws Exception {
    new Sample(subtask).write(1);
    unreportedSavepoint();
    var aborted = pending;
    end();
    subtask = job.sync();
    number = 0;
    var expected = new Sample(subtask).write(2).read();
    var savepoint = nativeSavepoint();
    aborted.disposeOnFailure();
    assertEquals(snapshotsOf(savepoint), job.storedSnapshots());
    assertEquals(expected, new Sample(job.sync(savepoint)).read());
  }

  @Test
  void aSavepointIsNotSweptThoughTheJobManagerTookItForCanonical() throws Exception {
    var last = checkpoint();
    job.config.removeConfig(TidemarkOptions.NATIVE_SAVEPOINTS);
    jobManager = null;
    var savepoint = nativeSavepoint();
    restore(last);
    assertEquals(snapshotsOf(last.handle, savepoint, checkpoint().handle), job.storedSnapshots());
  }

  /** Expected to fail: see docs/known-issues.md. The job never gets a JobManager again. */
  @Test
  void aJobThatEndsRightAfterItsJobManagersCrashLeavesSnapshots() throws Exception {
    var forgotten = checkpoint();
    var last = checkpoint();
    forgotten.forget();
    var lost = unreported();
    end();
    last.discard();
    assertEquals(snapshotsOf(forgotten.handle, lost), job.storedSnapshots());
  }

  @Test
  void aJobManagersCrashDuringASavepointOfSnapshotsLeavesNothing() throws Exception {
    var restored = checkpoint();
    unreportedSavepoint();
    restore(restored);
    var last = checkpoint();
    end();
    restored.discard();
    last.discard();
    assertEquals(Set.of(), job.storedSnapshots());
  }

  @Test
  void aJobManagerThatWakesCannotCompleteASavepointThatWasSwept() throws Exception {
    var restored = checkpoint();
    unreportedSavepoint();
    var late = pending;
    restore(restored);
    checkpoint();
    TestJob.assertFails("has given this savepoint up", () -> complete(late));
  }

  @Test
  void aSavepointThatCompletesJustBeforeTheSweepStaysThoughItIsMoved() throws Exception {
    var restored = checkpoint();
    var handle = unreportedSavepoint();
    var late = pending;
    restore(restored);
    unreported();
    var savepoint = new Completed(handle, complete(late), restored.rows);
    savepoint.moveTo(folder.resolve("archive"));
    checkpoint();
    restore(savepoint);
  }

  @Test
  void aSavepointOutlivesAMarkThatIsCopiedBack() throws Exception {
    var restored = checkpoint();
    var handle = unreportedSavepoint();
    var own = folder.resolve("my checkpoints/" + job.id).toFile();
    var mark = own.listFiles(File::isFile)[0].toPath();
    var copy = Files.readAllBytes(mark);
    var savepoint = new Completed(handle, complete(pending), restored.rows);
    Files.write(mark, copy);
    restore(restored);
    checkpoint();
    restore(savepoint);
  }

  /** As Flink starts one, with periodic checkpoints. */
  private void startJobManager() throws Exception {
    jobManager = job.backend().createCheckpointStorage(job.id);
    jobManager.initializeBaseLocationsForCheckpoint();
  }

  /** A sweep without a checkpoint waits for that. */
  private void endAndFreeTheName() throws Exception {
    end();
    try (var client = new Client(DevCluster.shared().config(Settings.MIN_MEMORY_BYTES))) {
      var onlooker = new JobLock(client, job.config.get(TidemarkOptions.JOB), "an onlooker");
      DevCluster.await("a free name", () -> onlooker.unlock().join().equals(""));
    }
  }

  @Test
  void aSecondSubmissionWithItsIdAndFolderFailsNothingOfARunningJob() throws Exception {
    new Sample(subtask).write(1);
    var savepoint = unreportedSavepoint();
    var slow = pending;
    var checkpoint = unreported();
    startJobManager();
    Releases.flush();
    complete(slow);
    complete(pending);
    assertEquals(snapshotsOf(savepoint, checkpoint), job.storedSnapshots());
  }

  @Test
  void theNextJobManagerSweepsThoughItCompletesNoCheckpoint() throws Exception {
    var forgotten = checkpoint();
    var last = checkpoint();
    forgotten.forget();
    unreportedSavepoint();
    unreported();
    endAndFreeTheName();
    startJobManager();
    assertEquals(snapshotsOf(last.handle), job.storedSnapshots());
    restore(last);
  }

  @Test
  void aJobManagerThatWakesCannotCompleteACheckpointThatWasSwept() throws Exception {
    checkpoint();
    unreported();
    endAndFreeTheName();
    startJobManager();
    Releases.flush();
    TestJob.assertFails("has given this checkpoint up", () -> complete(pending));
  }

  @Test
  void aCheckpointThatCompletesBesideAnotherJobManagerStaysThoughItIsMoved() throws Exception {
    var handle = unreported();
    var rows = new Sample(subtask).read();
    endAndFreeTheName();
    startJobManager();
    var completed = new Completed(handle, complete(pending), rows);
    completed.moveTo(folder.resolve("archive"));
    Releases.flush();
    restore(completed);
  }

  @Test
  void aMountThatIsAwayDuringASweepCostsNoCheckpoint() throws Exception {
    var written = unreported();
    Files.createFile(
        folder.resolve("my checkpoints/%s/chk-%d/_metadata".formatted(job.id, number)));
    endAndFreeTheName();
    startJobManager();
    Files.move(folder.resolve("my checkpoints"), folder.resolve("away"));
    assertEquals(snapshotsOf(written), job.storedSnapshots());
  }

  /** Its JobManager crashed between writing its metadata and deleting its mark. */
  @Test
  void theCheckpointThatAJobStartsFromStaysThoughItIsMarkedAndMoved() throws Exception {
    var moved = checkpoint();
    var path = snapshotsOf(moved.handle).iterator().next();
    var id = path.substring(path.lastIndexOf('/') + 1);
    Files.createFile(folder.resolve("my checkpoints/%s/tidemark-release-%s".formatted(job.id, id)));
    endAndFreeTheName();
    moved.moveTo(folder.resolve("archive"));
    startJobManager();
    jobManager.resolveCheckpoint(folder.resolve("archive").toString());
    assertEquals(snapshotsOf(moved.handle), job.storedSnapshots());
  }

  /**
   * Expected to fail: see docs/known-issues.md. An earlier jar wrote no marks, and a savepoint's
   * goes just before its metadata is written. Each looks like one that was completed and moved.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasPendingWithoutAMarkLeavesItsSnapshots(boolean isSavepoint) throws Exception {
    var restored = checkpoint();
    var lost = isSavepoint ? unreportedSavepoint() : unreported();
    var own = folder.resolve("my checkpoints/" + job.id).toFile();
    Files.delete(own.listFiles(File::isFile)[0].toPath());
    restore(restored);
    assertEquals(snapshotsOf(restored.handle, lost, checkpoint().handle), job.storedSnapshots());
  }
}
