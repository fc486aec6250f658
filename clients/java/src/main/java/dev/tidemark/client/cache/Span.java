package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MAX_SPAN_BYTES;
import static dev.tidemark.client.cache.Constants.SPAN_SLACK_SHARE;

import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.cache.EntryLog.Kind;
import dev.tidemark.client.cache.SpanEntry.Draft;

/** A known range: two bounds, and all the live rows between them. Some may have expired since. */
public final class Span {
  /** Its objects, and its place in a tree. */
  private static final int OVERHEAD_BYTES = 176;

  private final SpanIndex index;
  private final EntryLog log;
  SpanEntry rows;
  Range range;

  /** Of an entry that exists. */
  Span(SpanIndex index, EntryLog log, long address) {
    this.index = index;
    this.log = log;
    rows = new SpanEntry(log, address);
    range = rows.range;
  }

  /** In a new entry, which has {@code slackBytes} for later writes. */
  Span(SpanIndex index, EntryLog log, Draft draft, int slackBytes) {
    this.index = index;
    this.log = log;
    int size = draft.size() + slackBytes;
    long address =
        index.prefix == null
            ? log.add(Kind.ORDERED_SPAN, 0, size)
            : log.add(Kind.PREFIX_SPAN, index.prefix.hashCode(), size);
    rows = draft.writeTo(log, address);
    range = draft.range;
  }

  /** What it takes of the heap while it is in a tree. */
  long heapBytes() {
    return OVERHEAD_BYTES + range.start().length + (range.end() == null ? 0 : range.end().length);
  }

  /** How many more rows to ask for when a scan runs off it, where a limit cut a page. */
  public int rowsAhead(boolean reverse) {
    return rows.rowsAhead(reverse);
  }

  public void setRowsAhead(boolean reverse, int count) {
    rows.setRowsAhead(reverse ? count : rowsAhead(true), reverse ? rowsAhead(false) : count);
  }

  /** Applies a put or a delete. */
  void write(Row row) {
    if (!rows.write(row)) {
      rewrite(draft(range, 0, rows.count), SpanEntry.sizeOf(row));
      rows.write(row);
    } else if (row.value == null || rows.size > 2 * MAX_SPAN_BYTES) {
      shrinkIfSparse();
    }
  }

  void removeDeadRows(long dead) {
    rows.removeDead(dead);
    shrinkIfSparse();
  }

  private void shrinkIfSparse() {
    if (SpanEntry.sizeOf(range, rows.rowBytes) < rows.size / 4) {
      rewrite(draft(range, 0, rows.count), 0);
    }
  }

  private Draft draft(Range bounds, int from, int to) {
    return new Draft(bounds, rows.rowBytes).add(rows, from, to);
  }

  private static int slackBytes(int size) {
    return Math.min(size, MAX_SPAN_BYTES) / SPAN_SLACK_SHARE;
  }

  /**
   * Becomes {@code draft}, with room for {@code moreBytes}. It stays in place if that fits well.
   */
  private void rewrite(Draft draft, int moreBytes) {
    int below = rowsAhead(true);
    int above = rowsAhead(false);
    int size = draft.size() + moreBytes;
    int roomySize = size + slackBytes(size);
    long from = rows.address;
    long to =
        size <= rows.size && roomySize > rows.size / 3 * 2 ? from : log.resize(from, roomySize);
    var before = range;
    long heapBefore = heapBytes();
    rows = draft.writeTo(log, to);
    rows.setRowsAhead(below, above);
    range = draft.range;
    index.spans.rewritten(this, from, before.start(), heapBefore);
  }

  /** Whether {@code upper} starts where it ends, and the two together would be small. */
  boolean shouldJoin(Span upper) {
    boolean isSmall = rows.rowBytes + upper.rows.rowBytes <= MAX_SPAN_BYTES / 2;
    return range.endsAt(upper.range.start())
        && (isSmall || rows.count == 0 || upper.rows.count == 0);
  }

  /** Takes in the keys and the rows of {@code upper}. */
  void join(Span upper) {
    var other = upper.rows;
    float credit = log.credit(rows.address) * rows.size + log.credit(other.address) * other.size;
    log.setCredit(rows.address, credit / (rows.size + other.size));
    if (log.isPrefetched(other.address)) {
      log.setPrefetched(rows.address, true);
    }
    setRowsAhead(false, upper.rowsAhead(false));
    var both =
        new Draft(new Range(range.start(), upper.range.end()), rows.rowBytes + other.rowBytes);
    rewrite(both.add(rows, 0, rows.count).add(other, 0, other.count), 0);
  }

  /** Forgets its first {@code count} rows, and the keys before the next. */
  void dropFirst(int count) {
    rewrite(draft(new Range(rows.keyAt(count), range.end()), count, rows.count), 0);
  }

  boolean isTooLarge() {
    return rows.rowBytes > MAX_SPAN_BYTES && rows.count > 1;
  }

  /** Gives up the upper half of its rows, and returns their span. */
  Span split() {
    int half = rows.count / 2;
    var middle = rows.keyAt(half);
    var draft = draft(new Range(middle, range.end()), half, rows.count);
    var upper = new Span(index, log, draft, slackBytes(draft.size()));
    log.setCredit(upper.rows.address, log.credit(rows.address));
    upper.setRowsAhead(false, rowsAhead(false));
    setRowsAhead(false, 0);
    rewrite(draft(new Range(range.start(), middle), 0, half), 0);
    return upper;
  }
}
