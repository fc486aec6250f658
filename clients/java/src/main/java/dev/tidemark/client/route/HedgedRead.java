package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.REFRESH_EVERY_NANOS;
import static dev.tidemark.client.route.Constants.STUCK_TICKS;
import static dev.tidemark.client.route.Constants.TICKS_PER_TIMEOUT;

import dev.tidemark.client.Clock;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.route.ReadTimes.End;
import dev.tidemark.client.route.ReadTimes.Side;
import dev.tidemark.client.route.Router.Route;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.Outbox;
import dev.tidemark.client.transport.PackedAnswer;
import dev.tidemark.client.transport.PackedRead;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * One attempt at a read, by the failure detector of crates/client/README.md. Any replica at or
 * above the floor may answer, so the standby is asked for a primary that is suspect or much slower.
 *
 * <p>A read that waits is sent to the other node too only if its own falls silent, if it is
 * overdue, or if it fails. A queue is no reason. The first answer counts, and completes {@link
 * #reply} on its connection's thread. The other request is cancelled. Ticks and errors are handled
 * on the clock's thread, so they need no lock.
 */
public final class HedgedRead {
  /** Why an answer may be long in coming. */
  public enum Doubt {
    /** Every node that has the request is suspect. */
    SILENT,
    /** Its node is alive, but has kept it for far longer than others. */
    STUCK
  }

  /** Refusals that are final only if they come from the primary. */
  private static final Set<Reason> FINAL_FROM_PRIMARY =
      Set.of(Reason.UNKNOWN_STORE, Reason.CORRUPT, Reason.DENIED);

  /** The first good answer of either node. To cancel it ends the attempt. */
  public final CompletableFuture<PackedAnswer> reply = new CompletableFuture<>();

  /** For a caller that has something better to do than to wait. */
  public final CompletableFuture<Doubt> doubt = new CompletableFuture<>();

  private final Router router;
  private final Clock clock;
  private final Ticker ticker;
  private final PartitionCounters counters;
  private final Lane lane;
  private final Supplier<PackedRead> request;
  private final long limitNanos;
  private final Route route;
  private final ReadTimes times;
  private final Call first;

  /** The node that is not asked first. May be null. */
  private final Node other;

  /** Null until the read is hedged. */
  private volatile Hedge hedge;

  private long nextTick;

  /** The call to the other node, and what was thought of the first node when that began. */
  private record Hedge(Call call, boolean wasSuspect, int doublings) {}

  /** {@code request} builds it with the current floor, and must not block. */
  HedgedRead(
      Router router,
      PartitionCounters counters,
      Lane lane,
      Supplier<PackedRead> request,
      long limitNanos,
      Outbox outbox)
      throws CallError {
    this.router = router;
    this.counters = counters;
    this.lane = lane;
    this.request = request;
    this.limitNanos = limitNanos;
    clock = router.clock;
    ticker = router.ticker;
    route = router.route();
    times = route.readTimes().get(lane);
    var chosen = choose();
    if (chosen == null) {
      throw new CallError("the task has no primary");
    }
    if (chosen != route.primary()) {
      counters.standbyReads.increment();
      router.refreshInBackground();
    }
    other = chosen == route.primary() ? route.standby() : route.primary();
    first = new Call(chosen, outbox);
    nextTick = first.sent + ticker.tickNanos;
  }

  /** Separate from the constructor, since other threads see the read from here on. */
  void start() {
    ticker.add(this);
    reply.whenComplete((answer, thrown) -> end());
    follow(first);
  }

  private void follow(Call call) {
    call.reply.whenComplete(
        (answer, thrown) -> {
          call.noteTime();
          if (thrown == null) {
            win(call, answer);
          } else if (!reply.isDone()) {
            clock.schedule(0, this::review);
          }
        });
  }

  private void win(Call call, PackedAnswer answer) {
    var sent = hedge;
    if (sent != null && !reply.isDone() && call == first && sent.wasSuspect) {
      first.node.liveness.noteLostHedge(sent.doublings);
    }
    reply.complete(answer);
  }

  private void end() {
    ticker.remove(this);
    first.reply.cancel(false);
    var sent = hedge;
    if (sent != null) {
      sent.call.reply.cancel(false);
    }
  }

  /** Returns how long it is until the next tick. */
  long tickIfDue() {
    long now = clock.nanos();
    if (now - nextTick >= 0) {
      nextTick = now + ticker.tickNanos;
      first.tick();
      if (hedge != null) {
        hedge.call.tick();
      }
      review();
    }
    return nextTick - now;
  }

  /** Asks the other node too when that is due, and fails the read once neither can answer. */
  private void review() {
    try {
      if (!reply.isDone()) {
        // Read once, so that a call that fails meanwhile is not given up without its hedge.
        boolean hasFailed = first.hasFailed();
        if (hedge == null ? other != null : !hasFailed && mayHedgeAgain()) {
          hedgeIfDue(hasFailed);
        }
        checkProspects(hasFailed);
      }
    } catch (CallError | RuntimeException | Error e) {
      reply.completeExceptionally(e);
    }
  }

  /**
   * A cold standby refuses until it has found the primary silent too, which takes it longer. The
   * pauses double.
   */
  private boolean mayHedgeAgain() {
    var last = hedge.call;
    long pauseNanos = Math.min(last.sent - first.sent, REFRESH_EVERY_NANOS);
    return first.node.liveness.suspect
        && last.hasFailed()
        && last.error().reason() == Reason.UNAVAILABLE
        && clock.nanos() - last.sent >= pauseNanos;
  }

  private void hedgeIfDue(boolean hasFailed) {
    var liveness = first.node.liveness;
    if (hasFailed ? mayCure(first.error()) : isPassedOver()) {
      counters.hedgedReads.increment();
      boolean isSuspect = liveness.suspect;
      int doublings = liveness.doublings();
      hedge = new Hedge(new Call(other, Outbox.NONE), isSuspect, doublings);
      follow(hedge.call);
      if (reply.isDone()) {
        end();
      }
    }
  }

  private void checkProspects(boolean hasFailed) throws CallError {
    var second = hedge == null ? null : hedge.call;
    boolean hasHopefulHedge = second != null && !second.hasFailed() && !other.liveness.suspect;
    if (hasFailed && !hasHopefulHedge) {
      boolean isSecondFinal = second != null && second.hasFailed() && second.error().isFinal();
      throw isSecondFinal ? second.error() : first.error();
    }
    if (first.node.liveness.suspect && !hasHopefulHedge) {
      doubt.complete(Doubt.SILENT);
    } else if (first.isStuck()) {
      doubt.complete(Doubt.STUCK);
    }
    if (clock.nanos() - first.sent > REFRESH_EVERY_NANOS) {
      router.refreshInBackground();
      if (router.route().primary() != route.primary()) {
        throw new CallError("the task has moved");
      }
    }
  }

  /** The node to ask, or null. One that is suspect is probed, to learn when it is back. */
  private Node choose() {
    boolean isPrimaryUp = isUp(route.primary());
    boolean isStandbyUp = isUp(route.standby());
    boolean passesOver =
        route.primary() == null
            || (isStandbyUp && (!isPrimaryUp || times.choose(clock.nanos()) == Side.STANDBY));
    return passesOver ? route.standby() : route.primary();
  }

  private boolean isPassedOver() {
    boolean isFirstUp = isUp(first.node);
    return isUp(other) && (!isFirstUp || first.isOverdue());
  }

  private boolean isUp(Node node) {
    if (node != null && node.liveness.suspect) {
      router.probe(node);
      return false;
    }
    return node != null;
  }

  /** Whether the other node may do better than the first's {@code error}. */
  private boolean mayCure(CallError error) {
    router.refreshInBackground();
    return !other.liveness.suspect && (!error.isFinal() || error.reason() == Reason.CORRUPT);
  }

  /** The request to one node. */
  private final class Call {
    final Node node;
    final CompletableFuture<PackedAnswer> reply;
    final long sent = clock.nanos();
    private long repliesSeen;
    private int silentTicks;

    Call(Node node, Outbox outbox) {
      this.node = node;
      repliesSeen = node.liveness.replies();
      var read = request.get();
      boolean isRelay =
          route.primary() != null
              && node != route.primary()
              && router.relayTo(route.primary()) == node;
      reply = node.read(lane, isRelay ? read.cutOff() : read, outbox);
      times.begin(sent, side());
    }

    /** Silence is counted in ticks, so a pause of the JVM counts as one at most. */
    void tick() {
      if (reply.isDone()) {
        return;
      }
      long replies = node.liveness.replies();
      silentTicks = replies == repliesSeen ? silentTicks + 1 : 0;
      repliesSeen = replies;
      if (silentTicks > 0 && !node.liveness.holdsBack()) {
        if (silentTicks >= TICKS_PER_TIMEOUT << node.liveness.doublings()) {
          node.liveness.suspect = true;
        }
        router.probe(node);
      }
      if (clock.nanos() - sent > limitNanos) {
        reply.completeExceptionally(new TimeoutException());
      }
    }

    Side side() {
      return node == route.primary() ? Side.PRIMARY : Side.STANDBY;
    }

    boolean isOverdue() {
      return times.isOverdue(side(), clock.nanos() - sent);
    }

    /** Of a call that has ended. */
    void noteTime() {
      long now = clock.nanos();
      var end = reply.isCancelled() ? End.DROPPED : hasFailed() ? End.FAILED : End.ANSWERED;
      times.note(now, side(), now - sent, end);
    }

    boolean isStuck() {
      return (clock.nanos() - sent) / STUCK_TICKS > ticker.tickNanos && isOverdue();
    }

    boolean hasFailed() {
      return reply.isCompletedExceptionally();
    }

    /** Of a call that has failed. */
    CallError error() {
      var error = reply.handle((none, thrown) -> CallError.of(thrown)).join();
      boolean needsPrimary = FINAL_FROM_PRIMARY.contains(error.reason());
      return needsPrimary && node != route.primary() ? new CallError(error.getMessage()) : error;
    }
  }
}
