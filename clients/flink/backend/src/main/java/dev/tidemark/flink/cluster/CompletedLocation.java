package dev.tidemark.flink.cluster;

import dev.tidemark.client.ClientConfig;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.flink.core.fs.FSDataInputStream;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.state.CompletedCheckpointStorageLocation;
import org.apache.flink.runtime.state.PhysicalStateHandleID;
import org.apache.flink.runtime.state.StreamStateHandle;

/**
 * Where a completed checkpoint is, and what else must happen when Flink discards it. With high
 * availability Flink stores these by Java's serialization, so their names and fields must stay. The
 * {@code owner} is null in those of an earlier jar.
 */
interface CompletedLocation extends CompletedCheckpointStorageLocation {
  CompletedCheckpointStorageLocation files();

  void deleteMetadata() throws Exception;

  @Override
  default String getExternalPointer() {
    return files().getExternalPointer();
  }

  @Override
  default StreamStateHandle getMetadataHandle() {
    return new MetadataFile(this);
  }

  /** One of the job's own checkpoints. */
  record Own(CompletedCheckpointStorageLocation files, ReleaseMark mark, ReleaseTargets.Owner owner)
      implements CompletedLocation {
    @Override
    public void deleteMetadata() throws Exception {
      try {
        mark.write();
      } catch (IOException | RuntimeException e) {
        DeferredReleases.forget(mark.id());
        throw e;
      } finally {
        // Flink releases the snapshots in any case, so it must not look restorable.
        files.getMetadataHandle().discardState();
      }
    }

    @Override
    public void disposeStorageLocation() throws IOException {
      DeferredReleases.forget(mark.id());
      // The deletes of its paths could not tell whose copy they meant.
      if (owner != null && ReleaseTargets.of(owner.name(), mark.id()).isEmpty()) {
        Releases.releaseEverywhere(owner.presentSettings(), mark.id());
      }
      mark.deleteAfterReleases();
      files.disposeStorageLocation();
    }
  }

  /**
   * The one that the job was started from, which Flink discards only if the job claims it. Flink
   * drops the handles of operators that the job no longer has, so they are read again.
   */
  record Restored(CompletedCheckpointStorageLocation files, ReleaseTargets.Owner owner)
      implements CompletedLocation {
    @Override
    public void deleteMetadata() throws Exception {
      List<SnapshotPath> snapshots;
      try {
        snapshots = snapshots(files);
      } finally {
        files.getMetadataHandle().discardState();
      }
      snapshots.forEach(it -> SnapshotFileSystem.discard(it, targets(it)));
    }

    private List<ClientConfig> targets(SnapshotPath snapshot) {
      return owner == null
          ? ReleaseTargets.of(snapshot.partition().getJob(), snapshot.id())
          : List.of(ReleaseTargets.nodes(owner.presentSettings()));
    }

    static List<SnapshotPath> snapshots(CompletedCheckpointStorageLocation files)
        throws IOException {
      try (var in = new DataInputStream(files.getMetadataHandle().openInputStream())) {
        var metadata =
            Checkpoints.loadCheckpointMetadata(
                in, Restored.class.getClassLoader(), files.getExternalPointer());
        return SnapshotPath.allIn(metadata.getOperatorStates());
      }
    }

    @Override
    public void disposeStorageLocation() throws IOException {
      files.disposeStorageLocation();
    }
  }

  /** Flink's own handle of {@code _metadata}, but for its discard. */
  record MetadataFile(CompletedLocation checkpoint) implements StreamStateHandle {
    private StreamStateHandle file() {
      return checkpoint.files().getMetadataHandle();
    }

    @Override
    public void discardState() throws Exception {
      checkpoint.deleteMetadata();
    }

    @Override
    public FSDataInputStream openInputStream() throws IOException {
      return file().openInputStream();
    }

    @Override
    public Optional<byte[]> asBytesIfInMemory() {
      return file().asBytesIfInMemory();
    }

    @Override
    public PhysicalStateHandleID getStreamStateHandleID() {
      return file().getStreamStateHandleID();
    }

    @Override
    public long getStateSize() {
      return file().getStateSize();
    }
  }
}
