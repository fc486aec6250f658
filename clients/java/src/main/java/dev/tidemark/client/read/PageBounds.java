package dev.tidemark.client.read;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;
import static dev.tidemark.client.Constants.MAX_READ_AHEAD_BYTES;
import static dev.tidemark.client.read.Constants.MAX_PAGE_BOUNDS_BYTES;

import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import java.util.TreeSet;

/**
 * Keys about half a page apart, learned from long scans, at which later ones are split into
 * requests that run at once. They are only hints: any set of keys gives the same rows. No I/O.
 */
public final class PageBounds {
  /** An array's header and its entry in the tree. */
  private static final int OVERHEAD_BYTES = 56;

  private final TreeSet<byte[]> bounds = new TreeSet<>(Range::compare);
  private long sizeBytes;

  /** The part of {@code range} that a scan reads before it comes to a bound. */
  public synchronized Range firstPart(Range range, boolean reverse) {
    if (!reverse) {
      return range.intersection(new Range(range.start(), bounds.higher(range.start())));
    }
    var below = range.end() == null ? bounds : bounds.headSet(range.end(), false);
    return below.isEmpty() ? range : range.intersection(new Range(below.last(), null));
  }

  /** Splits a part that took more than one page, and joins a small one to the next. */
  synchronized void note(Range asked, Slice stored) {
    var rows = stored.rows();
    if (asked.rest(stored.range(), stored.reverse()) != null) {
      if (!rows.isEmpty()) {
        add(rows.get(rows.size() / 2).key);
        add(rows.get(rows.size() - 1).key);
      }
    } else if (rows.size() < MAX_PAGE_ROWS / 8
        && rows.stream().mapToLong(Row::sizeBytes).sum() < MAX_READ_AHEAD_BYTES) {
      var bound = stored.reverse() ? asked.start() : asked.end();
      if (bound != null && bounds.remove(bound)) {
        sizeBytes -= OVERHEAD_BYTES + bound.length;
      }
    }
  }

  private void add(byte[] key) {
    if (sizeBytes < MAX_PAGE_BOUNDS_BYTES && bounds.add(key)) {
      sizeBytes += OVERHEAD_BYTES + key.length;
    }
  }
}
