package dev.tidemark.client;

import dev.tidemark.client.Node.Lane;
import dev.tidemark.client.Router.Route;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One try at one read. Any copy at or above the floor will do, so the standby stands in for a
 * primary that is dead or stalled.
 *
 * <p>A slow read alone proves little: it may be waiting for object storage, as the standby's would.
 * So a late node is first probed, and is passed over only if it answers nothing at all.
 */
final class Hedge {
  /** A read that a live node has left unanswered for this many waits is hedged after all. */
  private static final int SLOW_WAITS = 40;

  /** Only the primary's word on the store's fate, or the token's, is final. */
  private static final Set<Reason> FATES =
      Set.of(Reason.UNKNOWN_STORE, Reason.CORRUPT, Reason.DENIED);

  private final Router router;
  private final Counters counters;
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

  /** Sends the request at once. {@code request} makes it, with the floor of that moment. */
  Hedge(Partition owner, Lane lane, Supplier<Request.Builder> request, long limitNanos)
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
      throw new CallError("no node holds the task");
    }
    repliesAtStart = first.replies();
    reply = ask(first);
  }

  /** The first good answer of either node. */
  Reply answer() throws CallError {
    CompletableFuture<Reply> other = null;
    try {
      int trust = first.trust.factor();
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
      return race(other == null ? reply : other, trust);
    } finally {
      reply.cancel(false);
      if (other != null) {
        other.cancel(false);
      }
    }
  }

  /** Waits until the first node has replied, or it is time to turn from it, and says which. */
  boolean isOverdue() {
    long seen = repliesAtStart;
    while (!CallError.await(reply, afterNanos / 2)) {
      if (first.replies() == seen) {
        router.probe(first);
        if (CallError.await(reply, afterNanos * first.trust.factor() - afterNanos / 2)) {
          break;
        }
        if (first.replies() == seen) {
          first.suspect = true;
          return true;
        }
      }
      if (primaryIsBack() || System.nanoTime() - started > SLOW_WAITS * afterNanos) {
        return true;
      }
      seen = first.replies();
    }
    return false;
  }

  /** Whether new requests would no longer go to the first node. */
  boolean isAstray() {
    return first.suspect || primaryIsBack();
  }

  /** The standby may be a new one that is still cold, so the primary is not kept waiting. */
  private boolean primaryIsBack() {
    return second != null && second == route.primary() && !second.suspect;
  }

  private Reply race(CompletableFuture<Reply> other, int trust) throws CallError {
    var good = new CompletableFuture<Reply>();
    reply.thenAccept(good::complete);
    other.thenAccept(good::complete);
    var decided = CompletableFuture.anyOf(good, CompletableFuture.allOf(reply, other));
    while (!CallError.await(decided, Router.DOUBT_AFTER_NANOS)) {
      if (router.route().primary() != route.primary() || (reply.isDone() && second != null)) {
        break;
      }
      router.refreshInBackground();
    }
    if (reply.isDone() && !reply.isCompletedExceptionally()) {
      first.trust.vindicate(trust);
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
      boolean fate = FATES.contains(error.reason());
      throw fate && node != route.primary() ? new CallError(error.getMessage()) : error;
    }
  }
}
