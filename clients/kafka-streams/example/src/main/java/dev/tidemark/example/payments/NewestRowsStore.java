package dev.tidemark.example.payments;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.WindowStoreIterator;
import org.apache.kafka.streams.state.internals.InMemoryWindowBytesStoreSupplier;
import org.apache.kafka.streams.state.internals.InMemoryWindowStore;

/**
 * The least that {@link PaymentsJob} needs of a window store: a hash table with each key's newest
 * rows. Kafka's own store in memory is no floor, since a fetch visits every time in its range.
 */
final class NewestRowsStore extends InMemoryWindowStore {
  private static final ArrayDeque<KeyValue<Long, byte[]>> NONE = new ArrayDeque<>();

  private final Map<Bytes, ArrayDeque<KeyValue<Long, byte[]>>> rows = new HashMap<>();
  private final int keptRows;

  private NewestRowsStore(String name, long retentionMs, int keptRows) {
    super(name, retentionMs, 1, false, "in-memory-window");
    this.keptRows = keptRows;
  }

  static WindowBytesStoreSupplier supplier(String name, long retentionMs, int keptRows) {
    return new InMemoryWindowBytesStoreSupplier(name, retentionMs, 1, false) {
      @Override
      public WindowStore<Bytes, byte[]> get() {
        return new NewestRowsStore(name, retentionMs, keptRows);
      }
    };
  }

  /** Times must rise. */
  @Override
  public void put(Bytes key, byte[] value, long timeMs) {
    var ofKey = rows.computeIfAbsent(key, none -> new ArrayDeque<>(keptRows));
    if (ofKey.size() == keptRows) {
      ofKey.removeFirst();
    }
    ofKey.addLast(KeyValue.pair(timeMs, value));
  }

  @Override
  public WindowStoreIterator<byte[]> fetch(Bytes key, long fromMs, long toMs) {
    return new Rows(rows.getOrDefault(key, NONE).iterator(), fromMs, toMs);
  }

  @Override
  public WindowStoreIterator<byte[]> backwardFetch(Bytes key, long fromMs, long toMs) {
    return new Rows(rows.getOrDefault(key, NONE).descendingIterator(), fromMs, toMs);
  }

  private static final class Rows implements WindowStoreIterator<byte[]> {
    private final Iterator<KeyValue<Long, byte[]>> all;
    private final long fromMs;
    private final long toMs;
    private KeyValue<Long, byte[]> next;

    Rows(Iterator<KeyValue<Long, byte[]>> all, long fromMs, long toMs) {
      this.all = all;
      this.fromMs = fromMs;
      this.toMs = toMs;
    }

    @Override
    public boolean hasNext() {
      while (next == null && all.hasNext()) {
        var row = all.next();
        next = row.key >= fromMs && row.key <= toMs ? row : null;
      }
      return next != null;
    }

    @Override
    public Long peekNextKey() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return next.key;
    }

    @Override
    public KeyValue<Long, byte[]> next() {
      peekNextKey();
      var row = next;
      next = null;
      return row;
    }

    @Override
    public void close() {}
  }
}
