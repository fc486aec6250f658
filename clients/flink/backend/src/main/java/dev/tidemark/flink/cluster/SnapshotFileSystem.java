package dev.tidemark.flink.cluster;

import dev.tidemark.client.Wire;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.core.fs.BlockLocation;
import org.apache.flink.core.fs.FSDataInputStream;
import org.apache.flink.core.fs.FSDataOutputStream;
import org.apache.flink.core.fs.FileStatus;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.Path;

/**
 * Turns Flink's delete of a checkpoint's file into the release of a snapshot. Flink's metadata can
 * hold only its own kinds of handle, so each snapshot poses as a file. It has no bytes to read.
 */
final class SnapshotFileSystem extends FileSystem {
  /** The second is for a discard that was slow. */
  private static final List<Duration> SWEEP_DELAYS =
      List.of(Releases.DISCARD_TIME, Duration.ofMinutes(1));

  private record Job(CheckpointFolder folder, SnapshotIds ids, String name) {}

  /** The partitions of each job's next sweep, until that begins. */
  private static final Map<Job, Set<Wire.Partition>> UNSWEPT = new HashMap<>();

  private final URI root;

  SnapshotFileSystem(URI root) {
    this.root = root;
  }

  @Override
  public boolean delete(Path path, boolean recursive) throws IOException {
    var file = SnapshotFile.parse(path);
    Releases.release(file.snapshot());
    if (file.folder() != null) {
      var partition = file.snapshot().partition();
      var job =
          new Job(file.folder(), SnapshotIds.containing(file.snapshot().id()), partition.getJob());
      synchronized (UNSWEPT) {
        UNSWEPT.computeIfAbsent(job, SnapshotFileSystem::planSweep).add(partition);
      }
    }
    return true;
  }

  /** Any delete may be a job's last, and Flink gives a state backend no other sign of its end. */
  private static Set<Wire.Partition> planSweep(Job job) {
    var partitions = new HashSet<Wire.Partition>();
    var sweeper = new SnapshotSweeper(job.folder, job.ids, job.name, partitions);
    for (var delay : SWEEP_DELAYS) {
      Releases.sweep(
          job.name,
          delay,
          client -> {
            synchronized (UNSWEPT) {
              UNSWEPT.remove(job, partitions);
            }
            sweeper.sweepIfEnded(client);
          });
    }
    return partitions;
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
