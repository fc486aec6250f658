package dev.tidemark.streams.stores;

import static dev.tidemark.streams.internals.CachedDeletes.appliedTo;

import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StoreLayers;
import dev.tidemark.streams.internals.StreamsVersion;
import java.lang.reflect.Method;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.query.PositionBound;
import org.apache.kafka.streams.query.Query;
import org.apache.kafka.streams.query.QueryConfig;
import org.apache.kafka.streams.query.QueryResult;
import org.apache.kafka.streams.query.RangeQuery;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.ReadOnlyKeyValueStore;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.internals.WrappedStateStore;

/**
 * Streams puts an adapter around a store that lacks timestamps or headers, and none passes {@code
 * readOnly} on. So a layer of ours above it refuses {@code READ_COMMITTED}. For windows that is
 * {@link WindowStoreFront}. The record cache needs one too, since it answers a query by key itself,
 * and its scans show deleted rows.
 *
 * <p>In every version, that layer also answers range queries, since a key-value adapter casts their
 * iterator to RocksDB's.
 */
final class AdapterFront {
  private AdapterFront() {}

  /** The layer of {@code root} that wraps an adapter. Null if none does, or it does not matter. */
  static WrappedStateStore<?, ?, ?> aboveAdapter(StateStore root) {
    return StreamsVersion.hasQueryIsolation() ? findAboveAdapter(root) : null;
  }

  private static WrappedStateStore<?, ?, ?> findAboveAdapter(StateStore root) {
    if (!(root instanceof WrappedStateStore<?, ?, ?> layer)) {
      return null;
    }
    boolean found = layer.wrapped().getClass().getSimpleName().endsWith("StoreAdapter");
    return found ? layer : findAboveAdapter(layer.wrapped());
  }

  /** Puts one among the layers of {@code root}, unless an earlier {@code init} has. */
  @SuppressWarnings("unchecked")
  static void insert(StateStore root, RemoteStore store) {
    insertAboveCache(root);
    var above = findAboveAdapter(root);
    if (above == null || above instanceof Rows) {
      return;
    }
    StateStore adapter = above.wrapped();
    if (adapter instanceof KeyValueStore<?, ?> rows) {
      StoreLayers.setWrapped(above, new Rows((KeyValueStore<Bytes, byte[]>) rows, store));
    } else if (adapter instanceof SessionStore && StreamsVersion.hasQueryIsolation()) {
      StoreLayers.setWrapped(above, new Sessions(adapter).as(adapter.getClass().getInterfaces()));
    }
  }

  @SuppressWarnings("unchecked")
  private static void insertAboveCache(StateStore root) {
    var cache = StoreLayers.recordCache(root);
    for (var layer = root;
        layer instanceof WrappedStateStore<?, ?, ?> above
            && !(layer instanceof Rows || layer instanceof SessionCacheFront);
        layer = above.wrapped()) {
      if (above.wrapped() == cache && cache instanceof KeyValueStore) {
        StoreLayers.setWrapped(above, new Rows((KeyValueStore<Bytes, byte[]>) cache, null));
      } else if (above.wrapped() == cache && cache instanceof SessionStore) {
        StoreLayers.setWrapped(above, new SessionCacheFront((SessionStore<Bytes, byte[]>) cache));
      }
    }
  }

  private static final class Sessions extends ForwardingProxy<StateStore> {
    Sessions(StateStore adapter) {
      super(adapter);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      if (method.getName().equals("readOnly")) {
        RemoteStore.checkIsolation((IsolationLevel) args[0]);
      }
      return forward(method, args);
    }
  }

  /** No proxy, since Streams looks for these adapters among the layers, to know their format. */
  private static final class Rows
      extends WrappedStateStore<KeyValueStore<Bytes, byte[]>, byte[], byte[]>
      implements KeyValueStore<Bytes, byte[]> {
    /** The store below the adapter. Null above the record cache. */
    private final RemoteStore adapted;

    Rows(KeyValueStore<Bytes, byte[]> below, RemoteStore adapted) {
      super(below);
      this.adapted = adapted;
    }

    @Override
    public <R> QueryResult<R> query(Query<R> query, PositionBound bound, QueryConfig config) {
      if (adapted != null && query instanceof RangeQuery) {
        return adapted.query(query, bound, config, wrapped());
      }
      return RemoteStore.isRefused(config)
          ? RemoteStore.refusal()
          : super.query(query, bound, config);
    }

    @Override
    public ReadOnlyKeyValueStore<Bytes, byte[]> readOnly(IsolationLevel level) {
      RemoteStore.checkIsolation(level);
      return this;
    }

    @Override
    public void put(Bytes key, byte[] value) {
      wrapped().put(key, value);
    }

    @Override
    public byte[] putIfAbsent(Bytes key, byte[] value) {
      return wrapped().putIfAbsent(key, value);
    }

    @Override
    public void putAll(List<KeyValue<Bytes, byte[]>> entries) {
      wrapped().putAll(entries);
    }

    @Override
    public byte[] delete(Bytes key) {
      return wrapped().delete(key);
    }

    @Override
    public byte[] get(Bytes key) {
      return wrapped().get(key);
    }

    @Override
    public KeyValueIterator<Bytes, byte[]> range(Bytes from, Bytes to) {
      return appliedTo(wrapped().range(from, to));
    }

    @Override
    public KeyValueIterator<Bytes, byte[]> reverseRange(Bytes from, Bytes to) {
      return appliedTo(wrapped().reverseRange(from, to));
    }

    @Override
    public KeyValueIterator<Bytes, byte[]> all() {
      return appliedTo(wrapped().all());
    }

    @Override
    public KeyValueIterator<Bytes, byte[]> reverseAll() {
      return appliedTo(wrapped().reverseAll());
    }

    @Override
    public <S extends Serializer<P>, P> KeyValueIterator<Bytes, byte[]> prefixScan(
        P prefix, S serializer) {
      return appliedTo(wrapped().prefixScan(prefix, serializer));
    }

    @Override
    public long approximateNumEntries() {
      return wrapped().approximateNumEntries();
    }
  }
}
