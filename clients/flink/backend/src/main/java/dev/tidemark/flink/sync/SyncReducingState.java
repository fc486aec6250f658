package dev.tidemark.flink.sync;

import dev.tidemark.flink.table.Catalog;
import java.util.Collection;
import org.apache.flink.api.common.functions.ReduceFunction;
import org.apache.flink.runtime.state.internal.InternalReducingState;

final class SyncReducingState<K, N, V> extends SingleRowState<K, N, V>
    implements InternalReducingState<K, N, V> {
  private final ReduceFunction<V> function;

  SyncReducingState(
      SyncContext<K> context, Catalog.KeyedState<N, V> state, ReduceFunction<V> function) {
    super(context, state);
    this.function = function;
  }

  @Override
  public V get() {
    return getInternal();
  }

  @Override
  public void add(V value) throws Exception {
    V present = getInternal();
    updateInternal(present == null ? value : function.reduce(present, value));
  }

  @Override
  public void mergeNamespaces(N target, Collection<N> sources) throws Exception {
    merge(target, sources, function);
  }
}
