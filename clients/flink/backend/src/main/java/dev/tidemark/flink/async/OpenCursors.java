package dev.tidemark.flink.async;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * The cursors behind one record's map iterators. Each keeps the old rows of the keys that are
 * written ahead of it. Flink never closes an iterator, so one that the job has dropped looks like
 * one that it will read later.
 */
final class OpenCursors {
  private static final long MAX_PRESERVED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final List<Cursor> open = new ArrayList<>();

  /** The result closes itself at its end. */
  RowIterator add(RowIterator rows) {
    var cursor = new Cursor(rows);
    open.add(cursor);
    return cursor;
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
    /** Null once it is closed. */
    private RowIterator rows;

    private boolean hasEnded;

    Cursor(RowIterator rows) {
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
      return rows.next();
    }

    @Override
    public long preservedBytes() {
      return rows.preservedBytes();
    }

    @Override
    public void close() {
      if (open.remove(this)) {
        rows.close();
        rows = null;
      }
    }
  }
}
