package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.REFRESH_EVERY_NANOS;
import static dev.tidemark.client.route.Constants.STUCK_TICKS;
import static dev.tidemark.client.route.Constants.TICKS_PER_TIMEOUT;

import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.route.Router.Route;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * One attempt at a read, by the failure detector of docs/protocol.md. Any replica at or above the
 * floor may answer, so the standby is asked for a primary that is suspect.
 *
 * <p>A read is sent to the other node too if that choice changes while it waits, if it fails, or if
 * it is stuck at a node that is alive. The first answer counts. No read sets a timer: the thread
 * that waits for it wakes at each tick.
 */
public final class HedgedRead {

  /** Refusals that are final only if they come from the primary. */
  private static final Set<Reason> FINAL_FROM_PRIMARY =
      Set.of(Reason.UNKNOWN_STORE, Reason.CORRUPT, Reason.DENIED);

  private final Router router;
  private final PartitionCounters counters;
  private final long tickNanos;
  private final Lane lane;
  private final Supplier<Request.Builder> request;
  private final long limitNanos;
  private final Route route;
  private final long started = System.nanoTime();
  private final Call first;

  /** The node that is not asked first. May be null. */
  private final Node other;

  /** The reply of the node that was asked first. */
  public final CompletableFuture<Reply> reply;

  /** Sends the request at once. {@code request} builds it with the current floor. */
  public HedgedRead(
      Router router,
      PartitionCounters counters,
      Duration hedgeAfter,
      Lane lane,
      Supplier<Request.Builder> request,
      long limitNanos)
      throws CallError {
    this.router = router;
    this.counters = counters;
    tickNanos = hedgeAfter.toNanos() / TICKS_PER_TIMEOUT;
    this.lane = lane;
    this.request = request;
    this.limitNanos = limitNanos;
    route = router.route();
    var chosen = choose();
    if (chosen == null) {
      throw new CallError("the task has no primary");
    }
    if (chosen != route.primary()) {
      counters.standbyReads.increment();
      router.refreshInBackground();
    }
    other = chosen == route.primary() ? route.standby() : route.primary();
    first = new Call(chosen);
    reply = first.reply;
  }

  /** The first good answer of either node. */
  public Reply answer() throws CallError {
    try {
      return !isOverdue() && first.isAnswered() ? reply.join() : race();
    } finally {
      reply.cancel(false);
    }
  }

  /** Waits for the first node's reply. Returns true if that is in doubt instead. */
  public boolean isOverdue() {
    while (!CallError.await(reply, tickNanos)) {
      first.tick();
      if (isOnWrongNode() || first.isStuck()) {
        return true;
      }
    }
    return false;
  }

  /** Whether the first node is suspect, or new reads would no longer go to it. */
  public boolean isOnWrongNode() {
    return choose() != first.node || first.node.liveness.suspect;
  }

  /** The node to ask, or null. One that is suspect is probed, to learn when it is back. */
  private Node choose() {
    boolean isPrimaryUp = isUp(route.primary());
    boolean isStandbyUp = isUp(route.standby());
    boolean passesOver = route.primary() == null || (!isPrimaryUp && isStandbyUp);
    return passesOver ? route.standby() : route.primary();
  }

  private boolean isUp(Node node) {
    if (node != null && node.liveness.suspect) {
      router.probe(node);
      return false;
    }
    return node != null;
  }

  /** Asks the other node too when that is due, until one answers or neither can. */
  private Reply race() throws CallError {
    var liveness = first.node.liveness;
    int doublings = liveness.doublings();
    boolean wasSuspect = false;
    boolean wasStuck = false;
    Call second = null;
    try {
      while (true) {
        boolean hasEnded = reply.isDone();
        if (first.isAnswered()) {
          if (wasSuspect) {
            liveness.noteLostHedge(doublings);
          }
          return reply.join();
        }
        if (second == null && other != null) {
          boolean isBetter = hasEnded ? mayCure(first.error()) : choose() == other;
          wasStuck = !isBetter && !hasEnded && first.isStuck() && liveness.tryStuckHedge();
          if (isBetter || wasStuck) {
            wasSuspect = liveness.suspect;
            counters.hedgedReads.increment();
            second = new Call(other);
          }
        }
        boolean isHedging = second != null && !second.reply.isDone();
        if (second != null && second.isAnswered()) {
          if (wasStuck) {
            liveness.noteWonStuckHedge();
          }
          return second.reply.join();
        }
        if (hasEnded && (!isHedging || other.liveness.suspect)) {
          boolean isSecondFinal = second != null && !isHedging && second.error().isFinal();
          throw isSecondFinal ? second.error() : first.error();
        }
        awaitTick(hasEnded ? second : first, isHedging ? second : first);
      }
    } finally {
      if (second != null) {
        second.reply.cancel(false);
      }
    }
  }

  /** Whether the other node may do better than the first's {@code error}. */
  private boolean mayCure(CallError error) {
    router.refreshInBackground();
    return !other.liveness.suspect && (!error.isFinal() || error.reason() == Reason.CORRUPT);
  }

  /** Waits a tick for either of the calls, which may be the same. Throws if the task has moved. */
  private void awaitTick(Call one, Call another) throws CallError {
    if (CallError.await(CompletableFuture.anyOf(one.reply, another.reply), tickNanos)) {
      return;
    }
    one.tick();
    if (another != one) {
      another.tick();
    }
    if (System.nanoTime() - started > REFRESH_EVERY_NANOS) {
      router.refreshInBackground();
      if (router.route().primary() != route.primary()) {
        throw new CallError("the task has moved");
      }
    }
  }

  /** The request to one node. */
  private final class Call {
    final Node node;
    final CompletableFuture<Reply> reply;
    private final long sent = System.nanoTime();
    private long repliesSeen;
    private int silentTicks;

    Call(Node node) {
      this.node = node;
      repliesSeen = node.liveness.replies();
      reply = node.call(lane, request.get());
    }

    /** Silence is counted in ticks, so a pause of the JVM counts as one at most. */
    synchronized void tick() {
      long replies = node.liveness.replies();
      silentTicks = replies == repliesSeen ? silentTicks + 1 : 0;
      repliesSeen = replies;
      if (silentTicks >= TICKS_PER_TIMEOUT << node.liveness.doublings()) {
        node.liveness.suspect = true;
      }
      if (silentTicks > 0) {
        router.probe(node);
      }
      if (System.nanoTime() - sent > limitNanos) {
        reply.completeExceptionally(new TimeoutException());
      }
    }

    boolean isStuck() {
      return (System.nanoTime() - sent) / STUCK_TICKS > tickNanos;
    }

    boolean isAnswered() {
      return reply.isDone() && !reply.isCompletedExceptionally();
    }

    /** Of a call that has failed. */
    CallError error() {
      var error = reply.handle((none, thrown) -> CallError.of(thrown)).join();
      boolean needsPrimary = FINAL_FROM_PRIMARY.contains(error.reason());
      return needsPrimary && node != route.primary() ? new CallError(error.getMessage()) : error;
    }
  }
}
