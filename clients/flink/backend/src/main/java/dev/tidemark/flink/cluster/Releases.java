package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Failure;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.ShutdownHookUtil;
import org.apache.flink.util.concurrent.ExecutorThreadFactory;
import org.apache.flink.util.concurrent.FutureUtils;
import org.apache.flink.util.function.ThrowingConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases and sweeps snapshots in the background, for the whole process.
 *
 * <p>A release is repeated until a node confirms that it is durable, and once more when the process
 * exits. It costs a PUT. Letting it wait for the next flush would save that, but a crash within the
 * minute could then lose it.
 */
public final class Releases {
  private static final Logger LOG = LoggerFactory.getLogger(Releases.class);

  /** Flink usually discards a job's checkpoints within this time of its end. */
  private static final Duration DISCARD_TIME = Duration.ofSeconds(1);

  private static final Executor LATER = CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES);

  private static final Executor SWEEPS =
      Executors.newCachedThreadPool(new ExecutorThreadFactory("tidemark-sweep"));

  private static final Map<String, ClientConfig> CONFIGS_BY_JOB = new ConcurrentHashMap<>();
  private static final Set<Task> UNCONFIRMED = ConcurrentHashMap.newKeySet();

  /**
   * For the snapshots of a job that has not run here: a savepoint's, or those of an earlier name.
   */
  private static volatile ClientConfig defaultConfig;

  private static volatile boolean hasReleased;

  static {
    ShutdownHookUtil.addShutdownHook(Releases::flushAtExit, "Tidemark's releases", LOG);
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
    enqueue(path).repeat();
  }

  /** For a snapshot that may still be on its way to its node, which would pass over a release. */
  public static void releaseNowAndLater(SnapshotPath path) {
    release(path);
    LATER.execute(enqueue(path)::repeat);
  }

  /** The same in all partitions of the job, for one who does not know which have the snapshot. */
  static void releaseEverywhere(String job, long id) {
    enqueue(job, id).repeat();
    LATER.execute(enqueue(job, id)::repeat);
  }

  private static Task enqueue(String job, long id) {
    return new Task(
        job,
        "the snapshots %016x of %s".formatted(id, job),
        client ->
            client
                .snapshots()
                .partitions(job)
                .thenAcceptAsync(
                    all -> all.forEach(it -> release(new SnapshotPath(it, id))), SWEEPS));
  }

  private static Task enqueue(SnapshotPath path) {
    return new Task(
        path.partition().getJob(),
        path.toString(),
        client -> client.snapshots().release(path.partition(), path.id(), true));
  }

  /** Runs it on another thread. If it throws, it is repeated like a release. */
  public static void sweep(String job, ThrowingConsumer<Client, IOException> sweep) {
    new Task(
            job,
            "the lost snapshots of " + job,
            client -> FutureUtils.runAsync(() -> sweep.accept(client), SWEEPS))
        .repeat();
  }

  /** A job may just have ended, and Flink may not even have begun to discard its checkpoints. */
  private static void flushAtExit() throws InterruptedException {
    if (hasReleased) {
      Thread.sleep(DISCARD_TIME.toMillis());
      flush();
    }
  }

  /** Tries to make all releases so far durable, and waits for that. */
  public static void flush() {
    var first = Set.copyOf(UNCONFIRMED);
    confirmAll(first.stream());
    // Those that the first have added.
    confirmAll(UNCONFIRMED.stream().filter(task -> !first.contains(task)));
  }

  private static void confirmAll(Stream<Task> tasks) {
    tasks.map(Task::confirm).toList().forEach(CompletableFuture::join);
  }

  private static final class Task {
    private final String subject;
    private final ClientConfig config;
    private final Function<Client, CompletableFuture<Void>> attempt;

    Task(String job, String subject, Function<Client, CompletableFuture<Void>> attempt) {
      this.subject = subject;
      this.attempt = attempt;
      config = CONFIGS_BY_JOB.getOrDefault(job, defaultConfig);
      if (config == null) {
        throw new IllegalConfigurationException(
            "to release %s, set tidemark.nodes in this process's config.yaml", subject);
      }
      UNCONFIRMED.add(this);
      hasReleased = true;
    }

    void repeat() {
      if (UNCONFIRMED.contains(this)) {
        confirm().thenRunAsync(this::repeat, LATER);
      }
    }

    CompletableFuture<Void> confirm() {
      var shared = new SharedClient(config);
      var sent = attempt.apply(shared.client);
      return sent.handle((done, thrown) -> thrown)
          .thenAccept(
              thrown -> {
                shared.close();
                settle(thrown);
              });
    }

    private void settle(Throwable thrown) {
      var cause = thrown == null ? null : ExceptionUtils.stripCompletionException(thrown);
      if (cause != null && UNCONFIRMED.contains(this)) {
        LOG.warn("Could not release {}: {}", subject, cause.getMessage());
      }
      if (cause == null || (cause instanceof Failure failure && failure.isFatal())) {
        UNCONFIRMED.remove(this);
      }
    }
  }
}
