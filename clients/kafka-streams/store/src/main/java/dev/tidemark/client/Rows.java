package dev.tidemark.client;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The rows of a range, in order. */
public interface Rows extends Iterator<Row>, AutoCloseable {
  @Override
  default void close() {}

  /** Reads all that are left. */
  default List<Row> toList() {
    var rows = new ArrayList<Row>();
    forEachRemaining(rows::add);
    return rows;
  }

  /** Those that are {@code wanted}. */
  default Rows filter(Predicate<Row> wanted) {
    var all = this;
    return new Rows() {
      private Row next;

      @Override
      public boolean hasNext() {
        while (next == null && all.hasNext()) {
          var row = all.next();
          next = wanted.test(row) ? row : null;
        }
        return next != null;
      }

      @Override
      public Row next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        var row = next;
        next = null;
        return row;
      }

      @Override
      public void close() {
        all.close();
      }
    };
  }

  /** Asks {@code source} for the rows when they are first needed. */
  static Rows lazy(Supplier<Rows> source) {
    return new Rows() {
      private Rows rows;

      @Override
      public boolean hasNext() {
        rows = rows == null ? source.get() : rows;
        return rows.hasNext();
      }

      @Override
      public Row next() {
        hasNext();
        return rows.next();
      }

      @Override
      public void close() {
        if (rows != null) {
          rows.close();
        }
      }
    };
  }

  /** Rows that are all in memory. */
  static Rows of(List<Row> rows) {
    var iterator = rows.iterator();
    return new Rows() {
      @Override
      public boolean hasNext() {
        return iterator.hasNext();
      }

      @Override
      public Row next() {
        return iterator.next();
      }
    };
  }
}
