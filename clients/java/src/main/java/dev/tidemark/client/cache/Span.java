package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MAX_SPAN_BYTES;

import dev.tidemark.client.Range;

/** A known range: two bounds, and all the live rows between them. Some may have expired since. */
public final class Span extends EvictionClock.Entry {
  /** This object, its bounds, its array, and an index of its own. */
  private static final int OVERHEAD_BYTES = 352;

  final SpanIndex index;
  final SortedRows rows = new SortedRows();
  Range range;

  /** How many more rows to ask for when a read runs off its end, where a limit cut a page. */
  public int rowsAbove;

  /** The same for its start. */
  public int rowsBelow;

  Span(SpanIndex index, Range range) {
    this.index = index;
    this.range = range;
  }

  @Override
  long sizeBytes() {
    int endBytes = range.end() == null ? 0 : range.end().length;
    return OVERHEAD_BYTES + range.start().length + endBytes + rows.sizeBytes();
  }

  /** Whether {@code upper} starts where it ends, and the two together would be small. */
  boolean shouldJoin(Span upper) {
    boolean isSmall = rows.sizeBytes() + upper.rows.sizeBytes() <= MAX_SPAN_BYTES / 2;
    return range.endsAt(upper.range.start())
        && (isSmall || rows.count() == 0 || upper.rows.count() == 0);
  }

  /** Takes in the keys and the rows of {@code upper}. */
  void join(Span upper) {
    long bytes = sizeBytes();
    long upperBytes = upper.sizeBytes();
    credit = (credit * bytes + upper.credit * upperBytes) / (bytes + upperBytes);
    isPrefetched |= upper.isPrefetched;
    range = new Range(range.start(), upper.range.end());
    rowsAbove = upper.rowsAbove;
    upper.rows.moveTo(rows, 0);
  }

  boolean isTooLarge() {
    return rows.sizeBytes() > MAX_SPAN_BYTES && rows.count() > 1;
  }

  /** Gives up the upper half of its rows, and returns their span. */
  Span split() {
    int half = rows.count() / 2;
    var upper = new Span(index, new Range(rows.at(half).key, range.end()));
    rows.moveTo(upper.rows, half);
    range = new Range(range.start(), upper.range.start());
    upper.credit = credit;
    upper.rowsAbove = rowsAbove;
    rowsAbove = 0;
    return upper;
  }
}
