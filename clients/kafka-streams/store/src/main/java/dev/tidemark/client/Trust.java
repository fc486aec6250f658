package dev.tidemark.client;

/**
 * How long a node may be silent before its reads go elsewhere.
 *
 * <p>When all nodes are busy, or the worker is, each looks silent, and hedges would double the load
 * just then. So a hedge that turns out to be in vain buys the node more time.
 */
final class Trust {
  private static final int MAX_DOUBLINGS = 4;
  private static final long FADES_AFTER_NANOS = 1_000_000_000;

  private int doublings;
  private long since = System.nanoTime();

  /** How many times the usual wait the node gets. */
  synchronized int factor() {
    return 1 << Math.max(0, doublings - (System.nanoTime() - since) / FADES_AFTER_NANOS);
  }

  /** The node answered first after all, though it was passed over after {@code factor} waits. */
  synchronized void vindicate(int factor) {
    if (factor >= factor()) {
      doublings = Math.min(Integer.numberOfTrailingZeros(factor) + 1, MAX_DOUBLINGS);
      since = System.nanoTime();
    }
  }
}
