package dev.tidemark.flink.async;

import java.util.function.Function;
import org.apache.commons.lang3.ClassUtils;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.state.StateFutureUtils;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.v2.AbstractAggregatingState;

/** As {@link AtomicReducingState}, for an aggregate. */
final class AtomicAggregatingState<K, N, I, A, O> extends AbstractAggregatingState<K, N, I, A, O> {
  AtomicAggregatingState(
      CallHandler<K, N> handler,
      AggregateFunction<I, A, O> function,
      TypeSerializer<A> accumulators) {
    super(handler, function, accumulators);
  }

  @Override
  public StateFuture<Void> asyncAdd(I value) {
    // The job may change its object once this returns, and no serializer is known to copy it with.
    if (value != null
        && !(value instanceof String)
        && !ClassUtils.isPrimitiveWrapper(value.getClass())) {
      add(value);
      return StateFutureUtils.completedVoidFuture();
    }
    Function<A, A> add =
        present ->
            aggregateFunction.add(
                value, present == null ? aggregateFunction.createAccumulator() : present);
    return handleRequest(StateRequestType.CUSTOMIZED, new RowOperations.Modify<>(add));
  }
}
