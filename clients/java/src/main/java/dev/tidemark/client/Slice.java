package dev.tidemark.client;

import java.util.List;

/** The first part of a scan: all the rows of {@code range}, in the scan's order. */
public record Slice(Range range, boolean reverse, List<Row> rows) {
  /** What its rows take on the heap. */
  public long sizeBytes() {
    long bytes = 0;
    for (var row : rows) {
      bytes += row.sizeBytes();
    }
    return bytes;
  }

  /** The part that ends with the first {@code count} rows, of which there is at least one. */
  public Slice first(int count) {
    return new Slice(
        range.through(rows.get(count - 1).key, reverse), reverse, rows.subList(0, count));
  }
}
