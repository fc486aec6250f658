package dev.tidemark.flink.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.apache.flink.core.fs.Path;

/**
 * The file that stands for a snapshot in Flink's metadata. Its name is all that a delete is told,
 * so the folder for a sweep follows the snapshot's path, after a tilde and in Base64.
 *
 * @param folder null for a savepoint, and until a checkpoint of the job has been seen there
 */
public record SnapshotFile(SnapshotPath snapshot, CheckpointFolder folder) {
  private static final String SEPARATOR = "~";

  public static SnapshotFile parse(Path path) throws IOException {
    var parts = path.toString().split(SEPARATOR, 2);
    var snapshot = SnapshotPath.parse(parts[0]);
    if (parts.length == 1) {
      return new SnapshotFile(snapshot, null);
    }
    var folder = new String(Base64.getUrlDecoder().decode(parts[1]), StandardCharsets.UTF_8);
    return new SnapshotFile(snapshot, new CheckpointFolder(new Path(folder)));
  }

  public Path path() {
    if (folder == null) {
      return new Path(snapshot.toString());
    }
    var bytes = folder.path().toString().getBytes(StandardCharsets.UTF_8);
    return new Path(snapshot + SEPARATOR + Base64.getUrlEncoder().encodeToString(bytes));
  }
}
