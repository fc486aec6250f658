package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.LOCATE_TIMEOUT_NANOS;
import static dev.tidemark.client.route.Constants.PROBE_PAUSE_MS;
import static dev.tidemark.client.route.Constants.READ_ATTEMPT_NANOS;
import static dev.tidemark.client.route.Constants.REFRESH_EVERY_NANOS;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire;
import dev.tidemark.client.Wire.Locate;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.AdaptiveTimeout;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Finds one task's primary, and follows it when it moves. */
public final class Router {

  /** Either node may be null. */
  public record Route(Node primary, Node standby, long cluster, long version) {}

  /** One try at a call, which may take the time given. */
  public interface Attempt {
    Reply run(long limitNanos) throws CallError;
  }

  private final NodeDirectory nodes;
  private final Locate task;
  private final AdaptiveTimeout quickReads = new AdaptiveTimeout(READ_ATTEMPT_NANOS);
  private final AdaptiveTimeout bulkReads = new AdaptiveTimeout(READ_ATTEMPT_NANOS);
  private volatile Route route = new Route(null, null, 0, 0);
  private CompletableFuture<?> locating = CompletableFuture.completedFuture(null);
  private long nextBackgroundRefresh = System.nanoTime();

  public Router(NodeDirectory nodes, Locate task) {
    this.nodes = nodes;
    this.task = task;
  }

  public Route route() {
    return route;
  }

  /** For an attempt at a read. It outlasts an owner that a slow read has failed. */
  public AdaptiveTimeout readTimeout(Lane lane) {
    return lane == Lane.QUICK ? quickReads : bulkReads;
  }

  /**
   * Adopts {@code told} if it is newer, and returns whether it was. Versions of two clusters cannot
   * be compared: any route of the client's cluster is newer than one of another.
   */
  private synchronized boolean learn(Wire.Route told) {
    long cluster = nodes.cluster();
    if (told.getVersion() == 0 || (told.getCluster() != 0 && told.getCluster() != cluster)) {
      return false;
    }
    boolean newer = route.cluster != cluster || told.getVersion() > route.version;
    if (newer || (told.getVersion() == route.version && route.primary == null)) {
      route =
          new Route(node(told.getPrimary()), node(told.getStandby()), cluster, told.getVersion());
    }
    return newer;
  }

  private Node node(String address) {
    return address.isEmpty() ? null : nodes.node(address);
  }

  public synchronized CompletableFuture<?> refresh() {
    if (locating.isDone()) {
      locating = nodes.locate(task, route.primary).thenAccept(this::learn);
    }
    return locating;
  }

  /** Locates the task again without blocking, unless that was done a moment ago. */
  public synchronized void refreshInBackground() {
    if (System.nanoTime() - nextBackgroundRefresh >= 0) {
      nextBackgroundRefresh = System.nanoTime() + REFRESH_EVERY_NANOS / 2;
      refresh();
    }
  }

  /**
   * The primary has answered under placement {@code version}. If that is newer, waits for the
   * primary's route: other nodes may lag, and an owner that goes idle gets no second notice.
   */
  public void noteVersion(long version) {
    nodes.noteAnswer();
    var known = route;
    if (known.primary != null && (known.cluster != nodes.cluster() || version > known.version)) {
      var learned = nodes.ask(known.primary, task).thenAccept(this::learn);
      CallError.await(learned, LOCATE_TIMEOUT_NANOS);
    }
  }

  /** Sends {@code node} a liveness probe, which it answers from memory, unless one is in flight. */
  void probe(Node node) {
    if (!node.probed.getAndSet(true)) {
      var later =
          CompletableFuture.delayedExecutor(PROBE_PAUSE_MS, TimeUnit.MILLISECONDS, Runnable::run);
      Runnable end = () -> node.probed.set(false);
      var answered = nodes.ask(node, task).thenAccept(this::learn).thenRun(end);
      answered.exceptionallyCompose(thrown -> CompletableFuture.runAsync(end, later));
    }
  }

  /** The primary, located first if none is known. */
  public Node primary(long limitNanos) throws CallError {
    if (route.primary == null) {
      var located = refresh();
      if (CallError.await(located, limitNanos)) {
        CallError.outcome(located);
      }
    }
    var primary = route.primary;
    if (primary == null) {
      throw new CallError("task " + task.getJob() + "/" + task.getTask() + " has no primary yet");
    }
    return primary;
  }

  /**
   * Sends a request to the primary, once. Gives up after the limit, or sooner if the task moves.
   */
  public Reply call(Request.Builder request, long limitNanos) throws CallError {
    var primary = primary(limitNanos);
    var reply = primary.call(Lane.BULK, request, limitNanos);
    try {
      await(reply, primary, 0);
    } finally {
      reply.cancel(false);
    }
    return CallError.outcome(reply);
  }

  /**
   * Waits until {@code done}, or until the task has moved. It starts looking for a move after
   * {@code dueNanos}.
   */
  public void await(CompletableFuture<?> done, Node primary, long dueNanos) {
    long quietNanos = dueNanos + REFRESH_EVERY_NANOS;
    while (!CallError.await(done, quietNanos) && route.primary == primary) {
      refreshInBackground();
      quietNanos = REFRESH_EVERY_NANOS;
    }
  }

  /** Prepares a retry after {@code error}: locates the primary if it may have moved. */
  public void recover(CallError error, Backoff backoff) {
    var reason = error.reason();
    if (reason == Reason.NOT_PRIMARY
        && error.refusal.hasRoute()
        && learn(error.refusal.getRoute())) {
      return;
    }
    backoff.pause();
    if (reason != Reason.BUSY && reason != Reason.WRONG_OFFSET) {
      CallError.await(refresh(), LOCATE_TIMEOUT_NANOS);
    }
  }

  /** Retries {@code attempt} until it succeeds, is refused for good, or times out. */
  public Reply retryFor(Duration timeout, Attempt attempt) {
    return retryFor(timeout, () -> false, attempt);
  }

  /** The same, but the timeout starts over while {@code retries} says so. */
  public Reply retryFor(Duration timeout, BooleanSupplier retries, Attempt attempt) {
    long deadline = System.nanoTime() + timeout.toNanos();
    var backoff = new Backoff();
    while (true) {
      try {
        return attempt.run(Math.max(1, deadline - System.nanoTime()));
      } catch (CallError error) {
        if (error.isFinal()) {
          throw error.failure();
        }
        if (System.nanoTime() - deadline < 0) {
          recover(error, backoff);
        }
        if (System.nanoTime() - deadline >= 0) {
          var stranded = nodes.strandedFor(Duration.ZERO);
          if (stranded.isPresent() || !retries.getAsBoolean()) {
            throw stranded.map(CallError::new).orElse(error).failure();
          }
          deadline = System.nanoTime() + timeout.toNanos();
        }
      }
    }
  }

  /** Fails an owner that has reached only another cluster for the whole {@code timeout}. */
  public void checkNotStranded(Duration timeout) {
    var why = nodes.strandedFor(timeout);
    if (why.isPresent()) {
      throw new Failure(Failure.Kind.REOPEN, why.get());
    }
  }
}
