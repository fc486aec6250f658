package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.method;
import static dev.tidemark.streams.internals.Members.set;
import static dev.tidemark.streams.internals.Members.type;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.internals.PeekingKeyValueIterator;

/**
 * Applies a record cache's deletes to a scan, before Streams merges the cache with the store.
 * Streams' own merge can pass a delete before it has come to the deleted row, and then shows that.
 */
public final class CachedDeletes {
  private static final String PACKAGE = "org.apache.kafka.streams.state.internals.";
  private static final Class<?> MERGE = type(PACKAGE + "AbstractMergedSortedCacheStoreIterator");
  private static final Field CACHED = field(MERGE, "cacheIterator");
  private static final Field STORED = field(MERGE, "storeIterator");
  private static final Field IS_FORWARD = field(MERGE, "forward");
  private static final Method COMPARE = method(MERGE, "compare", Bytes.class, Object.class);
  private static final Method VALUE = method(type(PACKAGE + "LRUCacheEntry"), "value");

  private final Object merge;
  private final PeekingKeyValueIterator<?, ?> cached;
  private final KeyValueIterator<?, ?> stored;

  /** Those that the cache's scan has passed, and the store's has not. */
  private final Queue<Object> deleted = new ArrayDeque<>();

  private CachedDeletes(Object merge) {
    this.merge = merge;
    cached = (PeekingKeyValueIterator<?, ?>) get(CACHED, merge);
    stored = (KeyValueIterator<?, ?>) get(STORED, merge);
  }

  /** Changes {@code scan} if it is a record cache's, and returns it. */
  public static <S extends KeyValueIterator<?, ?>> S appliedTo(S scan) {
    if (MERGE.isInstance(scan)) {
      var deletes = new CachedDeletes(scan);
      set(CACHED, scan, new Skipping<>(deletes.cached, deletes::hasCached));
      set(STORED, scan, new Skipping<>(deletes.stored, deletes::hasStored));
    }
    return scan;
  }

  private boolean hasCached() {
    while (cached.hasNext() && call(VALUE, cached.peekNext().value) == null) {
      deleted.add(cached.next().key);
    }
    return cached.hasNext();
  }

  private boolean hasStored() {
    hasCached();
    while (!deleted.isEmpty() && stored.hasNext()) {
      int order = (int) call(COMPARE, merge, deleted.element(), stored.peekNextKey());
      if (order == 0) {
        stored.next();
      } else if (order > 0 == (boolean) get(IS_FORWARD, merge)) {
        break;
      }
      deleted.remove();
    }
    return stored.hasNext();
  }

  /** The merge asks {@code hasNext} before each other call. */
  private record Skipping<K, V>(KeyValueIterator<K, V> all, BooleanSupplier skipsToNext)
      implements PeekingKeyValueIterator<K, V> {
    @Override
    public boolean hasNext() {
      return skipsToNext.getAsBoolean();
    }

    @Override
    public KeyValue<K, V> next() {
      return all.next();
    }

    @Override
    public K peekNextKey() {
      return all.peekNextKey();
    }

    @Override
    public KeyValue<K, V> peekNext() {
      return ((PeekingKeyValueIterator<K, V>) all).peekNext();
    }

    @Override
    public void close() {
      all.close();
    }
  }
}
