package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.MAX_SHORT_SPAN_BYTES;
import static dev.tidemark.streams.stores.Constants.MIN_WASTED_ROWS;
import static dev.tidemark.streams.stores.Constants.SHORT_SPANS_PER_RETENTION;

import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * A task's own read of all keys in a short span of time, such as the minute that has just ended.
 *
 * <p>A scan would fetch all times. Once one has mostly done that in vain, the store keeps an index
 * by time, which later reads use. That costs each write a second row, so no other store has it.
 */
final class ShortSpan {
  private final SegmentFeeder feeder;
  private final StoreSpec spec;
  private final long from;
  private final long to;

  private long keptRows;
  private long keptBytes;
  private long wastedRows;

  ShortSpan(SegmentFeeder feeder, StoreSpec spec, long from, long to) {
    this.feeder = feeder;
    this.spec = spec;
    this.from = from;
    this.to = to;
  }

  boolean isShort() {
    long latest = Math.min(to, feeder.partition.latestTimestamp());
    return latest - from <= spec.retentionMs() / SHORT_SPANS_PER_RETENTION;
  }

  /** Its rows, in the order of {@code scan}, which gives those of all times. */
  RowIterator rows(Supplier<RowIterator> scan, boolean reverse) {
    var rows = from < feeder.index.completeFrom() ? null : lookUp();
    if (rows == null) {
      return scan.get().filter(this::keeps).onClose(this::reviewScan);
    }
    Comparator<Row> order = (row, other) -> Range.compare(row.key, other.key);
    rows.sort(reverse ? order.reversed() : order);
    return RowIterator.of(rows);
  }

  /** All at once, since an iterator must not show later writes. Null if they are too large. */
  private List<Row> lookUp() {
    var rows = new ArrayList<Row>();
    long bytes = 0;
    var keys = RowsByTime.indexedKeys(feeder.partition, spec.layout(), from, to);
    try (var found = feeder.partition.getAll(keys)) {
      while (found.hasNext() && bytes <= MAX_SHORT_SPAN_BYTES) {
        var row = found.next();
        rows.add(row);
        bytes += row.sizeBytes();
      }
    }
    return bytes <= MAX_SHORT_SPAN_BYTES ? rows : null;
  }

  private boolean keeps(Row row) {
    long time = spec.layout().time(row.key);
    if (time < from || time > to) {
      wastedRows++;
      return false;
    }
    keptRows++;
    keptBytes += row.sizeBytes();
    return true;
  }

  private void reviewScan() {
    if (wastedRows >= Math.max(MIN_WASTED_ROWS, SHORT_SPANS_PER_RETENTION * keptRows)
        && keptBytes <= MAX_SHORT_SPAN_BYTES) {
      feeder.index.start();
    }
  }
}
