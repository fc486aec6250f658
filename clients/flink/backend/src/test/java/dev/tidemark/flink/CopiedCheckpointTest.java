package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.snapshotsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.cluster.ReleaseTargets;
import dev.tidemark.flink.cluster.SnapshotFileSystemFactory;
import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.internals.PrivateField;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorSubtaskState;
import org.apache.flink.runtime.checkpoint.metadata.CheckpointMetadata;
import org.apache.flink.runtime.state.CheckpointStorageAccess;
import org.apache.flink.runtime.state.CheckpointStorageLocationReference;
import org.apache.flink.runtime.state.CompletedCheckpointStorageLocation;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.util.InstantiationUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One JobManager has two jobs of one name, on two Tidemark clusters. The second cluster has the
 * snapshots of the first one's checkpoint too, as after {@code tidemark restore --from}.
 */
class CopiedCheckpointTest {
  @AutoClose
  private static final DevCluster SECOND = new DevCluster("--nodes=1", "--", "--threads=2");

  @TempDir private Path folder;
  @AutoClose private final TestJob first = new TestJob();
  @AutoClose private final TestJob second = new TestJob();
  private CheckpointStorageAccess secondsStorage;
  private KeyedStateHandle handle;
  private CompletedCheckpointStorageLocation original;

  @BeforeEach
  void takeAndCopyACheckpoint() throws Exception {
    first.config.set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, folder.toUri().toString());
    first.submitted.addAll(first.config);
    second.config.addAll(first.config);
    second.config.set(TidemarkOptions.NODES, SECOND.nodes());

    var pending =
        first.backend().createCheckpointStorage(first.id).initializeLocationForCheckpoint(1);
    takeInBothClusters(pending.getLocationReference());
    try (var out = pending.createMetadataOutputStream()) {
      var operator = TestJob.operatorState(TestJob.KEY_GROUPS);
      operator.putState(0, OperatorSubtaskState.builder().setManagedKeyedState(handle).build());
      Checkpoints.storeCheckpointMetadata(
          new CheckpointMetadata(1, List.of(operator), List.of()), out);
      original = out.closeAndFinalizeCheckpoint();
    }
    Files.copy(
        folder.resolve(first.id + "/chk-1/_metadata"),
        Files.createDirectory(folder.resolve("copy")).resolve("_metadata"));
    secondsStorage = second.backend().createCheckpointStorage(second.id);
    secondsStorage.initializeLocationForCheckpoint(2);
  }

  private void takeInBothClusters(CheckpointStorageLocationReference reference) throws Exception {
    var options = new CheckpointOptions(CheckpointType.CHECKPOINT, reference);
    for (var job : List.of(second, first)) {
      var subtask = job.sync();
      new Sample(subtask).write(1);
      handle = TestJob.finish(subtask.snapshot(1, 0, TestJob.streams(), options));
    }
  }

  private CompletedCheckpointStorageLocation startTheSecondFromTheCopy() throws Exception {
    return secondsStorage.resolveCheckpoint(folder.resolve("copy").toString());
  }

  private void discard(CompletedCheckpointStorageLocation checkpoint) throws Exception {
    // As Flink stores it for high availability.
    var recovered = InstantiationUtil.clone(checkpoint);
    recovered.getMetadataHandle().discardState();
    handle.discardState();
    recovered.disposeStorageLocation();
  }

  private void assertStored(Set<String> inFirst, Set<String> inSecond) {
    assertEquals(
        List.of(inFirst, inSecond), List.of(first.storedSnapshots(), second.storedSnapshots()));
  }

  @Test
  void theOriginalsDiscardSparesTheCopy() throws Exception {
    discard(original);
    assertStored(Set.of(), snapshotsOf(handle));
  }

  @Test
  void soItDoesIfAJobHasStartedFromTheCopy() throws Exception {
    startTheSecondFromTheCopy();
    discard(original);
    assertStored(Set.of(), snapshotsOf(handle));
  }

  @Test
  void theDiscardOfAClaimedCopySparesTheOriginal() throws Exception {
    discard(startTheSecondFromTheCopy());
    assertStored(snapshotsOf(handle), Set.of());
  }

  /** Without an id from the JobManager, a subtask draws one as c591417b did. */
  @Test
  void aRecoveredCheckpointOfAnEarlierJarIsStillReleased() throws Exception {
    var subtask = first.sync();
    new Sample(subtask).write(1);
    first.checkpoint(subtask, 2).discardState();
    assertStored(snapshotsOf(handle), snapshotsOf(handle));
  }

  /** {@code flink savepoint --dispose} deletes only the paths, which are the same in both. */
  @Test
  void aDisposalThatMayMeanEitherSparesBoth() throws Exception {
    startTheSecondFromTheCopy();
    handle.discardState();
    assertStored(snapshotsOf(handle), snapshotsOf(handle));
  }

  /** The barrier of a new job's first checkpoint. */
  private CheckpointStorageLocationReference begin(Configuration job) throws Exception {
    return new TidemarkStateBackend(job, getClass().getClassLoader())
        .createCheckpointStorage(new JobID())
        .initializeLocationForCheckpoint(1)
        .getLocationReference();
  }

  /**
   * Flink's paths alone, of a checkpoint in both clusters. Its name is new to the JobManager, until
   * a job runs under it on the second.
   */
  private void disposeOfAnEarlierCheckpoint(TestJob configured) throws Exception {
    var barrier = begin(first.config);
    second.config.set(TidemarkOptions.JOB, DevCluster.newJob());
    first.config.set(TidemarkOptions.JOB, second.config.get(TidemarkOptions.JOB));
    takeInBothClusters(barrier);
    begin(second.config);
    new SnapshotFileSystemFactory().configure(configured.config);
    handle.discardState();
  }

  @Test
  void soDoesOneAfterARestartIfTheJobManagersOwnNodesAreNotItsJobs() throws Exception {
    disposeOfAnEarlierCheckpoint(first);
    assertStored(snapshotsOf(handle), snapshotsOf(handle));
  }

  /** Expected to fail: see docs/known-issues.md. It cannot tell that the original was meant. */
  @Test
  void aJobManagerThatKnowsOnlyTheSecondClusterDisposesOfTheCopy() throws Exception {
    disposeOfAnEarlierCheckpoint(second);
    assertStored(snapshotsOf(handle), Set.of());
  }

  /**
   * Expected to fail: see docs/known-issues.md. It goes only to the addresses of the job that took
   * it, since those of the name's last job might be another cluster's.
   */
  @Test
  void aDisposalMissesNodesWhoseAddressesHaveAllChanged() throws Exception {
    discard(original);
    var atOldAddresses = new CheckpointOptions(CheckpointType.CHECKPOINT, begin(second.config));
    var subtask = first.sync();
    new Sample(subtask).write(1);
    var retained = TestJob.finish(subtask.snapshot(1, 0, TestJob.streams(), atOldAddresses));
    begin(first.config);
    retained.discardState();
    assertEquals(snapshotsOf(retained), first.storedSnapshots());
  }

  /** Other tests share this process. */
  @AfterEach
  void forgetTheJobManagersOwnNodes() {
    new PrivateField(ReleaseTargets.class, "process").set(null, null);
  }
}
