package dev.tidemark.streams;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.ReadOnlyWindowStore;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.WindowStoreIterator;
import org.apache.kafka.streams.state.internals.WrappedStateStore;

/**
 * A layer of ours above Streams' record cache and changelog, for two answers that a store below
 * them cannot get right: the order of windows that close, and a null among duplicates.
 */
final class WindowStoreFront extends WrappedStateStore<WindowStore<Bytes, byte[]>, byte[], byte[]>
    implements WindowStore<Bytes, byte[]> {
  private static final Comparator<Windowed<Bytes>> BY_TIME =
      Comparator.comparingLong((Windowed<Bytes> key) -> key.window().start())
          .thenComparing(Windowed::key);

  private final RemoteWindowStore store;

  private WindowStoreFront(WindowStore<Bytes, byte[]> below, RemoteWindowStore store) {
    super(below);
    this.store = store;
  }

  /** Puts one among the layers of {@code root}, unless an earlier {@code init} has. */
  @SuppressWarnings("unchecked")
  static void insert(StateStore root, RemoteWindowStore store) {
    for (var layer = root;
        layer instanceof WrappedStateStore<?, ?, ?> above && !(layer instanceof WindowStoreFront);
        layer = above.wrapped()) {
      if (above.wrapped().getClass().getSimpleName().matches("(Caching|ChangeLogging).*")) {
        var below = (WindowStore<Bytes, byte[]>) above.wrapped();
        RemoteStore.setWrapped(above, new WindowStoreFront(below, store));
      }
    }
  }

  /**
   * RocksDB ignores a null among duplicates. If it were logged, its time would be the store's
   * stream time, and expire rows.
   */
  @Override
  public void put(Bytes key, byte[] value, long start) {
    if (value != null || !store.duplicates) {
      wrapped().put(key, value, start);
    }
  }

  /**
   * The record cache merges by key, since Streams has one that merges by time only for RocksDB.
   * Flushing it would not do: the DSL counts on it to show windows that have expired below it.
   */
  @Override
  @SuppressWarnings("unchecked")
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetchAll(long from, long to) {
    if (!(wrapped() == RemoteStore.recordCache(this) && store.scansByTime())) {
      return wrapped().fetchAll(from, to);
    }
    var cached = cachedWindows(from, to);
    var logged = (WindowStore<Bytes, byte[]>) ((WrappedStateStore<?, ?, ?>) wrapped()).wrapped();
    return new Merged(cached, store.pastCache(() -> logged.fetchAll(from, to)));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> all() {
    return store.scansByTime() ? fetchAll(0, Long.MAX_VALUE) : wrapped().all();
  }

  /** The record cache's, by time. A delete has no value. */
  private Deque<KeyValue<Windowed<Bytes>, byte[]>> cachedWindows(long from, long to) {
    var windows = new TreeMap<Windowed<Bytes>, byte[]>(BY_TIME);
    var context = store.context;
    try (KeyValueIterator<Bytes, ?> entries =
        context.cache().all(context.taskId() + "-" + name())) {
      while (entries.hasNext()) {
        // The number of a segment, and then the changelog's key.
        var key = entries.next().key.get();
        long start = RowLayout.WINDOW.time(key);
        if (start >= from && start <= to) {
          var logged = Arrays.copyOfRange(key, Long.BYTES, key.length);
          var window = store.windowed(RowLayout.WINDOW.rowKey(logged));
          windows.put(window, wrapped().fetch(window.key(), start));
        }
      }
    }
    var sorted = new ArrayDeque<KeyValue<Windowed<Bytes>, byte[]>>();
    windows.forEach((window, value) -> sorted.add(KeyValue.pair(window, value)));
    return sorted;
  }

  @Override
  public byte[] fetch(Bytes key, long start) {
    return wrapped().fetch(key, start);
  }

  @Override
  public WindowStoreIterator<byte[]> fetch(Bytes key, long from, long to) {
    return wrapped().fetch(key, from, to);
  }

  @Override
  public WindowStoreIterator<byte[]> backwardFetch(Bytes key, long from, long to) {
    return wrapped().backwardFetch(key, from, to);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetch(
      Bytes keyFrom, Bytes keyTo, long from, long to) {
    return wrapped().fetch(keyFrom, keyTo, from, to);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetch(
      Bytes keyFrom, Bytes keyTo, long from, long to) {
    return wrapped().backwardFetch(keyFrom, keyTo, from, to);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetchAll(long from, long to) {
    return wrapped().backwardFetchAll(from, to);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardAll() {
    return wrapped().backwardAll();
  }

  @Override
  public ReadOnlyWindowStore<Bytes, byte[]> readOnly(IsolationLevel level) {
    RemoteStore.checkIsolation(level);
    return wrapped().readOnly(level);
  }

  /** Both are in the order of time. Of a window that is in both, the cache's counts. */
  private record Merged(
      Deque<KeyValue<Windowed<Bytes>, byte[]>> cached,
      KeyValueIterator<Windowed<Bytes>, byte[]> stored)
      implements KeyValueIterator<Windowed<Bytes>, byte[]> {

    /** Skips what the cache has replaced or deleted. */
    private boolean isCachedNext() {
      while (!cached.isEmpty()) {
        int order =
            stored.hasNext() ? BY_TIME.compare(cached.element().key, stored.peekNextKey()) : -1;
        if (order > 0) {
          return false;
        } else if (order == 0) {
          stored.next();
        } else if (cached.element().value == null) {
          cached.remove();
        } else {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean hasNext() {
      return isCachedNext() || stored.hasNext();
    }

    @Override
    public Windowed<Bytes> peekNextKey() {
      return isCachedNext() ? cached.element().key : stored.peekNextKey();
    }

    @Override
    public KeyValue<Windowed<Bytes>, byte[]> next() {
      return isCachedNext() ? cached.remove() : stored.next();
    }

    @Override
    public void close() {
      cached.clear();
      stored.close();
    }
  }
}
