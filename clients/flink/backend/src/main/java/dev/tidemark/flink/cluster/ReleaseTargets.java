package dev.tidemark.flink.cluster;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.flink.configuration.IllegalConfigurationException;

/**
 * Which nodes get the release when Flink deletes a snapshot's path, which names none.
 *
 * <p>Several Flink jobs of a session cluster may give one name with different settings, by mistake
 * or for different Tidemark clusters. A restored backup has its original's path, so a release that
 * reached the wrong cluster would destroy another checkpoint.
 */
public final class ReleaseTargets {
  private record FlinkJob(String name, SnapshotIds ids) {}

  /**
   * A job as its checkpoints name it. High availability stores it with them, so that a JobManager
   * that recovers one knows whose it is.
   *
   * @param restored the ids of the snapshots that the job was started from, in that checkpoint only
   */
  record Owner(int jobTag, Settings settings, Set<Long> restored) implements Serializable {
    String name() {
      return settings.get(TidemarkOptions.JOB);
    }

    private FlinkJob job() {
      return new FlinkJob(name(), new SnapshotIds(jobTag));
    }

    /** Unlike {@code settings}, these are never older than the job's JobManager. */
    Settings presentSettings() {
      synchronized (ReleaseTargets.class) {
        return BY_FLINK_JOB.get(job());
      }
    }

    private Object readResolve() {
      add(this);
      return this;
    }
  }

  private static final Map<FlinkJob, Settings> BY_FLINK_JOB = new HashMap<>();
  private static final Map<Long, Set<FlinkJob>> RESTORED_BY = new HashMap<>();
  private static final Set<FlinkJob> HAVE_RUN = new HashSet<>();

  /** A job's settings replace another's only once it runs. */
  private static final Map<String, Settings> BY_NAME = new HashMap<>();

  /** Null unless the process's own settings name nodes. */
  private static Settings process;

  /** For a name that no job has had here. */
  private static Settings fallback;

  private ReleaseTargets() {}

  static synchronized void addProcess(Settings settings) {
    if (settings.get(TidemarkOptions.NODES) != null) {
      process = settings;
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

  static synchronized void addStarting(Owner owner) {
    BY_FLINK_JOB.put(owner.job(), owner.settings);
  }

  static synchronized void add(Owner owner) {
    BY_FLINK_JOB.putIfAbsent(owner.job(), owner.settings);
    owner.restored.forEach(
        id -> RESTORED_BY.computeIfAbsent(id, absent -> new HashSet<>()).add(owner.job()));
  }

  /** For a job that begins a checkpoint, which Flink does only while all its tasks run. */
  static synchronized void addRunning(Owner owner) {
    addStarting(owner);
    BY_NAME.put(owner.name(), owner.settings);
    HAVE_RUN.add(owner.job());
  }

  /**
   * Those of the jobs that took or restored the snapshot, and of the last with its name, whose
   * token or addresses may be newer. None if they may be of different clusters.
   */
  static synchronized List<ClientConfig> of(String name, long id) {
    var latest = BY_NAME.getOrDefault(name, fallback);
    var users = users(name, id);
    if (users.isEmpty() && latest == null) {
      throw new IllegalConfigurationException(
          "to release snapshots of %s, set tidemark.nodes in this process's config.yaml", name);
    }
    if (!users.stream().allMatch(it -> sharesANodeWithEach(it, users))) {
      return List.of();
    }
    var newer =
        Stream.ofNullable(latest)
            .map(ReleaseTargets::nodes)
            .filter(it -> sharesANodeWithEach(it, users));
    return Stream.concat(users.stream(), newer).distinct().toList();
  }

  /** Empty if no job here knows of it or has run under its name. */
  private static List<ClientConfig> users(String name, long id) {
    var users = new ArrayList<Settings>();
    RESTORED_BY.getOrDefault(id, Set.of()).forEach(it -> users.add(BY_FLINK_JOB.get(it)));
    var taker = BY_FLINK_JOB.get(new FlinkJob(name, SnapshotIds.containing(id)));
    if (taker != null) {
      users.add(taker);
    } else {
      // It was taken before this process began, on any of the clusters that it knows.
      HAVE_RUN.stream()
          .filter(it -> name.equals(it.name))
          .map(BY_FLINK_JOB::get)
          .forEach(users::add);
      if (!users.isEmpty() && process != null) {
        users.add(process);
      }
    }
    return users.stream().map(ReleaseTargets::nodes).distinct().toList();
  }

  static ClientConfig nodes(Settings settings) {
    return settings.client(Settings.MIN_MEMORY_BYTES);
  }

  private static boolean sharesANodeWithEach(ClientConfig one, List<ClientConfig> others) {
    return others.stream().noneMatch(it -> Collections.disjoint(it.seeds(), one.seeds()));
  }
}
