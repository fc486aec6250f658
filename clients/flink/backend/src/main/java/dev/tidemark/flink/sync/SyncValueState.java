package dev.tidemark.flink.sync;

import dev.tidemark.flink.table.Catalog;
import java.util.function.Supplier;
import org.apache.flink.runtime.state.internal.InternalValueState;

final class SyncValueState<K, N, V> extends SingleRowState<K, N, V>
    implements InternalValueState<K, N, V> {
  private final Supplier<V> defaultValue;

  SyncValueState(SyncContext<K> context, Catalog.KeyedState<N, V> state, Supplier<V> defaultValue) {
    super(context, state);
    this.defaultValue = defaultValue;
  }

  @Override
  public V value() {
    V value = getInternal();
    return value == null ? defaultValue.get() : value;
  }

  @Override
  public void update(V value) {
    updateInternal(value);
  }
}
