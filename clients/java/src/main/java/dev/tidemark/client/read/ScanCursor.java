package dev.tidemark.client.read;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;
import static dev.tidemark.client.read.Constants.FIRST_SCAN_ROWS;
import static dev.tidemark.client.read.Constants.MIN_CACHED_SCAN_ROWS;
import static dev.tidemark.client.read.Constants.PAGES_BEFORE_READ_AHEAD;
import static dev.tidemark.client.read.Constants.PAGE_GROWTH;

import dev.tidemark.client.DelegateThread;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.Slice;
import dev.tidemark.client.state.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.TreeMap;

/**
 * A range that is read page by page.
 *
 * <p>It does not show what its own thread writes while it is open. It may show what others write.
 */
final class ScanCursor implements RowIterator {

  private final PartitionReader reader;
  private final PartitionState owner;
  private final boolean reverse;
  private final Thread thread = DelegateThread.principal();

  /** The prefix that has all of the range, or null. */
  private final Prefix prefix;

  /** Stream time when it was opened. */
  final long time;

  /** The old rows of keys in {@link #unread} that were written since the cursor was opened. */
  private final TreeMap<byte[], Row> before = new TreeMap<>(Range::compare);

  private volatile long beforeBytes;

  /** Null at the end. */
  private volatile Range unread;

  /** All of the range, until the scan has ended. */
  private Range unsampled;

  /** How many rows the pages before {@link #page} had. */
  private long passedRows;

  /** The caller has asked whether another row follows, and has not taken one since. */
  private boolean hasPeeked;

  private List<Row> rowsOfPage;
  private ListIterator<Row> page;
  private int pageRows;
  private int fetchedPages;

  /** Null until the scan has turned out to be long. */
  private PageAhead ahead;

  /** What was cached of the page in use only so that its rows can be deleted. May be null. */
  private Range lent;

  /** Reads the first page. Most ranges end there, and then no write needs to know of the cursor. */
  ScanCursor(PartitionReader reader, Range range, boolean reverse, Prefix prefix) {
    this.reader = reader;
    owner = reader.owner;
    this.reverse = reverse;
    this.prefix = prefix;
    unread = range;
    unsampled = range;
    pageRows = prefix == null ? FIRST_SCAN_ROWS : reader.depth.plan().firstPageRows(reverse);
    synchronized (owner) {
      time = owner.overlay.time;
    }
    readPage();
    if (unread != null) {
      reader.cursors.add(this);
    }
  }

  /** Saves the old row of {@code key}, which is about to be written. */
  void preserve(byte[] key) {
    var range = unread;
    if (thread == DelegateThread.principal() && range != null && range.contains(key)) {
      var old = reader.row(key);
      synchronized (owner) {
        var kept = new Row(key, old.value, old.written);
        beforeBytes += before.putIfAbsent(key, kept) == null ? kept.sizeBytes() : 0;
      }
    }
  }

  @Override
  public long preservedBytes() {
    return beforeBytes;
  }

  @Override
  public boolean hasNext() {
    while (!page.hasNext() && unread != null) {
      pageRows = Math.min(Math.max(PAGE_GROWTH * pageRows, FIRST_SCAN_ROWS), MAX_PAGE_ROWS);
      passedRows += rowsOfPage.size();
      readPage();
      if (unread == null) {
        reader.cursors.remove(this);
      }
    }
    hasPeeked = true;
    if (!page.hasNext()) {
      noteEnd();
    }
    return page.hasNext();
  }

  /** Tells how far the caller has come, for later prefetches and scans. */
  private void noteEnd() {
    if (unsampled == null) {
      return;
    }
    long wanted = passedRows + page.nextIndex() + (hasPeeked ? 1 : 0);
    if (prefix == null) {
      // It rises at once, and falls by a row with each scan that needs fewer.
      long rows = Math.max(2 * wanted, reader.cachedScanRows - 1);
      reader.cachedScanRows = (int) Math.max(MIN_CACHED_SCAN_ROWS, Math.min(rows, FIRST_SCAN_ROWS));
    } else {
      sampleDepth(wanted);
    }
    unsampled = null;
  }

  private void sampleDepth(long wanted) {
    long present = unread == null ? passedRows + rowsOfPage.size() : -1;
    synchronized (owner) {
      if (reader.depth.isSampleDue()) {
        reader.depth.sample(
            prefix, reader.prefetchEnd(prefix), unsampled, reverse, wanted, present);
      }
    }
  }

  @Override
  public Row next() {
    hasNext();
    hasPeeked = false;
    return page.next();
  }

  @Override
  public List<Row> upcoming() {
    return rowsOfPage.subList(page.nextIndex(), rowsOfPage.size());
  }

  @Override
  public void close() {
    noteEnd();
    if (!reader.cursors.isEmpty()) {
      reader.cursors.remove(this);
    }
    if (ahead != null) {
      ahead.cancel();
    }
  }

  private Slice nextSlice() {
    if (ahead != null) {
      returnLent();
      owner.settle();
      return ahead.take(this::cache);
    }
    int cachedRows = prefix == null && page == null ? reader.cachedScanRows : pageRows;
    var slice = reader.knownPage(unread, reverse, cachedRows, prefix);
    if (slice == null) {
      return reader.fetchPage(unread, reverse, pageRows, prefix, fetchedPages++ > 0);
    }
    fetchedPages = Math.min(fetchedPages, 1);
    return slice;
  }

  /** A full cache keeps a long scan's page only while it is in use. */
  private void cache(Slice page) {
    var memory = owner.memory;
    var kept = CacheFill.shorten(page, memory.largestPageBytes());
    boolean hasRoom = CacheFill.shorten(page, memory.freeBytes()) == page;
    lent = hasRoom ? null : kept.range();
    owner.cache.learn(kept, prefix, false);
    owner.report();
  }

  private void returnLent() {
    if (lent != null) {
      synchronized (owner) {
        owner.cache.forget(lent, prefix);
      }
    }
  }

  private void readPage() {
    var slice = nextSlice();
    var range = slice.range();
    var rows = slice.rows();
    synchronized (owner) {
      unread = unread.rest(range, reverse);
      if (!before.isEmpty()) {
        var changed =
            range.end() == null
                ? before.tailMap(range.start())
                : before.subMap(range.start(), range.end());
        rows = new ArrayList<>(rows);
        rows.removeIf(row -> before.containsKey(row.key));
        rows.addAll(changed.values());
        rows.sort((left, right) -> (reverse ? -1 : 1) * Range.compare(left.key, right.key));
        beforeBytes -= changed.values().stream().mapToLong(Row::sizeBytes).sum();
        changed.clear();
      }
    }
    if (ahead == null && unread != null && fetchedPages >= PAGES_BEFORE_READ_AHEAD) {
      ahead = new PageAhead(reader, unread, reverse);
    }
    rows.removeIf(row -> !owner.rules.isLive(row, time));
    rowsOfPage = rows;
    page = rows.listIterator();
  }
}
