package dev.tidemark.flink.sync;

import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RowPrefix;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.common.functions.ReduceFunction;

/** A state with one row for each key and namespace. */
abstract class SingleRowState<K, N, V> extends SyncState<K, N, V> {
  SingleRowState(SyncContext<K> context, Catalog.KeyedState<N, V> state) {
    super(context, state);
  }

  public final V getInternal() {
    return codec.readValue(
        Shape.VALUE, getValueSerializer(), rows().value(prefixToRead(), true).value);
  }

  public final void updateInternal(V value) {
    table.putValue(
        keyGroup(),
        prefix(),
        value == null ? null : codec.value(Shape.VALUE, getValueSerializer(), value));
  }

  @Override
  public final void clear() {
    updateInternal(null);
  }

  @Override
  final byte[] query(CachedRows rows, RowPrefix prefix) {
    var row = rows.value(prefix, true);
    return row.value == null ? null : Shape.VALUE.toCanonical(Shape.VALUE.expand(row).value);
  }

  final void merge(N target, Collection<N> sources, ReduceFunction<V> merger) throws Exception {
    V merged = null;
    for (N source : sources == null ? List.<N>of() : sources) {
      setCurrentNamespace(source);
      V value = source == null ? null : getInternal();
      if (value != null) {
        clear();
        merged = merged == null ? value : merger.reduce(merged, value);
      }
    }
    setCurrentNamespace(target);
    if (merged != null) {
      V present = getInternal();
      updateInternal(present == null ? merged : merger.reduce(merged, present));
    }
  }
}
