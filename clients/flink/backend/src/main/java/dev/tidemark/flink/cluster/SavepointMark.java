package dev.tidemark.flink.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.Path;

/**
 * A file beside a job's checkpoints, which says that a savepoint of snapshots is pending. It holds
 * the path of that savepoint's metadata.
 *
 * <p>Flink does not stop a deposed JobManager from completing a savepoint. So that one deletes the
 * mark and then looks for a veto, while a sweep writes the veto and then looks for the mark. At
 * least one of them sees the other.
 */
record SavepointMark(CheckpointFolder folder, SnapshotIds job, long id) {
  static List<SavepointMark> list(CheckpointFolder folder, SnapshotIds job) throws IOException {
    return folder.ids(prefix(job)).stream().map(id -> new SavepointMark(folder, job, id)).toList();
  }

  /** Jobs may share a folder, and a savepoint's id does not tell its job. */
  private static String prefix(SnapshotIds job) {
    return "tidemark-savepoint-%06x-".formatted(job.jobTag());
  }

  private Path file() {
    return new Path(folder.path(), prefix(job) + HexFormat.of().toHexDigits(id));
  }

  private Path veto() {
    return file().suffix("-vetoed");
  }

  private FileSystem files() throws IOException {
    return folder.path().getFileSystem();
  }

  void write(Path metadata) throws IOException {
    try (var out = files().create(file(), FileSystem.WriteMode.OVERWRITE)) {
      out.write(metadata.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  boolean exists() throws IOException {
    return files().exists(file());
  }

  private void delete() throws IOException {
    CheckpointFolder.delete(file());
  }

  /** Throws unless the savepoint may complete. */
  void withdraw() throws IOException {
    // A mount that is away would hide both files.
    boolean wasThere = exists();
    delete();
    if (!wasThere || !CheckpointFolder.isAbsent(file()) || !CheckpointFolder.isAbsent(veto())) {
      throw new IOException(
          "a newer JobManager has given this savepoint up, or " + file() + " cannot be reached");
    }
  }

  /** Returns whether the savepoint can never complete. The veto then stays for good. */
  boolean tryVeto() throws IOException {
    if (!exists()) {
      return false;
    }
    files().create(veto(), FileSystem.WriteMode.OVERWRITE).close();
    // This throws if the mark has gone meanwhile.
    try (var in = files().open(file())) {
      var metadata = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      // A copy of the folder may have brought the mark back.
      return !metadata.isEmpty() && CheckpointFolder.isAbsent(new Path(metadata));
    }
  }

  /** In the background, once all releases of its id that have begun are durable. */
  void deleteAfterReleases() {
    Releases.afterReleases(id, file().toString(), this::delete);
  }
}
