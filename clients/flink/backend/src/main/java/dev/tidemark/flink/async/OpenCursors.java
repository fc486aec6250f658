package dev.tidemark.flink.async;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.rows.LargeValues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The cursors behind one record's map iterators. Each keeps the old rows of the keys that are
 * written ahead of it. Flink never closes an iterator, so one that the job has dropped looks like
 * one that it will read later.
 */
final class OpenCursors {
  private static final long MAX_PRESERVED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final List<Cursor> open = new ArrayList<>();

  /** The result closes itself at its end. {@code whole} reads the pieces of a large value. */
  RowIterator add(RowIterator rows, UnaryOperator<Row> whole) {
    var cursor = new Cursor(rows, whole);
    open.add(cursor);
    return cursor;
  }

  /** Call it before a write that may replace a large value, whose pieces no cursor covers. */
  void preserveIfLarge(byte[] key, Supplier<Row> present) {
    var row = open.isEmpty() ? Row.ABSENT : present.get();
    if (LargeValues.piecesFor(key, row.value) > 0) {
      open.forEach(cursor -> cursor.large.putIfAbsent(new CacheKey(key), row));
    }
  }

  /** Call it after each write. Gives up the cursors that keep most, before the heap is gone. */
  void limitPreservedRows() {
    while (!open.isEmpty()
        && open.stream().mapToLong(Cursor::preservedBytes).sum() > MAX_PRESERVED_BYTES) {
      var largest = Collections.max(open, Comparator.comparingLong(Cursor::preservedBytes));
      largest.close();
    }
  }

  void closeAll() {
    List.copyOf(open).forEach(Cursor::close);
  }

  private final class Cursor implements RowIterator {
    private final UnaryOperator<Row> whole;
    private final Map<CacheKey, Row> large = new HashMap<>();

    /** Null once it is closed. */
    private RowIterator rows;

    private boolean hasEnded;

    Cursor(RowIterator rows, UnaryOperator<Row> whole) {
      this.whole = whole;
      this.rows = rows;
    }

    @Override
    public boolean hasNext() {
      if (rows != null && !rows.hasNext()) {
        hasEnded = true;
        close();
      } else if (rows == null && !hasEnded) {
        throw new ConcurrentModificationException(
            "a map's iterator was read after its record had ended, or had overwritten %d MiB ahead of it. Finish the iteration before the writes, or give the task more heap"
                .formatted(MAX_PRESERVED_BYTES >> 20));
      }
      return !hasEnded;
    }

    @Override
    public Row next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      var row = rows.next();
      if (LargeValues.piecesOf(row.value) == 0) {
        return row;
      }
      var preserved = large.remove(new CacheKey(row.key));
      return preserved != null ? preserved : whole.apply(row);
    }

    @Override
    public long preservedBytes() {
      return rows.preservedBytes() + large.values().stream().mapToLong(Row::sizeBytes).sum();
    }

    @Override
    public void close() {
      if (open.remove(this)) {
        rows.close();
        rows = null;
        large.clear();
      }
    }
  }
}
