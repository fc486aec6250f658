package dev.tidemark.streams.stores;

import static dev.tidemark.streams.internals.CachedDeletes.appliedTo;

import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.rows.RowLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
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
 * A layer of ours above Streams' record cache and changelog, for the answers that a store below
 * them cannot get right: the order of windows that close, a null among duplicates, cached deletes,
 * and the end of a range of keys.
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
        StoreLayers.setWrapped(above, new WindowStoreFront(below, store));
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
    if (!(wrapped() == StoreLayers.recordCache(this) && store.scansByTime())) {
      return appliedTo(wrapped().fetchAll(from, to));
    }
    var cached = cachedWindows(from, to);
    var logged = (WindowStore<Bytes, byte[]>) ((WrappedStateStore<?, ?, ?>) wrapped()).wrapped();
    return new Merged(cached, store.pastCache(() -> logged.fetchAll(from, to)));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> all() {
    return store.scansByTime() ? fetchAll(0, Long.MAX_VALUE) : appliedTo(wrapped().all());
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
    return appliedTo(wrapped().fetch(key, from, to));
  }

  @Override
  public WindowStoreIterator<byte[]> backwardFetch(Bytes key, long from, long to) {
    return appliedTo(wrapped().backwardFetch(key, from, to));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> fetch(
      Bytes keyFrom, Bytes keyTo, long from, long to) {
    return range(
        keyFrom, keyTo, false, (first, last) -> appliedTo(wrapped().fetch(first, last, from, to)));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetch(
      Bytes keyFrom, Bytes keyTo, long from, long to) {
    return range(
        keyFrom,
        keyTo,
        true,
        (first, last) -> appliedTo(wrapped().backwardFetch(first, last, from, to)));
  }

  /**
   * The record cache looks for no entry above {@code keyTo} and a time. So it can miss those of a
   * prefix of that key which is followed by a zero, as a time begins with one. The store's stale
   * rows would show in their place, so each such key is read by itself.
   */
  private KeyValueIterator<Windowed<Bytes>, byte[]> range(
      Bytes keyFrom,
      Bytes keyTo,
      boolean reverse,
      BiFunction<Bytes, Bytes, KeyValueIterator<Windowed<Bytes>, byte[]>> fetch) {
    var all = fetch.apply(keyFrom, keyTo);
    if (!store.cached || keyTo == null || keyTo.equals(keyFrom)) {
      return all;
    }
    var prefixes = new ArrayList<Bytes>();
    for (int length = 0; length < keyTo.get().length; length++) {
      if (keyTo.get()[length] == 0) {
        prefixes.add(Bytes.wrap(Arrays.copyOf(keyTo.get(), length)));
      }
    }
    prefixes.removeIf(prefix -> keyFrom != null && prefix.compareTo(keyFrom) < 0);
    if (prefixes.isEmpty()) {
      return all;
    }
    var parts = new ArrayDeque<Part>(List.of(new Part(all, key -> !prefixes.contains(key))));
    for (var prefix : prefixes) {
      var part = new Part(fetch.apply(prefix, prefix), prefix::equals);
      if (reverse) {
        parts.addFirst(part);
      } else {
        parts.addLast(part);
      }
    }
    return new Joined(parts);
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardFetchAll(long from, long to) {
    return appliedTo(wrapped().backwardFetchAll(from, to));
  }

  @Override
  public KeyValueIterator<Windowed<Bytes>, byte[]> backwardAll() {
    return appliedTo(wrapped().backwardAll());
  }

  @Override
  public ReadOnlyWindowStore<Bytes, byte[]> readOnly(IsolationLevel level) {
    RemoteStore.checkIsolation(level);
    return this;
  }

  /** Those of {@code windows} whose keys are {@code wanted}. */
  private record Part(KeyValueIterator<Windowed<Bytes>, byte[]> windows, Predicate<Bytes> wanted) {}

  /** One part after the other. */
  private record Joined(Deque<Part> parts) implements KeyValueIterator<Windowed<Bytes>, byte[]> {
    @Override
    public boolean hasNext() {
      for (Part part; (part = parts.peek()) != null; ) {
        if (!part.windows.hasNext()) {
          parts.remove().windows.close();
        } else if (part.wanted.test(part.windows.peekNextKey().key())) {
          return true;
        } else {
          part.windows.next();
        }
      }
      return false;
    }

    @Override
    public Windowed<Bytes> peekNextKey() {
      hasNext();
      return parts.element().windows.peekNextKey();
    }

    @Override
    public KeyValue<Windowed<Bytes>, byte[]> next() {
      hasNext();
      return parts.element().windows.next();
    }

    @Override
    public void close() {
      parts.forEach(part -> part.windows.close());
      parts.clear();
    }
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
