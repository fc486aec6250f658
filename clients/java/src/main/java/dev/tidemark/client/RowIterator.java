package dev.tidemark.client;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The rows of a range, in order. */
public interface RowIterator extends Iterator<Row>, AutoCloseable {
  @Override
  default void close() {}

  /** Some of the rows that come next, if they are in memory. It is only a hint. */
  default List<Row> upcoming() {
    return List.of();
  }

  /** What a cursor keeps of old rows, so as not to show the writes that were made ahead of it. */
  default long preservedBytes() {
    return 0;
  }

  /** Reads all that are left. */
  default List<Row> toList() {
    var rows = new ArrayList<Row>();
    forEachRemaining(rows::add);
    return rows;
  }

  /** Those that are {@code wanted}. */
  default RowIterator filter(Predicate<Row> wanted) {
    var all = this;
    return new RowIterator() {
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
      public List<Row> upcoming() {
        return all.upcoming();
      }

      @Override
      public void close() {
        all.close();
      }
    };
  }

  /** What {@code change} makes of each, when it is taken. */
  default RowIterator map(UnaryOperator<Row> change) {
    return passingOn(change, this::close);
  }

  /** These rows. The first {@link #close} also runs {@code action}. */
  default RowIterator onClose(Runnable action) {
    return passingOn(
        UnaryOperator.identity(),
        () -> {
          close();
          action.run();
        });
  }

  private RowIterator passingOn(UnaryOperator<Row> change, Runnable closeOnce) {
    var all = this;
    return new RowIterator() {
      private boolean isClosed;

      @Override
      public boolean hasNext() {
        return all.hasNext();
      }

      @Override
      public Row next() {
        return change.apply(all.next());
      }

      @Override
      public void close() {
        if (!isClosed) {
          isClosed = true;
          closeOnce.run();
        }
      }
    };
  }

  /** Asks {@code source} for the rows when they are first needed. */
  static RowIterator lazy(Supplier<RowIterator> source) {
    return new RowIterator() {
      private RowIterator rows;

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
      public List<Row> upcoming() {
        return rows == null ? List.of() : rows.upcoming();
      }

      @Override
      public void close() {
        if (rows != null) {
          rows.close();
        }
      }
    };
  }

  /** The rows of each iterator that {@code parts} gives, until that is null. */
  static RowIterator concat(Supplier<RowIterator> parts) {
    return new RowIterator() {
      private RowIterator part = of(List.of());

      @Override
      public boolean hasNext() {
        while (part != null && !part.hasNext()) {
          part = parts.get();
        }
        return part != null;
      }

      @Override
      public Row next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return part.next();
      }

      @Override
      public void close() {
        if (part != null) {
          part.close();
        }
      }
    };
  }

  /** Rows that are all in memory. */
  static RowIterator of(List<Row> rows) {
    var iterator = rows.iterator();
    return new RowIterator() {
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
