package dev.tidemark.flink.async;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.flink.util.Preconditions;

/**
 * A map's items, a page at a time. The first pass shows the map as it was at the call. Its rows are
 * not kept, so a further pass reads the map anew, as on RocksDB.
 */
final class MapScan implements Iterable<Object> {
  private final RowIterator rows;
  private final Function<Row, Object> item;
  private final Consumer<Row> remove;
  private final Supplier<Items<Object>> readAgain;

  /** Null until the first pass has taken a row. */
  private Row last;

  MapScan(
      RowIterator rows,
      Function<Row, Object> item,
      Consumer<Row> remove,
      Supplier<Items<Object>> readAgain) {
    this.rows = rows;
    this.item = item;
    this.remove = remove;
    this.readAgain = readAgain;
  }

  @Override
  public Iterator<Object> iterator() {
    if (last != null) {
      return readAgain.get().getCurrentCache().iterator();
    }
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public Object next() {
        last = rows.next();
        return item.apply(last);
      }

      @Override
      public void remove() {
        Preconditions.checkState(last != null, "remove() must follow next()");
        remove.accept(last);
      }
    };
  }
}
