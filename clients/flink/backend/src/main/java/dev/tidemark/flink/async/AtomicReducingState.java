package dev.tidemark.flink.async;

import java.util.function.Function;
import org.apache.flink.api.common.functions.ReduceFunction;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.v2.AbstractReducingState;
import org.apache.flink.util.function.FunctionUtils;

/**
 * Flink's reducing state, with an add that is one operation. Flink's own is a read with a write
 * chained to it, so a record's second add could overtake its first.
 */
final class AtomicReducingState<K, N, V> extends AbstractReducingState<K, N, V> {
  AtomicReducingState(
      CallHandler<K, N> handler, ReduceFunction<V> function, TypeSerializer<V> values) {
    super(handler, function, values);
  }

  @Override
  public StateFuture<Void> asyncAdd(V value) {
    // The job may change its object before the read has come.
    V copy = value == null ? null : getValueSerializer().copy(value);
    Function<V, V> add =
        FunctionUtils.uncheckedFunction(
            present -> present == null ? copy : reduceFunction.reduce(present, copy));
    return handleRequest(StateRequestType.CUSTOMIZED, new RowOperations.Modify<>(add));
  }
}
