package dev.tidemark.flink.sync;

import dev.tidemark.flink.table.Catalog;
import java.util.Collection;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.runtime.state.internal.InternalAggregatingState;

final class SyncAggregatingState<K, N, I, A, O> extends SingleRowState<K, N, A>
    implements InternalAggregatingState<K, N, I, A, O> {
  private final AggregateFunction<I, A, O> function;

  SyncAggregatingState(
      SyncContext<K> context, Catalog.KeyedState<N, A> state, AggregateFunction<I, A, O> function) {
    super(context, state);
    this.function = function;
  }

  @Override
  public O get() {
    A accumulator = getInternal();
    return accumulator == null ? null : function.getResult(accumulator);
  }

  @Override
  public void add(I value) {
    A accumulator = getInternal();
    updateInternal(
        function.add(value, accumulator == null ? function.createAccumulator() : accumulator));
  }

  @Override
  public void mergeNamespaces(N target, Collection<N> sources) throws Exception {
    merge(target, sources, function::merge);
  }
}
