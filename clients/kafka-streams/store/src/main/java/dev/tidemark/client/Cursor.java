package dev.tidemark.client;

import dev.tidemark.client.Node.Lane;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.StoreRead;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;

/**
 * A range that is read from nodes page by page, with the overlay laid over each.
 *
 * <p>It does not show what its own thread writes while it is open. It may show what others write.
 */
final class Cursor implements Rows {
  private static final int FIRST_PAGE_ROWS = 64;
  private static final int LAST_PAGE_ROWS = 4096;

  /** A page of more rows than this stays out of the way of small reads. */
  private static final int MAX_QUICK_ROWS = 256;

  private final Partition owner;
  private final boolean reverse;
  private final Thread thread = Thread.currentThread();
  private final long expired;

  /** What the keys in {@link #unread} held before they were written. */
  private final TreeMap<byte[], Row> before = new TreeMap<>(Range::compare);

  /** Null at the end. */
  private volatile Range unread;

  private Iterator<Row> page = Collections.emptyIterator();
  private int pageRows = FIRST_PAGE_ROWS;

  Cursor(Partition owner, Range range, boolean reverse) {
    this.owner = owner;
    this.reverse = reverse;
    unread = range;
    synchronized (owner) {
      expired = owner.overlay.expired();
    }
    owner.cursors.add(this);
  }

  /** {@code key} is about to be written. */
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
      var read = StoreRead.newBuilder().addRanges(unread.toWire(reverse, pageRows));
      var lane = pageRows > MAX_QUICK_ROWS ? Lane.BULK : Lane.QUICK;
      page = owner.reader.ask(lane, read, this::takePage).iterator();
      pageRows = Math.min(4 * pageRows, LAST_PAGE_ROWS);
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

  private List<Row> takePage(Answer answer) {
    if (answer.getPagesCount() != 1) {
      throw Failure.malformed("it does not answer what was asked");
    }
    var range = unread;
    var stored = range.rows(answer.getPages(0), reverse);
    if (!answer.getPages(0).getMore()) {
      unread = null;
    } else if (reverse) {
      unread = new Range(range.start(), stored[0].key);
      range = new Range(stored[0].key, range.end());
    } else {
      unread = new Range(Range.after(stored[stored.length - 1].key), range.end());
      range = new Range(range.start(), unread.start());
    }
    if (unread != null && unread.isEmpty()) {
      unread = null;
    }
    var rows = owner.overlay.layOver(range, stored);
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
