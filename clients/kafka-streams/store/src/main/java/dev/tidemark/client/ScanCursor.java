package dev.tidemark.client;

import static dev.tidemark.client.Constants.FIRST_SCAN_ROWS;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;

/**
 * A range that is read page by page.
 *
 * <p>It does not show what its own thread writes while it is open. It may show what others write.
 */
final class ScanCursor implements RowIterator {

  private final Partition owner;
  private final boolean reverse;
  private final Thread thread = Thread.currentThread();
  private final long expired;

  /** The old values of keys in {@link #unread} that were written since the cursor was opened. */
  private final TreeMap<byte[], Row> before = new TreeMap<>(Range::compare);

  /** Null at the end. */
  private volatile Range unread;

  private Iterator<Row> page = Collections.emptyIterator();
  private int pageRows = FIRST_SCAN_ROWS;

  ScanCursor(Partition owner, Range range, boolean reverse) {
    this.owner = owner;
    this.reverse = reverse;
    unread = range;
    synchronized (owner) {
      expired = owner.overlay.expired();
    }
    owner.cursors.add(this);
  }

  /** Saves the old value of {@code key}, which is about to be written. */
  void preserve(byte[] key) {
    var range = unread;
    if (thread == Thread.currentThread() && range != null && range.contains(key)) {
      var row = new Row(key, owner.get(key), Long.MAX_VALUE, 0);
      synchronized (owner) {
        before.putIfAbsent(key, row);
      }
    }
  }

  @Override
  public boolean hasNext() {
    while (!page.hasNext() && unread != null) {
      page = owner.reader.scan(unread, reverse, pageRows, this::takePage).iterator();
      pageRows = Math.min(4 * pageRows, Constants.MAX_PAGE_ROWS);
    }
    if (unread == null) {
      owner.cursors.remove(this);
    }
    return page.hasNext();
  }

  @Override
  public Row next() {
    hasNext();
    return page.next();
  }

  @Override
  public void close() {
    owner.cursors.remove(this);
  }

  private List<Row> takePage(PageCache.Slice slice) {
    var range = slice.range();
    var rows = slice.rows();
    unread = unread.rest(range, reverse);
    var changed =
        range.end() == null
            ? before.tailMap(range.start())
            : before.subMap(range.start(), range.end());
    if (!changed.isEmpty()) {
      rows.removeIf(row -> before.containsKey(row.key));
      rows.addAll(changed.values());
      rows.sort((left, right) -> Range.compare(left.key, right.key));
      changed.clear();
    }
    rows.removeIf(row -> row.value == null || row.written <= expired);
    if (reverse) {
      Collections.reverse(rows);
    }
    return rows;
  }
}
