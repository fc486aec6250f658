package dev.tidemark.client.transport;

import static dev.tidemark.client.transport.Constants.MAX_ADAPTIVE_TIMEOUT_NANOS;

/**
 * A timeout that grows with the time that requests take, as TCP's does.
 *
 * <p>On a slow link, what was sent for a request that timed out is still ahead of its retry. With a
 * fixed timeout, requests that share the link would time each other out for ever.
 */
public final class AdaptiveTimeout {
  private final long leastNanos;
  private volatile long nanos;

  public AdaptiveTimeout(long leastNanos) {
    this.leastNanos = leastNanos;
    nanos = leastNanos;
  }

  public long nanos() {
    return nanos;
  }

  /**
   * The next request gets twice as long as this one took. The timeout at most doubles, since the
   * JVM may have been paused. It shrinks by an eighth once a read or a whole segment is done.
   */
  public synchronized void note(long tookNanos, boolean isDone) {
    long kept = Math.max(isDone ? nanos * 7 / 8 : nanos, leastNanos);
    nanos = Math.min(Math.max(kept, 2 * Math.min(tookNanos, nanos)), MAX_ADAPTIVE_TIMEOUT_NANOS);
  }
}
