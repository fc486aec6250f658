package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.ASK_STANDBY_AFTER_NANOS;
import static dev.tidemark.client.route.Constants.STANDBY_TIMEOUT_NANOS;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One attempt at an external read. It goes to the primary, and to the standby too if that is silent
 * or out of reach. The standby refuses unless it has the offset and finds the primary silent, so
 * only the primary's refusal counts.
 */
public final class ExternalRead {
  /** A reply, and the node that keeps its view. */
  public record Replied(Node node, Reply reply) {}

  private final CompletableFuture<Replied> result = new CompletableFuture<>();
  private final Router router;
  private final Lane lane;
  private final Request request;
  private final long limitNanos;

  /** Null until it has been asked. Only the clock's thread uses it. */
  private CompletableFuture<?> ofStandby;

  private ExternalRead(Router router, Lane lane, Request request, long limitNanos) {
    this.router = router;
    this.lane = lane;
    this.request = request;
    this.limitNanos = limitNanos;
  }

  /** Only the primary is asked for a read that names no offset. */
  public static CompletableFuture<Replied> start(
      Router router, Lane lane, Request request, long limitNanos) {
    var read = new ExternalRead(router, lane, request, limitNanos);
    read.askPrimary(request.getRead().getStores(0).getAtLeast() != 0);
    return read.result;
  }

  private void askPrimary(boolean mayAskStandby) {
    var primary = new AtomicReference<Node>();
    var ofPrimary = router.call(lane, request.toBuilder(), limitNanos, 0, primary::set);
    Futures.cancelWith(result, ofPrimary);
    ofPrimary.whenComplete(
        (reply, thrown) -> {
          if (thrown == null) {
            result.complete(new Replied(primary.get(), reply));
          } else if (mayAskStandby && thrown instanceof CallError it && it.refusal == null) {
            router.clock.schedule(
                0,
                () -> askStandby().whenComplete((none, any) -> result.completeExceptionally(it)));
          } else {
            result.completeExceptionally(thrown);
          }
        });
    if (mayAskStandby) {
      router.clock.unlessDone(result, ASK_STANDBY_AFTER_NANOS, this::askStandby);
    }
  }

  /** Asks it once. What this returns ends after the result, if the standby has answered. */
  private CompletableFuture<?> askStandby() {
    var standby = router.route().standby();
    if (ofStandby == null && standby != null && !result.isDone()) {
      var call =
          standby.call(lane, request.toBuilder(), Math.min(limitNanos, STANDBY_TIMEOUT_NANOS));
      Futures.cancelWith(result, call);
      ofStandby = call.thenAccept(reply -> result.complete(new Replied(standby, reply)));
      // It may be the primary by now.
      ofStandby.thenRun(() -> router.clock.schedule(0, router::refreshInBackground));
    }
    return ofStandby == null ? CompletableFuture.completedFuture(null) : ofStandby;
  }
}
