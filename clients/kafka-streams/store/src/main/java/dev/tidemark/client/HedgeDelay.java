package dev.tidemark.client;

/**
 * The adaptive hedge delay of one node: how long it may be silent before its reads are hedged.
 *
 * <p>When all nodes are busy, or the worker is, each looks silent, and hedges would double the load
 * just then. So each needless hedge doubles the delay, up to 16 times, and it halves every second.
 */
final class HedgeDelay {
  private static final int MAX_DOUBLINGS = 4;
  private static final long HALVES_AFTER_NANOS = 1_000_000_000;

  private int doublings;
  private long since = System.nanoTime();

  /** The multiple of the configured delay that is in force. */
  synchronized int factor() {
    return 1 << Math.max(0, doublings - (System.nanoTime() - since) / HALVES_AFTER_NANOS);
  }

  /** The node answered first although its read was hedged, at {@code factor} times the delay. */
  synchronized void doubleAfterNeedlessHedge(int factor) {
    if (factor >= factor()) {
      doublings = Math.min(Integer.numberOfTrailingZeros(factor) + 1, MAX_DOUBLINGS);
      since = System.nanoTime();
    }
  }
}
