package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_HEDGE_DELAYS;

import dev.tidemark.client.Node.Lane;
import dev.tidemark.client.Router.Route;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One attempt at a hedged read. Any replica at or above the floor may answer, so the standby is
 * asked if the primary is dead or stalled.
 *
 * <p>A slow read may only be waiting for object storage, as the standby's would. So a late node is
 * first probed, and the read is hedged only if the node sends no reply at all.
 */
final class HedgedRead {

  /** Refusals that are final only if they come from the primary. */
  private static final Set<Reason> FINAL_FROM_PRIMARY =
      Set.of(Reason.UNKNOWN_STORE, Reason.CORRUPT, Reason.DENIED);

  private final Router router;
  private final PartitionCounters counters;
  private final long afterNanos;
  private final Lane lane;
  private final Supplier<Request.Builder> request;
  private final long limitNanos;
  private final Route route;
  private final Node first;
  private final Node second;
  private final long started = System.nanoTime();
  private final long repliesAtStart;

  /** The reply of the node that was asked first. */
  final CompletableFuture<Reply> reply;

  /** Sends the request at once. {@code request} builds it with the current floor. */
  HedgedRead(Partition owner, Lane lane, Supplier<Request.Builder> request, long limitNanos)
      throws CallError {
    router = owner.router;
    counters = owner.counters();
    afterNanos = owner.client.config.hedgeAfter().toNanos();
    this.lane = lane;
    this.request = request;
    this.limitNanos = limitNanos;
    route = router.route();
    var primary = route.primary();
    var standby = route.standby();
    if (standby != null && (primary == null || (primary.suspect && !standby.suspect))) {
      first = standby;
      second = primary;
      counters.standbyReads.increment();
      router.refreshInBackground();
      if (primary != null) {
        router.probe(primary);
      }
    } else if (primary != null) {
      first = primary;
      second = standby;
    } else {
      throw new CallError("the task has no primary");
    }
    repliesAtStart = first.replies();
    reply = ask(first);
  }

  /** The first good answer of either node. */
  Reply answer() throws CallError {
    CompletableFuture<Reply> other = null;
    try {
      int factor = first.hedgeDelay.factor();
      if (!isOverdue()) {
        try {
          return outcome(first, reply);
        } catch (CallError error) {
          boolean curable = !error.isFinal() || error.reason() == Reason.CORRUPT;
          if (second == null || second.suspect || !curable) {
            throw error;
          }
          router.refreshInBackground();
        }
      }
      if (second != null) {
        counters.hedgedReads.increment();
        other = ask(second);
      }
      return race(other == null ? reply : other, factor);
    } finally {
      reply.cancel(false);
      if (other != null) {
        other.cancel(false);
      }
    }
  }

  /** Waits for the first node's reply. Returns true if it is time to hedge instead. */
  boolean isOverdue() {
    long seen = repliesAtStart;
    while (!CallError.await(reply, afterNanos / 2)) {
      if (first.replies() == seen) {
        router.probe(first);
        if (CallError.await(reply, afterNanos * first.hedgeDelay.factor() - afterNanos / 2)) {
          break;
        }
        if (first.replies() == seen) {
          first.suspect = true;
          return true;
        }
      }
      if (primaryIsBack() || System.nanoTime() - started > MAX_HEDGE_DELAYS * afterNanos) {
        return true;
      }
      seen = first.replies();
    }
    return false;
  }

  /** Whether new requests would no longer go to the first node. */
  boolean isOnWrongNode() {
    return first.suspect || primaryIsBack();
  }

  /** The standby may be new and cold, so a primary that has recovered is asked at once. */
  private boolean primaryIsBack() {
    return second != null && second == route.primary() && !second.suspect;
  }

  private Reply race(CompletableFuture<Reply> other, int factor) throws CallError {
    var good = new CompletableFuture<Reply>();
    reply.thenAccept(good::complete);
    other.thenAccept(good::complete);
    var decided = CompletableFuture.anyOf(good, CompletableFuture.allOf(reply, other));
    while (!CallError.await(decided, Constants.REFRESH_EVERY_NANOS)) {
      if (router.route().primary() != route.primary() || (reply.isDone() && second != null)) {
        break;
      }
      router.refreshInBackground();
    }
    if (reply.isDone() && !reply.isCompletedExceptionally()) {
      first.hedgeDelay.doubleAfterNeedlessHedge(factor);
      return reply.join();
    }
    if (other.isDone()) {
      try {
        return outcome(other == reply ? first : second, other);
      } catch (CallError error) {
        if (error.isFinal()) {
          throw error;
        }
      }
    }
    reply.cancel(false);
    return outcome(first, reply);
  }

  private CompletableFuture<Reply> ask(Node node) {
    return node.call(lane, request.get(), limitNanos);
  }

  private Reply outcome(Node node, CompletableFuture<Reply> done) throws CallError {
    try {
      return CallError.outcome(done);
    } catch (CallError error) {
      boolean needsPrimary = FINAL_FROM_PRIMARY.contains(error.reason());
      throw needsPrimary && node != route.primary() ? new CallError(error.getMessage()) : error;
    }
  }
}
