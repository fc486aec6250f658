package dev.tidemark.flink.cluster;

import dev.tidemark.flink.config.Settings;
import java.net.URI;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.FileSystemFactory;

/** Registers the scheme {@code tidemark}. Flink finds it as a service of the jar. */
public final class SnapshotFileSystemFactory implements FileSystemFactory {
  @Override
  public String getScheme() {
    return SnapshotPath.SCHEME;
  }

  @Override
  public void configure(Configuration config) {
    ReleaseTargets.addProcess(new Settings(config));
    JobManagersRole.prepare(config);
  }

  @Override
  public FileSystem create(URI uri) {
    return new SnapshotFileSystem(uri.resolve("/"));
  }
}
