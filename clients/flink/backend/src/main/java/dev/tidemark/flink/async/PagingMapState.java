package dev.tidemark.flink.async;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.v2.AbstractMapState;

/**
 * Flink's map state, with blocking iterators that do not copy the whole map to the heap. As on
 * RocksDB, {@code entries}, {@code keys} and {@code values} are views, which read when iterated.
 */
final class PagingMapState<K, N, U, V> extends AbstractMapState<K, N, U, V> {
  PagingMapState(CallHandler<K, N> handler, TypeSerializer<V> values) {
    super(handler, values);
  }

  @Override
  public void put(U key, V value) {
    handleRequestSync(StateRequestType.MAP_PUT, Tuple2.of(key, RowOperations.keepNull(value)));
  }

  @Override
  public void putAll(Map<U, V> map) {
    var entries = new HashMap<U, Object>(map);
    entries.replaceAll((key, value) -> RowOperations.keepNull(value));
    handleRequestSync(StateRequestType.MAP_PUT_ALL, entries);
  }

  @Override
  public Iterator<Map.Entry<U, V>> iterator() {
    return scan(StateRequestType.MAP_ITER);
  }

  @Override
  public Iterable<U> keys() {
    return () -> scan(StateRequestType.MAP_ITER_KEY);
  }

  @Override
  public Iterable<V> values() {
    return () -> scan(StateRequestType.MAP_ITER_VALUE);
  }

  private <T> Iterator<T> scan(StateRequestType type) {
    Items<T> items = handleRequestSync(type, null);
    return items.getCurrentCache().iterator();
  }
}
