package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.LOCATE_TIMEOUT_NANOS;
import static dev.tidemark.client.route.Constants.RELAYED_LOCATE_TIMEOUT_NANOS;
import static dev.tidemark.client.route.Constants.RELAY_AFTER_NANOS;

import dev.tidemark.client.Clock;
import dev.tidemark.client.Wire.Locate;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Relay;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way round a primary that this client cannot reach, and its standby can.
 *
 * <p>Reads need none, since the standby answers them. Opens, segments, marks and releases are
 * relayed. No task moves for this, since the fault may be the client's own.
 */
final class Relays {
  private static final Logger LOG = LoggerFactory.getLogger(Relays.class);

  private final Clock clock;
  private final Set<Node> cutOff = ConcurrentHashMap.newKeySet();
  private final Set<Node> beingChecked = ConcurrentHashMap.newKeySet();

  Relays(Clock clock) {
    this.clock = clock;
  }

  /** Whether the last check reached {@code primary} only through a standby. */
  boolean isCutOff(Node primary) {
    return cutOff.contains(primary);
  }

  /** Finds that out in the background, unless it was done a moment ago. */
  void check(Locate task, Node primary, Node standby) {
    if (beingChecked.add(primary)) {
      var paused = clock.after(RELAY_AFTER_NANOS);
      var noted = answersOnlyStandby(task, primary, standby).thenAccept(is -> note(primary, is));
      CompletableFuture.allOf(noted, paused)
          .whenComplete((none, never) -> beingChecked.remove(primary));
    }
  }

  private void note(Node primary, boolean isCutOff) {
    if (!isCutOff) {
      cutOff.remove(primary);
    } else if (cutOff.add(primary)) {
      LOG.warn("Cannot reach the primary {}; going through its standbys", primary.address);
    }
  }

  /** It answers the standby, but no direct request. So it is neither dead nor paused. */
  private CompletableFuture<Boolean> answersOnlyStandby(Locate task, Node primary, Node standby) {
    var locate = Request.newBuilder().setLocate(task).build();
    var isLost =
        primary
            .call(Lane.QUICK, locate.toBuilder(), LOCATE_TIMEOUT_NANOS)
            .handle((reply, thrown) -> thrown != null && CallError.of(thrown).refusal == null);
    return clock
        .afterEither(isLost, RELAY_AFTER_NANOS)
        // On the clock's thread, since a connection may fail its calls while it holds locks.
        .thenCompose(none -> clock.after(0))
        .thenCompose(
            none ->
                isLost.getNow(true)
                    ? call(
                            primary,
                            standby,
                            Lane.QUICK,
                            locate.toBuilder(),
                            RELAYED_LOCATE_TIMEOUT_NANOS)
                        .thenApply(reply -> reply.getRoute().getPrimary().equals(primary.address))
                        .exceptionally(thrown -> false)
                        .thenCombine(isLost, Boolean::logicalAnd)
                    : isLost);
  }

  /**
   * Sends one request to {@code primary}, once. It goes through {@code standby}, unless that is
   * null or the protocol does not relay such a request.
   */
  static CompletableFuture<Reply> call(
      Node primary, Node standby, Lane lane, Request.Builder request, long limitNanos) {
    var relay = standby == null ? null : wrap(request);
    if (relay == null) {
      boolean isForAny = request.hasPeek() || request.hasList();
      return (standby != null && isForAny ? standby : primary).call(lane, request, limitNanos);
    }
    var sent = standby.call(lane, Request.newBuilder().setRelay(relay), limitNanos);
    var reply =
        sent.exceptionallyCompose(
            thrown -> CompletableFuture.failedFuture(explain(standby, CallError.of(thrown))));
    Futures.cancelWith(reply, sent);
    return reply;
  }

  /** A standby that knows no relays, or not yet the token, does not speak for the primary. */
  private static CallError explain(Node standby, CallError error) {
    return error.reason() == Reason.INVALID || error.reason() == Reason.DENIED
        ? new CallError(standby.address + " did not relay: " + error.getMessage())
        : error;
  }

  private static Relay.Builder wrap(Request.Builder request) {
    return switch (request.getBodyCase()) {
      case LOCATE -> Relay.newBuilder().setLocate(request.getLocate());
      case DESCRIBE -> Relay.newBuilder().setDescribe(request.getDescribe());
      case OPEN -> Relay.newBuilder().setOpen(request.getOpen());
      case APPEND -> Relay.newBuilder().setAppend(request.getAppend());
      case WATCH -> Relay.newBuilder().setWatch(request.getWatch());
      case UPDATE_SNAPSHOTS -> Relay.newBuilder().setUpdateSnapshots(request.getUpdateSnapshots());
      default -> null;
    };
  }
}
