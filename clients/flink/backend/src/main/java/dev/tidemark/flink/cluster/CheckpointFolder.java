package dev.tidemark.flink.cluster;

import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.CHECKPOINT_DIR_PREFIX;
import static org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess.METADATA_FILE_NAME;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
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

  boolean lacks(long checkpoint) throws IOException {
    return isAbsent(
        new Path(new Path(path, CHECKPOINT_DIR_PREFIX + checkpoint), METADATA_FILE_NAME));
  }

  /** Flink's local file system would take a file that it fails to look up for absent. */
  static boolean isAbsent(Path file) throws IOException {
    return file.getFileSystem() instanceof LocalFileSystem local
        ? Files.notExists(local.pathToFile(file).toPath())
        : !file.getFileSystem().exists(file);
  }

  static void delete(Path file) throws IOException {
    if (!file.getFileSystem().delete(file, false) && file.getFileSystem().exists(file)) {
      throw new IOException("could not delete " + file);
    }
  }

  /** Of the files whose names are this prefix and a snapshot's id. */
  List<Long> ids(String prefix) throws IOException {
    var files = path.getFileSystem().listStatus(path);
    if (files == null) {
      throw new IOException("could not list " + path);
    }
    return Stream.of(files)
        .map(file -> file.getPath().getName())
        .filter(name -> name.matches(prefix + "\\p{XDigit}{16}"))
        .map(name -> HexFormat.fromHexDigitsToLong(name.substring(prefix.length())))
        .toList();
  }
}
