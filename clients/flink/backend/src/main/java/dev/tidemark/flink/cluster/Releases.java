package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Failure;
import dev.tidemark.flink.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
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

  /**
   * A refused token or an unknown host may be mended. After so many tries, a day, it is given up.
   */
  private static final int MAX_REFUSALS = 24 * 60;

  private static final Executor LATER = CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES);

  private static final Executor SWEEPS =
      Executors.newCachedThreadPool(new ExecutorThreadFactory("tidemark-sweep"));

  private static final Set<Task> UNCONFIRMED = ConcurrentHashMap.newKeySet();

  private static volatile boolean hasReleased;

  static {
    ShutdownHookUtil.addShutdownHook(Releases::flushAtExit, "Tidemark's releases", LOG);
  }

  private Releases() {}

  /** Does not wait. */
  public static void release(ClientConfig nodes, SnapshotPath path) {
    enqueue(nodes, path).repeat();
  }

  /** For a snapshot that may still be on its way to its node, which would pass over a release. */
  public static void releaseNowAndLater(ClientConfig nodes, SnapshotPath path) {
    release(nodes, path);
    LATER.execute(enqueue(nodes, path)::repeat);
  }

  /** The same in all partitions of the job, for one who does not know which have the snapshot. */
  static void releaseEverywhere(ClientConfig nodes, String job, long id) {
    enqueue(nodes, job, id).repeat();
    LATER.execute(enqueue(nodes, job, id)::repeat);
  }

  private static Task enqueue(ClientConfig nodes, String job, long id) {
    return new Task(
        nodes,
        "the snapshots %016x of %s".formatted(id, job),
        client ->
            client
                .snapshots()
                .partitions(job)
                .thenAcceptAsync(
                    all -> all.forEach(it -> release(nodes, new SnapshotPath(it, id))), SWEEPS));
  }

  private static Task enqueue(ClientConfig nodes, SnapshotPath path) {
    return new Task(
        nodes,
        path.toString(),
        client -> client.snapshots().release(path.partition(), path.id(), true));
  }

  /** Runs it on another thread. If it throws, it is repeated like a release. */
  public static void sweep(
      ClientConfig nodes, String job, ThrowingConsumer<Client, IOException> sweep) {
    new Task(
            nodes,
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
    private final AtomicInteger refusals = new AtomicInteger();

    Task(ClientConfig nodes, String subject, Function<Client, CompletableFuture<Void>> attempt) {
      this.subject = subject;
      this.attempt = attempt;
      // It must not keep a job's own client, with all its memory, after the job's end.
      config =
          new ClientConfig(
              nodes.seeds(),
              Settings.MIN_MEMORY_BYTES,
              nodes.hedgeAfter(),
              nodes.timeout(),
              nodes.credentials());
      UNCONFIRMED.add(this);
      hasReleased = true;
    }

    void repeat() {
      if (UNCONFIRMED.contains(this)) {
        confirm().thenRunAsync(this::repeat, LATER);
      }
    }

    CompletableFuture<Void> confirm() {
      return CompletableFuture.completedFuture(config)
          .thenApply(SharedClient::new)
          .thenCompose(
              shared -> attempt.apply(shared.client).whenComplete((done, thrown) -> shared.close()))
          .handle((done, thrown) -> thrown)
          .thenAccept(this::settle);
    }

    private void settle(Throwable thrown) {
      var cause = thrown == null ? null : ExceptionUtils.stripCompletionException(thrown);
      if (cause != null && UNCONFIRMED.contains(this)) {
        LOG.warn("Could not release {}: {}", subject, cause.getMessage());
      }
      boolean isRefused = cause instanceof Failure failure && failure.isFatal();
      if (cause == null || (isRefused && refusals.incrementAndGet() >= MAX_REFUSALS)) {
        UNCONFIRMED.remove(this);
      }
    }
  }
}
