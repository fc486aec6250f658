package dev.tidemark.flink.cluster;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Failure;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.ShutdownHookUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases snapshots in the background, for the whole process.
 *
 * <p>A release first goes with its partition's next flush, which costs no PUT. It is repeated after
 * a minute, and from then on until a node confirms that it is durable. A process that exits in good
 * order repeats the unconfirmed ones first.
 */
public final class Releases {
  private static final Logger LOG = LoggerFactory.getLogger(Releases.class);

  /** A little more than a node lets a release wait for a flush. */
  private static final Executor AFTER_NEXT_FLUSH =
      CompletableFuture.delayedExecutor(65, TimeUnit.SECONDS);

  private static final Map<String, ClientConfig> CONFIGS_BY_JOB = new ConcurrentHashMap<>();
  private static final Set<Release> UNCONFIRMED = ConcurrentHashMap.newKeySet();

  /**
   * For the snapshots of a job that has not run here: a savepoint's, or those of an earlier name.
   */
  private static volatile ClientConfig defaultConfig;

  static {
    ShutdownHookUtil.addShutdownHook(Releases::flush, "Tidemark's releases", LOG);
  }

  private Releases() {}

  /** Says how this process reaches the nodes of the job that {@code settings} name. */
  public static synchronized void configureJob(Settings settings) {
    var config = settings.client(Settings.MIN_MEMORY_BYTES);
    CONFIGS_BY_JOB.put(settings.get(TidemarkOptions.JOB), config);
    if (defaultConfig == null) {
      defaultConfig = config;
    }
  }

  static synchronized void configureProcess(Settings settings) {
    if (settings.get(TidemarkOptions.NODES) != null) {
      defaultConfig = settings.client(Settings.MIN_MEMORY_BYTES);
    }
  }

  /** Does not wait. */
  public static void release(SnapshotPath path) {
    var config = CONFIGS_BY_JOB.getOrDefault(path.partition().getJob(), defaultConfig);
    if (config == null) {
      throw new IllegalConfigurationException(
          "to release %s, set tidemark.nodes in this process's config.yaml", path);
    }
    var release = new Release(path, new SharedClient(config));
    UNCONFIRMED.add(release);
    release.send(false);
    AFTER_NEXT_FLUSH.execute(release::repeat);
  }

  /** Tries once to make all releases so far durable, and waits for that. */
  public static void flush() {
    UNCONFIRMED.stream().map(Release::confirm).toList().forEach(CompletableFuture::join);
  }

  private record Release(SnapshotPath path, SharedClient shared) {
    CompletableFuture<Void> send(boolean flush) {
      return shared.client.snapshots().release(path.partition(), path.id(), flush);
    }

    void repeat() {
      if (UNCONFIRMED.contains(this)) {
        confirm().thenRunAsync(this::repeat, AFTER_NEXT_FLUSH);
      }
    }

    CompletableFuture<Void> confirm() {
      // Not on the client's own thread, since it may close the client.
      return send(true).handle((done, thrown) -> thrown).thenAcceptAsync(this::settle);
    }

    private void settle(Throwable thrown) {
      var cause = thrown == null ? null : ExceptionUtils.stripCompletionException(thrown);
      if (cause != null && UNCONFIRMED.contains(this)) {
        LOG.warn("Could not release {}: {}", path, cause.getMessage());
      }
      if (cause == null || (cause instanceof Failure failure && failure.isFatal())) {
        UNCONFIRMED.remove(this);
        shared.close();
      }
    }
  }
}
