package dev.tidemark.client.read;

/**
 * Bounds the rows that some reads keep on the heap together. They ask for more until they have
 * {@code targetBytes}. Answers that are under way by then are kept up to twice that.
 */
public final class HeapAllowance {
  /** For reads of rows that are known to be small. */
  public static final long UNLIMITED = Long.MAX_VALUE / 2;

  private final long targetBytes;
  private long keptBytes;
  private long refusedBytes;
  private int offers;

  public HeapAllowance(long targetBytes) {
    this.targetBytes = targetBytes;
  }

  /** Whether to keep a row or a page. One that {@code isRequired} is kept whatever its size. */
  synchronized boolean admit(long bytes, boolean isRequired) {
    offers++;
    if (isRequired || keptBytes + bytes <= 2 * targetBytes) {
      keptBytes += bytes;
      return true;
    }
    refusedBytes += bytes;
    return false;
  }

  synchronized boolean isSpent() {
    return keptBytes >= targetBytes || refusedBytes > 0;
  }

  /** The mean size of the rows and pages that were read, whether kept or not. */
  public synchronized long meanBytes() {
    return (keptBytes + refusedBytes) / Math.max(1, offers);
  }
}
