package dev.tidemark.client.send;

import static dev.tidemark.client.send.Constants.READERS_PAUSE_NANOS;
import static dev.tidemark.client.send.Constants.READERS_WAIT_MS;
import static dev.tidemark.client.send.Constants.SEND_TIMEOUT_NANOS;

import dev.tidemark.client.Clock;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.WatchReaders;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.Node;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a partition's commits leave: together, once a period, unless it has external
 * readers.
 *
 * <p>Only such a reader can see the delay. So commits are held only while a long poll is open at
 * the primary, which answers it when a reader comes. After any failure, they go at once. It runs on
 * the sender's thread.
 */
final class SegmentPacer {
  private final PartitionState owner;
  private final Router router;
  private final Clock clock;
  private final Executor thread;
  private final Runnable wakeSender;
  private final long periodNanos;

  /** So that partitions which were opened together do not send together. */
  private final long phaseNanos = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2);

  /** The end of the period in which the last segment left. */
  private long due;

  /** A question is under way, or the pause after one. */
  private boolean isAsking;

  /** The node at which the long poll is open, or null. */
  private Node polled;

  SegmentPacer(
      PartitionState owner, Router router, Executor thread, Duration period, Runnable wakeSender) {
    this.owner = owner;
    this.router = router;
    this.thread = thread;
    this.wakeSender = wakeSender;
    clock = owner.clock;
    periodNanos = period.toNanos();
    due = clock.nanos();
  }

  void noteSegment() {
    if (periodNanos > 0) {
      long now = clock.nanos();
      due = now + periodNanos - Math.floorMod(now + phaseNanos, periodNanos);
    }
  }

  /** For how long to hold the commits that the primary lacks. 0 for not at all. */
  long holdNanos() {
    long leftNanos = due - clock.nanos();
    var primary = router.route().primary();
    if (leftNanos <= 0 || primary == null) {
      return 0;
    }
    if (!isAsking) {
      isAsking = true;
      // This is answered at once, so a partition that has readers never holds a commit.
      ifUnread(primary, 0, () -> poll(primary));
    }
    return polled == primary ? leftNanos : 0;
  }

  private void poll(Node primary) {
    polled = primary;
    ifUnread(primary, READERS_WAIT_MS, () -> isAsking = false);
  }

  /** Errors are left to the sender, whose next segment meets them too. */
  private void ifUnread(Node primary, int waitMs, Runnable next) {
    var watch = WatchReaders.newBuilder().setPartition(owner.id).setEpoch(owner.epoch);
    var request = Request.newBuilder().setWatchReaders(watch.setWaitMs(waitMs));
    long limitNanos = TimeUnit.MILLISECONDS.toNanos(waitMs) + SEND_TIMEOUT_NANOS;
    primary
        .call(Node.Lane.BULK, request, limitNanos)
        .whenCompleteAsync(
            (reply, thrown) -> {
              endPoll();
              if (reply != null && reply.hasReaders() && !reply.getReaders().getHasReaders()) {
                next.run();
              } else {
                clock.after(READERS_PAUSE_NANOS).thenRunAsync(() -> isAsking = false, thread);
              }
            },
            thread);
  }

  /** The poll also ends when the floor rises. The reply to a segment then shortens the tail. */
  private void endPoll() {
    if (polled != null) {
      polled = null;
      due = clock.nanos();
      wakeSender.run();
    }
  }
}
