package dev.tidemark.streams.stores;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.streams.prefetch.ScannedRows;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.thread.StoreOwnership;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.WindowStoreIterator;

/** Adapts rows to Streams' {@code KeyValueIterator}. */
class EntryIterator<K> implements KeyValueIterator<K, byte[]> {
  private final RemoteStore store;
  private final StoreOwnership ownership;
  private final RowIterator rows;
  private final Function<byte[], K> key;

  /** Null unless a punctuator has opened it. */
  private final ScannedRows scanned;

  private Row nextRow;
  private KeyValue<K, byte[]> next;
  private boolean closed;

  /** {@code key} turns a row's key into an entry's. */
  EntryIterator(RemoteStore store, RowIterator rows, Function<byte[], K> key) {
    this.store = store;
    this.rows = rows;
    this.key = key;
    ownership = store.ownership();
    scanned =
        store.isTask() && ownership.input() == null ? new ScannedRows(store.name(), rows) : null;
  }

  @Override
  public boolean hasNext() {
    if (closed || ownership.isClosed()) {
      // Kafka's own tests require this difference.
      if (store instanceof RemoteTimedStore) {
        return false;
      }
      throw new InvalidStateStoreException("This iterator of " + store.name() + " is closed");
    }
    try {
      if (next == null && rows.hasNext()) {
        nextRow = rows.next();
        next = KeyValue.pair(key.apply(nextRow.key), store.value(nextRow.value));
      }
    } catch (Failure failure) {
      throw ownership.readFailed(failure);
    }
    return next != null;
  }

  @Override
  public K peekNextKey() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return next.key;
  }

  @Override
  public KeyValue<K, byte[]> next() {
    peekNextKey();
    var entry = next;
    next = null;
    if (scanned != null) {
      scanned.add(nextRow);
      store.prefetch().thread().scanned = scanned;
    }
    return entry;
  }

  @Override
  public void close() {
    closed = true;
    rows.close();
  }

  /** One key's windows, by their starts. */
  static final class OfWindows extends EntryIterator<Long> implements WindowStoreIterator<byte[]> {
    OfWindows(RemoteStore store, RowIterator rows) {
      super(store, rows, RowLayout.WINDOW::time);
    }
  }
}
