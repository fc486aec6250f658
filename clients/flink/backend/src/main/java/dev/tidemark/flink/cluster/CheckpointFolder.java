package dev.tidemark.flink.cluster;

import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.CHECKPOINT_DIR_PREFIX;
import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.METADATA_FILE_NAME;

import java.io.IOException;
import java.nio.file.Files;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.fs.local.LocalFileSystem;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.filesystem.FsCheckpointStorageLocation;

/**
 * Flink's record of a job's checkpoints. It writes {@code chk-N/_metadata} there to complete one,
 * and deletes that to discard it.
 */
record CheckpointFolder(Path path) {
  /** That of a checkpoint's streams. Null if the JobManager keeps checkpoints in its memory. */
  static CheckpointFolder of(CheckpointStreamFactory streams) {
    return streams instanceof FsCheckpointStorageLocation location
        ? new CheckpointFolder(location.getMetadataFilePath().getParent().getParent())
        : null;
  }

  /** Flink's local file system would take a file that it fails to look up for absent. */
  boolean lacks(long checkpoint) throws IOException {
    var metadata = new Path(new Path(path, CHECKPOINT_DIR_PREFIX + checkpoint), METADATA_FILE_NAME);
    return path.getFileSystem() instanceof LocalFileSystem local
        ? Files.notExists(local.pathToFile(metadata).toPath())
        : !path.getFileSystem().exists(metadata);
  }
}
