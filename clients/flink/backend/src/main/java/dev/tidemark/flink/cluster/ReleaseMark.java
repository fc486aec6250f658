package dev.tidemark.flink.cluster;

import java.io.IOException;
import java.io.Serializable;
import java.util.HexFormat;
import java.util.List;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.Path;

/**
 * An empty file beside a job's checkpoints, which says that the snapshots with this id belong to no
 * completed one. It tells the next JobManager what to release after a crash.
 *
 * <p>It exists while the checkpoint is pending, and again from its discard until its releases are
 * durable. A checkpoint's absence would prove nothing, since users move and archive them.
 *
 * <p>A deposed JobManager may still be completing it. So that one writes the metadata and then
 * looks for a veto, while a sweep writes the veto and then looks for the metadata.
 */
record ReleaseMark(Path folder, long id) implements Serializable {
  private static final String PREFIX = "tidemark-release-";

  static List<ReleaseMark> list(Path folder) throws IOException {
    return new CheckpointFolder(folder)
        .ids(PREFIX).stream().map(id -> new ReleaseMark(folder, id)).toList();
  }

  private Path file() {
    return new Path(folder, PREFIX + HexFormat.of().toHexDigits(id));
  }

  void write() throws IOException {
    folder.getFileSystem().create(file(), FileSystem.WriteMode.OVERWRITE).close();
  }

  private Path veto() {
    return file().suffix("-vetoed");
  }

  /** Call it once the metadata is written. Throws unless the checkpoint may count as complete. */
  void withdraw() throws IOException {
    // In this order, since a sweep deletes the mark before its veto.
    if (!CheckpointFolder.isAbsent(veto()) || !folder.getFileSystem().exists(file())) {
      throw new IOException(
          "another JobManager has given this checkpoint up, or " + file() + " cannot be reached");
    }
    CheckpointFolder.delete(file());
  }

  /** Returns whether the mark is still there. From then on, {@link #withdraw} throws. */
  boolean tryVeto() throws IOException {
    boolean isThere = exists();
    if (isThere) {
      folder.getFileSystem().create(veto(), FileSystem.WriteMode.OVERWRITE).close();
    }
    return isThere;
  }

  boolean exists() throws IOException {
    return folder.getFileSystem().exists(file());
  }

  /** In the background, once all releases of its id that have begun are durable. */
  void deleteAfterReleases() {
    Releases.afterReleases(id, file().toString(), () -> CheckpointFolder.delete(file()));
  }

  /** The same, for a mark that was vetoed. */
  void deleteWithVetoAfterReleases() {
    Releases.afterReleases(
        id,
        file().toString(),
        () -> {
          CheckpointFolder.delete(file());
          CheckpointFolder.delete(veto());
        });
  }
}
