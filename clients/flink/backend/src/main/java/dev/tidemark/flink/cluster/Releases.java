package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Snapshots;
import dev.tidemark.client.Wire;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.ShutdownHookUtil;
import org.apache.flink.util.concurrent.ExecutorThreadFactory;
import org.apache.flink.util.concurrent.FutureUtils;
import org.apache.flink.util.function.RunnableWithException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases and sweeps snapshots in the background, for the whole process.
 *
 * <p>A release is repeated until a node confirms that it is durable, and once more when the process
 * exits. That costs PUTs, unless it is one of the {@link DeferredReleases}.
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
    var task = enqueue(nodes, path);
    if (DeferredReleases.tryDefer(path.id(), task::start)) {
      // The job may take no further checkpoint. By then the node has flushed by itself.
      LATER.execute(task::start);
      // If this fails, the task repeats it.
      CompletableFuture.completedFuture(nodes)
          .thenCompose(it -> call(it, own -> own.release(path.partition(), path.id(), false)));
    } else {
      task.repeat();
    }
  }

  /** For a snapshot that may still be on its way to its node, which would pass over a release. */
  public static void releaseNowAndLater(ClientConfig nodes, SnapshotPath path) {
    release(nodes, path);
    LATER.execute(enqueue(nodes, path)::repeat);
  }

  /** The same in all partitions of the job, for one who does not know which have the snapshot. */
  static void releaseEverywhere(Settings settings, long id) {
    var nodes = settings.client(Settings.MIN_MEMORY_BYTES);
    var job = settings.get(TidemarkOptions.JOB);
    enqueue(nodes, job, id).repeat();
    LATER.execute(enqueue(nodes, job, id)::repeat);
  }

  private static Task enqueue(ClientConfig nodes, String job, long id) {
    return new Task(
        id,
        "the snapshots %016x of %s".formatted(id, job),
        () ->
            call(nodes, snapshots -> snapshots.partitions(job))
                .thenAcceptAsync(
                    all -> all.forEach(it -> release(nodes, new SnapshotPath(it, id))), SWEEPS));
  }

  private static Task enqueue(ClientConfig nodes, SnapshotPath path) {
    return new Task(
        path.id(),
        path.toString(),
        () -> call(nodes, snapshots -> snapshots.release(path.partition(), path.id(), true)));
  }

  /** Those that owners before {@code epoch} took only to read them. No handle names one. */
  public static void releaseTemporary(ClientConfig nodes, Wire.Partition partition, long epoch) {
    Consumer<Wire.Snapshot> sweep =
        it -> {
          if (SnapshotIds.isTemporary(it.getId()) && it.getEpoch() < epoch) {
            release(nodes, new SnapshotPath(partition, it.getId()));
          }
        };
    new Task(
            Snapshots.EMPTY,
            "the temporary snapshots of " + Client.show(partition),
            () ->
                call(nodes, snapshots -> snapshots.list(partition))
                    .thenAcceptAsync(all -> all.forEach(sweep), SWEEPS))
        .repeat();
  }

  private static <T> CompletableFuture<T> call(
      ClientConfig nodes, Function<Snapshots, CompletableFuture<T>> request) {
    // It must not keep a job's own client, with all its memory, after the job's end.
    var shared =
        new SharedClient(
            new ClientConfig(
                nodes.seeds(),
                Settings.MIN_MEMORY_BYTES,
                nodes.hedgeAfter(),
                nodes.timeout(),
                nodes.credentials()));
    return request.apply(shared.client.snapshots()).whenComplete((done, thrown) -> shared.close());
  }

  /** Runs it on another thread. If it throws, it is repeated like a release. */
  static void repeat(String subject, RunnableWithException step) {
    new Task(Snapshots.EMPTY, subject, () -> FutureUtils.runAsync(step, SWEEPS)).repeat();
  }

  /** The same, in a minute or when the process exits. */
  static void repeatLater(String subject, RunnableWithException step) {
    LATER.execute(
        new Task(Snapshots.EMPTY, subject, () -> FutureUtils.runAsync(step, SWEEPS))::repeat);
  }

  /**
   * Like {@link #repeat}, once no release of this id is unconfirmed. Never, if it waits for one
   * that is given up.
   */
  static void afterReleases(long id, String subject, RunnableWithException step) {
    UNCONFIRMED.stream()
        .filter(task -> task.id == id)
        .findAny()
        .ifPresentOrElse(
            task -> task.confirmed.thenRun(() -> afterReleases(id, subject, step)),
            () -> repeat(subject, step));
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
    var tried = new HashSet<Task>();
    // Some add others.
    for (var next = List.copyOf(UNCONFIRMED); !next.isEmpty(); ) {
      tried.addAll(next);
      next.stream().map(Task::confirm).toList().forEach(CompletableFuture::join);
      next = UNCONFIRMED.stream().filter(task -> !tried.contains(task)).toList();
    }
  }

  private static final class Task {
    /** What it releases, or {@link Snapshots#EMPTY}. */
    private final long id;

    private final String subject;
    private final Supplier<CompletableFuture<Void>> attempt;
    private final CompletableFuture<Void> confirmed = new CompletableFuture<>();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final AtomicInteger refusals = new AtomicInteger();

    Task(long id, String subject, Supplier<CompletableFuture<Void>> attempt) {
      this.id = id;
      this.subject = subject;
      this.attempt = attempt;
      UNCONFIRMED.add(this);
      hasReleased = true;
    }

    /** As {@link #repeat}, unless it has been started. */
    void start() {
      if (!isStarted.getAndSet(true)) {
        repeat();
      }
    }

    void repeat() {
      if (UNCONFIRMED.contains(this)) {
        confirm().thenRunAsync(this::repeat, LATER);
      }
    }

    CompletableFuture<Void> confirm() {
      return CompletableFuture.completedFuture(attempt)
          .thenCompose(Supplier::get)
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
      if (cause == null) {
        confirmed.complete(null);
      }
    }
  }
}
