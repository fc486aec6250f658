package dev.tidemark.flink.cluster;

import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.IOException;
import java.util.List;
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

/**
 * The job's checkpoint storage, with one addition. When the JobManager gives up a checkpoint or a
 * savepoint, it deletes that one's whole folder, with the files that no subtask lived to report.
 * This releases its snapshots at the same moment.
 *
 * <p>Nothing is inferred: the id is drawn for that one attempt, which Flink says has failed.
 */
public record ReleasingStorage(CheckpointStorageAccess files, Settings settings, SnapshotIds ids)
    implements CheckpointStorageAccess {
  @Override
  public CheckpointStorageLocation initializeLocationForCheckpoint(long checkpoint)
      throws IOException {
    return location(files.initializeLocationForCheckpoint(checkpoint), ids.next(checkpoint));
  }

  @Override
  public CheckpointStorageLocation initializeLocationForSavepoint(long checkpoint, String folder)
      throws IOException {
    return location(
        files.initializeLocationForSavepoint(checkpoint, folder),
        settings.savepointsAreCanonical() ? SnapshotIds.temporary() : SnapshotIds.forSavepoint());
  }

  private Location location(CheckpointStorageLocation folder, long id) {
    ReleaseTargets.addRunning(settings, ids);
    return new Location(folder, settings, id);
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
    return files.resolveCheckpoint(pointer);
  }

  @Override
  public void initializeBaseLocationsForCheckpoint() throws IOException {
    files.initializeBaseLocationsForCheckpoint();
  }

  @Override
  public CheckpointStateOutputStream createTaskOwnedStateStream() throws IOException {
    return files.createTaskOwnedStateStream();
  }

  @Override
  public CheckpointStateToolset createTaskOwnedCheckpointStateToolset() {
    return files.createTaskOwnedCheckpointStateToolset();
  }

  private record Location(CheckpointStorageLocation folder, Settings settings, long id)
      implements CheckpointStorageLocation {
    @Override
    public CheckpointStorageLocationReference getLocationReference() {
      return new ChosenId(id, folder.getLocationReference()).toReference();
    }

    @Override
    public void disposeOnFailure() throws IOException {
      Releases.releaseEverywhere(
          settings.client(Settings.MIN_MEMORY_BYTES), settings.get(TidemarkOptions.JOB), id);
      folder.disposeOnFailure();
    }

    @Override
    public CheckpointMetadataOutputStream createMetadataOutputStream() throws IOException {
      return folder.createMetadataOutputStream();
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
