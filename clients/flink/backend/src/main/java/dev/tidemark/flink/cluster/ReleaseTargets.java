package dev.tidemark.flink.cluster;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.flink.configuration.IllegalConfigurationException;

/**
 * Which nodes get the release when Flink deletes a snapshot's path, which names none.
 *
 * <p>Several Flink jobs of a session cluster may give one name with different settings, by mistake
 * or for different Tidemark clusters. So a job's settings replace another's only once it runs.
 */
public final class ReleaseTargets {
  private record FlinkJob(String name, SnapshotIds ids) {}

  private static final Map<FlinkJob, Settings> BY_FLINK_JOB = new HashMap<>();
  private static final Map<String, Settings> BY_NAME = new HashMap<>();

  /** For a name that no job has had here. */
  private static Settings fallback;

  private ReleaseTargets() {}

  static synchronized void addProcess(Settings settings) {
    if (settings.get(TidemarkOptions.NODES) != null) {
      fallback = settings;
    }
  }

  /** For a job that may never reach its nodes, or get its name. */
  public static synchronized void addSubmitted(Settings settings) {
    BY_NAME.putIfAbsent(settings.get(TidemarkOptions.JOB), settings);
    if (fallback == null) {
      fallback = settings;
    }
  }

  /** For a job that begins a checkpoint, which Flink does only while all its tasks run. */
  static synchronized void addRunning(Settings settings, SnapshotIds ids) {
    var name = settings.get(TidemarkOptions.JOB);
    BY_NAME.put(name, settings);
    BY_FLINK_JOB.put(new FlinkJob(name, ids), settings);
  }

  /**
   * Those of the job that took the snapshot, and of the last with its name, whose addresses may be
   * newer. A cluster that lacks the snapshot passes over its release.
   */
  static synchronized List<ClientConfig> of(SnapshotPath path) {
    var name = path.partition().getJob();
    var latest = BY_NAME.getOrDefault(name, fallback);
    if (latest == null) {
      throw new IllegalConfigurationException(
          "to release %s, set tidemark.nodes in this process's config.yaml", path);
    }
    var taker = BY_FLINK_JOB.get(new FlinkJob(name, SnapshotIds.containing(path.id())));
    return Stream.of(taker, latest)
        .filter(Objects::nonNull)
        .map(it -> it.client(Settings.MIN_MEMORY_BYTES))
        .distinct()
        .toList();
  }
}
