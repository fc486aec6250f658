package dev.tidemark.client;

/**
 * Sequential read-ahead, for a job that collects keys in a scan and then reads or deletes them in
 * that order, when their pages have left memory. It is off until the partition has been scanned.
 */
final class ReadAhead {
  /**
   * Read-ahead starts after this many monotonic misses. Random keys do that once in 181,440 times.
   */
  private static final int MIN_STEPS = 8;

  private static final int FIRST_PAGE_ROWS = 256;

  private boolean enabled;
  private Prefix lastMiss;

  /** How many misses in a row were above the one before. Negative for below. */
  private int steps;

  private int pageRows;
  private boolean wasUsed;

  void noteScan() {
    enabled = true;
  }

  /** A page has answered a read. */
  void noteHit() {
    wasUsed = true;
  }

  /** How many rows to read from {@code prefix} on, or 0. Pages grow only while they are used. */
  int noteMiss(Prefix prefix) {
    if (!enabled || prefix.equals(lastMiss)) {
      return 0;
    }
    int step = lastMiss == null ? 0 : Integer.signum(prefix.compareTo(lastMiss));
    lastMiss = new Prefix(prefix);
    steps = step * steps > 0 ? steps + step : step;
    if (Math.abs(steps) < MIN_STEPS) {
      pageRows = 0;
    } else {
      pageRows =
          Math.max(FIRST_PAGE_ROWS, wasUsed ? Math.min(4 * pageRows, PageCache.MAX_ROWS) : 0);
    }
    wasUsed = false;
    return pageRows;
  }

  boolean isReverse() {
    return steps < 0;
  }
}
