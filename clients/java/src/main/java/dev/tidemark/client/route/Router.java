package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.LOCATE_TIMEOUT_NANOS;
import static dev.tidemark.client.route.Constants.LOOKOUT_EVERY_NANOS;
import static dev.tidemark.client.route.Constants.PROBE_PAUSE_NANOS;
import static dev.tidemark.client.route.Constants.READ_ATTEMPT_NANOS;
import static dev.tidemark.client.route.Constants.REFRESH_EVERY_NANOS;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Clock;
import dev.tidemark.client.Failure;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.client.Wire.Locate;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.AdaptiveTimeout;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.Outbox;
import dev.tidemark.client.transport.PackedAnswer;
import dev.tidemark.client.transport.PackedRead;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds one task's primary, and follows it when it moves. Only {@link #await} blocks. */
public final class Router {

  /** Either node may be null. The read times last for as long as the two keep their roles. */
  public record Route(
      Node primary, Node standby, long cluster, long version, Map<Lane, ReadTimes> readTimes) {}

  final Clock clock;
  final Ticker ticker;
  final Locate task;
  final WaitClock waitClock;

  private final NodeDirectory nodes;
  private final ReadReporter readReporter;
  private final AdaptiveTimeout quickReads = new AdaptiveTimeout(READ_ATTEMPT_NANOS);
  private final AdaptiveTimeout bulkReads = new AdaptiveTimeout(READ_ATTEMPT_NANOS);
  private volatile Route route = new Route(null, null, 0, 0, Map.of());
  private volatile String primaryZone = "";
  private CompletableFuture<?> locating = CompletableFuture.completedFuture(null);
  private long nextBackgroundRefresh;

  public Router(NodeDirectory nodes, Locate task) {
    this.nodes = nodes;
    this.task = task;
    clock = nodes.clock;
    ticker = nodes.ticker;
    waitClock = new WaitClock(clock.nanos());
    readReporter = nodes.readReporter(task.getJob());
    nextBackgroundRefresh = clock.nanos();
  }

  public Route route() {
    return route;
  }

