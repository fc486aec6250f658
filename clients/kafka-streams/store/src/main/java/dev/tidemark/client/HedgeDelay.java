package dev.tidemark.client;

import static dev.tidemark.client.Constants.HEDGE_DELAY_HALVES_NANOS;
import static dev.tidemark.client.Constants.MAX_HEDGE_DOUBLINGS;

/**
 * The adaptive hedge delay of one node: how long it may be silent before its reads are hedged.
 *
 * <p>When all nodes are busy, or the worker is, each looks silent, and hedges would double the load
 * just then. So each needless hedge doubles the delay, up to 16 times, and it halves every second.
 */
final class HedgeDelay {

  private int doublings;
  private long since = System.nanoTime();

  /** The multiple of the configured delay that is in force. */
  synchronized int factor() {
    return 1 << Math.max(0, doublings - (System.nanoTime() - since) / HEDGE_DELAY_HALVES_NANOS);
  }

  /** The node answered first although its read was hedged, at {@code factor} times the delay. */
  synchronized void doubleAfterNeedlessHedge(int factor) {
    if (factor >= factor()) {
      doublings = Math.min(Integer.numberOfTrailingZeros(factor) + 1, MAX_HEDGE_DOUBLINGS);
      since = System.nanoTime();
    }
  }
}
