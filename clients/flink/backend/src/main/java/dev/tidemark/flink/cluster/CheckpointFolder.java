package dev.tidemark.flink.cluster;

import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.CHECKPOINT_DIR_PREFIX;
import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.METADATA_FILE_NAME;

import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageLocation;

/**
 * Flink's record of a job's checkpoints. It writes {@code chk-N/_metadata} there to complete one,
 * and deletes that to discard it.
 */
public record CheckpointFolder(Path path) {
  /** That of a checkpoint's streams. Null if the JobManager keeps checkpoints in its memory. */
  public static CheckpointFolder of(CheckpointStreamFactory streams) {
    return streams instanceof FsCheckpointStorageLocation location
        ? new CheckpointFolder(location.getMetadataFilePath().getParent().getParent())
        : null;
  }

  boolean has(long checkpoint) throws IOException {
    return hasMetadata(new Path(path, CHECKPOINT_DIR_PREFIX + checkpoint));
  }

  boolean hasAny() throws IOException {
    FileStatus[] entries;
    try {
      entries = path.getFileSystem().listStatus(path);
    } catch (FileNotFoundException e) {
      return false;
    }
    for (var entry : entries == null ? new FileStatus[0] : entries) {
      if (entry.getPath().getName().startsWith(CHECKPOINT_DIR_PREFIX)
          && hasMetadata(entry.getPath())) {
        return true;
      }
    }
    return false;
  }

  private boolean hasMetadata(Path checkpoint) throws IOException {
    return path.getFileSystem().exists(new Path(checkpoint, METADATA_FILE_NAME));
  }
}
