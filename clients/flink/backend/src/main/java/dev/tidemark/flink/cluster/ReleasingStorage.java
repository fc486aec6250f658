package dev.tidemark.flink.cluster;

import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.internals.VersionedCalls;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.state.CheckpointMetadataOutputStream;
import org.apache.flink.runtime.state.CheckpointStateOutputStream;
import org.apache.flink.runtime.state.CheckpointStateToolset;
import org.apache.flink.runtime.state.CheckpointStorageAccess;
import org.apache.flink.runtime.state.CheckpointStorageLocation;
import org.apache.flink.runtime.state.CheckpointStorageLocationReference;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.CheckpointedStateScope;
import org.apache.flink.runtime.state.CompletedCheckpointStorageLocation;
import org.apache.flink.runtime.state.StreamStateHandle;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageAccess;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageLocation;

/**
 * The job's checkpoint storage, which also frees snapshots. When the JobManager gives up a
 * checkpoint or a savepoint, it deletes that one's whole folder, with the files that no subtask
 * lived to report. This releases its snapshots at the same moment.
 *
 * <p>Nothing is inferred: the id is drawn for that one attempt, which Flink says has failed.
 */
public final class ReleasingStorage implements CheckpointStorageAccess {
  private final CheckpointStorageAccess files;
  private final Settings settings;
  private final JobID job;
  private final SnapshotIds ids;
  private final ReleaseTargets.Owner owner;
  private final SnapshotSweeper sweeper;
  private final JobManagersRole role;

  public ReleasingStorage(CheckpointStorageAccess files, Settings settings, JobID job)
      throws IOException {
    this.files = files;
    this.settings = settings;
    this.job = job;
    ids = SnapshotIds.of(job, settings);
    owner = new ReleaseTargets.Owner(ids.jobTag(), settings, Set.of());
    ReleaseTargets.addStarting(owner);
    // The tag in the checkpoints of c591417b, which high availability may have recovered.
    int earlierTag = SnapshotIds.ofSubmission(job, settings).jobTag();
    ReleaseTargets.addStarting(new ReleaseTargets.Owner(earlierTag, settings, Set.of()));
    role = JobManagersRole.take(job, settings);
    sweeper = new SnapshotSweeper(settings, job, ids);
  }

  @Override
  public CheckpointStorageLocation initializeLocationForCheckpoint(long checkpoint)
      throws IOException {
    ReleaseTargets.addRunning(owner);
    var location = files.initializeLocationForCheckpoint(checkpoint);
    role.onCheckpoint(checkpoint, location);
    var folder = CheckpointFolder.of(location);
    long id = ids.next(checkpoint);
    return new Location(location, id, folder == null ? null : sweeper.onBegin(folder, id), null);
  }

  @Override
  public CheckpointStorageLocation initializeLocationForSavepoint(long checkpoint, String folder)
      throws IOException {
    ReleaseTargets.addRunning(owner);
    var location = files.initializeLocationForSavepoint(checkpoint, folder);
    if (settings.savepointsAreCanonical()) {
      return new Location(location, SnapshotIds.temporary(), null, null);
    }
    long id = SnapshotIds.forSavepoint();
    var mark =
        files instanceof FsCheckpointStorageAccess own
                && location instanceof FsCheckpointStorageLocation target
            ? sweeper.onBegin(
                new CheckpointFolder(VersionedCalls.checkpointsDirectory(own)),
                id,
                target.getMetadataFilePath())
            : null;
    return new Location(location, id, null, mark);
  }

  @Override
  public CheckpointStreamFactory resolveCheckpointStorageLocation(
      long checkpoint, CheckpointStorageLocationReference reference) throws IOException {
    return files.resolveCheckpointStorageLocation(
        checkpoint, ChosenId.parse(reference).map(ChosenId::location).orElse(reference));
  }

  @Override
  public boolean supportsHighlyAvailableStorage() {
    return files.supportsHighlyAvailableStorage();
  }

  @Override
  public boolean hasDefaultSavepointLocation() {
    return files.hasDefaultSavepointLocation();
  }

  @Override
  public CompletedCheckpointStorageLocation resolveCheckpoint(String pointer) throws IOException {
    var location = files.resolveCheckpoint(pointer);
    var snapshots =
        CompletedLocation.Restored.snapshots(location).stream()
            .map(SnapshotPath::id)
            .collect(Collectors.toSet());
    sweeper.onRestore(snapshots);
    var restorer = new ReleaseTargets.Owner(ids.jobTag(), settings, snapshots);
    ReleaseTargets.add(restorer);
    return new CompletedLocation.Restored(location, restorer);
  }

  @Override
  public void initializeBaseLocationsForCheckpoint() throws IOException {
    files.initializeBaseLocationsForCheckpoint();
    if (files instanceof FsCheckpointStorageAccess own) {
      sweeper.onStart(new CheckpointFolder(VersionedCalls.checkpointsDirectory(own)));
    }
  }

  @Override
  public CheckpointStateOutputStream createTaskOwnedStateStream() throws IOException {
    return files.createTaskOwnedStateStream();
  }

  @Override
  public CheckpointStateToolset createTaskOwnedCheckpointStateToolset() {
    return files.createTaskOwnedCheckpointStateToolset();
  }

  private final class Location implements CheckpointStorageLocation {
    private final CheckpointStorageLocation folder;
    private final long id;

    /** Null for a savepoint, and for a checkpoint in the JobManager's memory. */
    private final ReleaseMark mark;

    /** Null unless it is a savepoint of snapshots. */
    private final SavepointMark savepoint;

    Location(CheckpointStorageLocation folder, long id, ReleaseMark mark, SavepointMark savepoint) {
      this.folder = folder;
      this.id = id;
      this.mark = mark;
      this.savepoint = savepoint;
    }

    @Override
    public CheckpointStorageLocationReference getLocationReference() {
      return new ChosenId(id, folder.getLocationReference()).toReference();
    }

    @Override
    public void disposeOnFailure() throws IOException {
      Releases.releaseEverywhere(settings, id);
      if (mark != null) {
        mark.deleteAfterReleases();
      } else if (savepoint != null) {
        savepoint.deleteAfterReleases();
      }
      folder.disposeOnFailure();
    }

    @Override
    public CheckpointMetadataOutputStream createMetadataOutputStream() throws IOException {
      var metadata = folder.createMetadataOutputStream();
      return new CheckpointCompletion(metadata, () -> finish(metadata));
    }

    private CompletedCheckpointStorageLocation finish(CheckpointMetadataOutputStream metadata)
        throws IOException {
      if (savepoint != null) {
        savepoint.withdraw();
      }
      var completed = metadata.closeAndFinalizeCheckpoint();
      if (mark == null) {
        return completed;
      }
      mark.withdraw();
      sweeper.onComplete(id);
      DeferredReleases.onComplete(job, id);
      return new CompletedLocation.Own(completed, mark, owner);
    }

    @Override
    public CheckpointStateOutputStream createCheckpointStateOutputStream(
        CheckpointedStateScope scope) throws IOException {
      return folder.createCheckpointStateOutputStream(scope);
    }

    @Override
    public boolean canFastDuplicate(StreamStateHandle handle, CheckpointedStateScope scope)
        throws IOException {
      return folder.canFastDuplicate(handle, scope);
    }

    @Override
    public List<StreamStateHandle> duplicate(
        List<StreamStateHandle> handles, CheckpointedStateScope scope) throws IOException {
      return folder.duplicate(handles, scope);
    }
  }
}
