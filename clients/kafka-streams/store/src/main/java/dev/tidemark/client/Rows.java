package dev.tidemark.client;

import java.util.Iterator;
import java.util.List;

/** The rows of a range, in order. */
public interface Rows extends Iterator<Row>, AutoCloseable {
  @Override
  default void close() {}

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