  /** Empty if it has none, or there is no route yet. */
  public String primaryZone() {
    return primaryZone;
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
      var primary = node(told.getPrimary(), told.getPrimaryZone());
      var standby = node(told.getStandby(), told.getStandbyZone());
      var readTimes =
          primary == route.primary && standby == route.standby
              ? route.readTimes
              : Map.of(Lane.QUICK, nodes.newReadTimes(told), Lane.BULK, nodes.newReadTimes(told));
      route = new Route(primary, standby, cluster, told.getVersion(), readTimes);
      primaryZone = told.getPrimaryZone();
    }
    return newer;
  }

  private Node node(String address, String zone) {
    return address.isEmpty() ? null : nodes.node(address, zone);
  }

  public synchronized CompletableFuture<?> refresh() {
    if (locating.isDone()) {
      locating = nodes.locate(task, route.primary).thenAccept(this::learn);
    }
    return locating;
  }

  /** Locates the task again without blocking, unless that was done a moment ago. */
  public synchronized void refreshInBackground() {
    if (clock.nanos() - nextBackgroundRefresh >= 0) {
      nextBackgroundRefresh = clock.nanos() + REFRESH_EVERY_NANOS / 2;
      refresh();
    }
  }

  /**
   * The primary has answered under placement {@code version}. If that is newer, the result waits
   * for the primary's route: other nodes may lag, and an owner that goes idle gets no second
   * notice.
   */
  public CompletableFuture<Void> noteVersion(long version) {
    nodes.noteAnswer();
    var known = route;
    if (known.primary == null || !isBehind(version)) {
      return CompletableFuture.completedFuture(null);
    }
    var told = nodes.ask(known.primary, relayTo(known.primary), task);
    return told.thenAccept(this::learn).exceptionally(thrown -> null);
  }

  /** Whether the task's route is from before that placement of the client's cluster. */
  boolean isBehind(long version) {
    var known = route;
    return known.cluster != nodes.cluster() || known.version < version;
  }

  /** Whether requests for the primary go through the standby. */
  public boolean isRelayed() {
    var primary = route.primary;
    return primary != null && relayTo(primary) != null;
  }

  /** Sends {@code node} a liveness probe, which it answers from memory, unless one is in flight. */
  void probe(Node node) {
    if (!node.probed.getAndSet(true)) {
      var answered = nodes.ask(node, task).thenAccept(this::learn);
      answered
          .exceptionallyCompose(thrown -> clock.after(PROBE_PAUSE_NANOS))
          .thenRun(() -> node.probed.set(false));
    }
  }

  /** Reports a round trip's time for operators, and that the task waits until it has ended. */
  public void reportTime(CompletableFuture<PackedAnswer> roundTrip, long startedNanos) {
    if (waitClock.beginRead(startedNanos)) {
      readReporter.list(this);
    }
    roundTrip.whenComplete(
        (answer, thrown) -> {
          long now = clock.nanos();
          readReporter.note(now - startedNanos);
          waitClock.endRead(now, now - startedNanos, answer == null ? null : answer.times());
        });
  }

  /** Reports that the task waits for room, for as long as the tails {@code areFull}. */
  public void reportTails(BooleanSupplier areFull) {
    if (waitClock.watchTails(clock.nanos(), areFull)) {
      readReporter.list(this);
    }
  }

  /** Sends one attempt at a read, to the primary or the standby. */
  public HedgedRead read(
      PartitionCounters counters,
      Lane lane,
      Supplier<PackedRead> request,
      long limitNanos,
      Outbox outbox)
      throws CallError {
    var read = new HedgedRead(this, counters, lane, request, limitNanos, outbox);
    long began = clock.nanos();
    read.reply.whenComplete(
        (reply, thrown) -> readTimeout(lane).note(clock.nanos() - began, reply != null));
    read.start();
    return read;
  }

  /**
   * Sends a request to the primary, once. It fails after the limit, and is cancelled if the task
   * moves or the way to it changes.
   */
  public CompletableFuture<Reply> call(Request.Builder request, long limitNanos) {
    return call(request, limitNanos, 0);
  }

  /** The same, for a request that the primary may keep for {@code dueNanos}. */
  public CompletableFuture<Reply> call(Request.Builder request, long limitNanos, long dueNanos) {
    return call(Lane.BULK, request, limitNanos, dueNanos, primary -> {});
  }

  /** The same on either connection. {@code sendingTo} is told which node gets it. */
  public CompletableFuture<Reply> call(
      Lane lane,
      Request.Builder request,
      long limitNanos,
      long dueNanos,
      Consumer<Node> sendingTo) {
    var result = new CompletableFuture<Reply>();
    var known = route.primary;
    if (known != null) {
      sendingTo.accept(known);
      send(known, lane, request, limitNanos, dueNanos, result);
      return result;
    }
    // A copy, since other callers share the search.
    var located = clock.limit(refresh().copy(), limitNanos);
    located.whenComplete(
        (none, thrown) -> {
          var primary = route.primary;
          if (primary != null) {
            sendingTo.accept(primary);
            Futures.failOnThrow(
                result, () -> send(primary, lane, request, limitNanos, dueNanos, result));
          } else if (thrown != null) {
            result.completeExceptionally(CallError.of(thrown));
          } else {
            var name = task.getJob() + "/" + task.getTask();
            result.completeExceptionally(new CallError("task " + name + " has no primary yet"));
          }
        });
    return result;
  }

  private void send(
      Node primary,
      Lane lane,
      Request.Builder request,
      long limitNanos,
      long dueNanos,
      CompletableFuture<Reply> result) {
    if (result.isDone()) {
      return;
    }
    var relay = relayTo(primary);
    var reply = Relays.call(primary, relay, lane, request, limitNanos);
    Futures.cancelWith(result, reply);
    if (dueNanos > LOOKOUT_EVERY_NANOS && request.hasWatch()) {
      nodes.lookouts.add(this, primary, result);
    } else {
      cancelOnReroute(result, primary, relay, dueNanos + REFRESH_EVERY_NANOS);
    }
    reply.whenComplete(
        (body, thrown) -> {
          if (thrown == null) {
            result.complete(body);
          } else {
            result.completeExceptionally(CallError.of(thrown));
          }
        });
  }

  /** The standby, if requests for {@code primary} must go through it. Otherwise null. */
  Node relayTo(Node primary) {
    var known = route;
    if (known.primary != primary || !nodes.relays.isCutOff(primary)) {
      return null;
    }
    checkReach();
    return known.standby;
  }

  /** Starts to find out whether the primary can be reached only through the standby. */
  private void checkReach() {
    var known = route;
    if (known.primary != null && known.standby != null) {
      nodes.relays.check(task, known.primary, known.standby);
    }
  }

  void cancelOnReroute(CompletableFuture<?> call, Node primary, Node relay, long quietNanos) {
    clock.unlessDone(
        call,
        quietNanos,
        () -> {
          if (route.primary != primary || relayTo(primary) != relay) {
            call.cancel(false);
          } else {
            refreshInBackground();
            checkReach();
            cancelOnReroute(call, primary, relay, REFRESH_EVERY_NANOS);
          }
        });
  }

  /** Completes when a call may be tried again: the primary is located, if it may have moved. */
  public CompletableFuture<Void> recover(CallError error, Backoff backoff) {
    var reason = error.reason();
    if (reason == Reason.NOT_PRIMARY
        && error.refusal.hasRoute()
        && learn(error.refusal.getRoute())) {
      return CompletableFuture.completedFuture(null);
    }
    // The standby may have sent a read back to a primary that only this client cannot reach.
    var primary = route.primary;
    if (error.refusal == null || (primary != null && primary.liveness.suspect)) {
      checkReach();
    }
    var paused = clock.after(backoff.nextNanos());
    return reason == Reason.BUSY || reason == Reason.WRONG_OFFSET
        ? paused
        : paused.thenCompose(none -> clock.afterEither(refresh(), LOCATE_TIMEOUT_NANOS));
  }

  /**
   * Waits for what {@link Retry} has {@code sent}. Whenever that times out, {@code retries} is
   * asked on the caller's thread whether to send it {@code again}.
   */
  public <T> T await(
      CompletableFuture<T> sent, BooleanSupplier retries, Supplier<CompletableFuture<T>> again) {
    for (; ; sent = again.get()) {
      try {
        return Futures.await(sent);
      } catch (Failure failure) {
        boolean hasTimedOut =
            failure.kind() == Failure.Kind.RETRY && !Thread.currentThread().isInterrupted();
        if (!hasTimedOut || stranded().isPresent() || !retries.getAsBoolean()) {
          throw failure;
        }
      }
    }
  }

  /** An error message, if only a cluster that has none of the seeds answers. */
  Optional<String> stranded() {
    return nodes.strandedFor(Duration.ZERO);
  }

  /** Fails an owner that has reached only another cluster for the whole {@code timeout}. */
  public void checkNotStranded(Duration timeout) {
    var why = nodes.strandedFor(timeout);
    if (why.isPresent()) {
      throw new Failure(Failure.Kind.REOPEN, why.get());
    }
  }
}
