package dev.tidemark.client;

import static dev.tidemark.client.Constants.FIRST_READ_AHEAD_ROWS;
import static dev.tidemark.client.Constants.READ_AHEAD_AFTER_MISSES;

/**
 * Sequential read-ahead, for a job that collects keys in a scan and then reads or deletes them in
 * that order, when their pages have left memory. It is off until the partition has been scanned.
 */
final class ReadAhead {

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
    if (Math.abs(steps) < READ_AHEAD_AFTER_MISSES) {
      pageRows = 0;
    } else {
      pageRows =
          Math.max(
              FIRST_READ_AHEAD_ROWS, wasUsed ? Math.min(4 * pageRows, Constants.MAX_PAGE_ROWS) : 0);
    }
    wasUsed = false;
    return pageRows;
  }

  boolean isReverse() {
    return steps < 0;
  }
}
