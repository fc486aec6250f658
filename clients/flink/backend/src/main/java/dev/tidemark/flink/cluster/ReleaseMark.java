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

  boolean exists() throws IOException {
    return folder.getFileSystem().exists(file());
  }

  void delete() throws IOException {
    CheckpointFolder.delete(file());
  }

  /** In the background, once all releases of its id that have begun are durable. */
  void deleteAfterReleases() {
    Releases.afterReleases(id, file().toString(), this::delete);
  }
}
