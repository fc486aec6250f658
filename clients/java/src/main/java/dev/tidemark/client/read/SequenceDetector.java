package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.FIRST_READ_AHEAD_ROWS;
import static dev.tidemark.client.read.Constants.MAX_READ_AHEAD_ROWS;
import static dev.tidemark.client.read.Constants.SEQUENTIAL_MISSES;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import java.util.Arrays;

/**
 * Notices that misses come in key order, up or down: keys that rise with time, or a sweep. Beyond
 * the store's last key there is nothing, so once that is read ahead, rising keys need no node.
 */
final class SequenceDetector {
  private Prefix lastMiss;

  /** How many misses in a row were above the one before. Negative for below. */
  private long steps;

  /** Notes a miss of a key or a prefix, and adds to its request what to read ahead. */
  void noteMiss(Prefix prefix, CacheFill fill) {
    if (prefix.equals(lastMiss)) {
      return;
    }
    int step = lastMiss == null ? 0 : Integer.signum(prefix.compareTo(lastMiss));
    lastMiss = prefix;
    steps = step * steps > 0 ? steps + step : step;
    long doublings = Math.min(Math.abs(steps) - SEQUENTIAL_MISSES, Short.SIZE);
    if (doublings >= 0) {
      var ahead =
          steps > 0
              ? new Range(Arrays.copyOf(prefix.key, prefix.length), null)
              : new Range(new byte[0], prefix.end());
      fill.addRange(
          ahead,
          steps < 0,
          Math.min(FIRST_READ_AHEAD_ROWS << doublings, MAX_READ_AHEAD_ROWS),
          null);
    }
  }
}
