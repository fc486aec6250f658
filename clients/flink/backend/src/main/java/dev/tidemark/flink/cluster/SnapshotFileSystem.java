package dev.tidemark.flink.cluster;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.flink.internals.VersionedFileSystem;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.apache.flink.core.fs.BlockLocation;
import org.apache.flink.core.fs.FSDataInputStream;
import org.apache.flink.core.fs.FSDataOutputStream;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns Flink's delete of a checkpoint's file into the release of a snapshot. Flink's metadata can
 * hold only its own kinds of handle, so each snapshot poses as a file. It has no bytes to read.
 */
final class SnapshotFileSystem extends VersionedFileSystem {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFileSystem.class);

  private final URI root;

  SnapshotFileSystem(URI root) {
    this.root = root;
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    var snapshot = SnapshotPath.parse(path.toString());
    discard(snapshot, ReleaseTargets.of(snapshot.partition().getJob(), snapshot.id()));
    return true;
  }

  /** Flink lets users copy a savepoint, and nothing tells whether this was its last copy. */
  static void discard(SnapshotPath snapshot, List<ClientConfig> targets) {
    if (SnapshotIds.isOfSavepoint(snapshot.id())) {
      LOG.info(
          "Keeping {} for the savepoint's copies. `tidemark snapshot delete` frees it.", snapshot);
    } else if (targets.isEmpty()) {
      LOG.info(
          "Jobs with different tidemark.nodes may each have a copy of {}. Unless one of them is discarding it, free it with `tidemark snapshot delete`.",
          snapshot);
    } else {
      targets.forEach(nodes -> Releases.release(nodes, snapshot));
    }
  }

  @Override
  public URI getUri() {
    return root;
  }

  @Override
  public Path getWorkingDirectory() {
    return new Path(root);
  }

  @Override
  public Path getHomeDirectory() {
    return new Path(root);
  }

  @Override
  public boolean isDistributedFS() {
    return true;
  }

  @Override
  public FileStatus getFileStatus(Path path) throws IOException {
    throw notAFile(path);
  }

  @Override
  public BlockLocation[] getFileBlockLocations(FileStatus file, long start, long length)
      throws IOException {
    throw notAFile(file.getPath());
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    throw notAFile(path);
  }

  @Override
  public FSDataInputStream open(Path path) throws IOException {
    throw notAFile(path);
  }

  @Override
  public FileStatus[] listStatus(Path path) throws IOException {
    throw notAFile(path);
  }

  @Override
  public boolean mkdirs(Path path) throws IOException {
    throw notAFile(path);
  }

  @Override
  public FSDataOutputStream create(Path path, FileSystem.WriteMode mode) throws IOException {
    throw notAFile(path);
  }

  @Override
  public boolean rename(Path from, Path to) throws IOException {
    throw notAFile(from);
  }

  private static IOException notAFile(Path path) {
    return new IOException(
        path
            + " is no file: the scheme only names Tidemark's snapshots. To move a job to another backend, take a canonical savepoint");
  }
}
