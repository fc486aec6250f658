package dev.tidemark.client.transport;

import static dev.tidemark.client.transport.Constants.HOLD_NOTICE_LIFE_NANOS;
import static dev.tidemark.client.transport.Constants.MAX_TIMEOUT_DOUBLINGS;
import static dev.tidemark.client.transport.Constants.TIMEOUT_HALF_LIFE_NANOS;

import dev.tidemark.client.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the failure detector knows of one node. The reads that wait for the node do its ticking.
 *
 * <p>When all nodes are busy each looks silent, and hedges would double the load just then. So each
 * hedge that loses doubles the node's timeout.
 */
public final class Liveness {

  /** It was silent or unreachable, and has answered nothing since. */
  public volatile boolean suspect;

  private final AtomicLong replies = new AtomicLong();
  private int doublings;
  private final Clock clock;
  private long doubledAt;
  private volatile long heldBackUntil;

  Liveness(Clock clock) {
    this.clock = clock;
    doubledAt = clock.nanos();
    heldBackUntil = doubledAt;
  }

  /** How many replies have arrived on the connection for small requests. */
  public long replies() {
    return replies.get();
  }

  void noteReply() {
    replies.incrementAndGet();
    suspect = false;
  }

  void noteHoldNotice() {
    heldBackUntil = clock.nanos() + HOLD_NOTICE_LIFE_NANOS;
    suspect = false;
  }

  /** Whether the node has just said that it has a queue of reads, and takes no probes for now. */
  public boolean holdsBack() {
    return clock.nanos() - heldBackUntil < 0;
  }

  /** How often its timeout is doubled at present. */
  public synchronized int doublings() {
    return (int) Math.max(0, doublings - (clock.nanos() - doubledAt) / TIMEOUT_HALF_LIFE_NANOS);
  }

  /**
   * The node was passed over when it had {@code before} doublings, and answered first all the same.
   * Many reads may report one silence, and it counts once.
   */
  public synchronized void noteLostHedge(int before) {
    if (before >= doublings()) {
      doublings = Math.min(before + 1, MAX_TIMEOUT_DOUBLINGS);
      doubledAt = clock.nanos();
    }
  }
}
