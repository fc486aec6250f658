package dev.tidemark.flink.async;

import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.table.Catalog;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Objects;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;
import org.apache.flink.core.asyncprocessing.InternalAsyncFutureUtils;
import org.apache.flink.runtime.asyncprocessing.RecordContext;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.asyncprocessing.StateRequestHandler;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.v2.internal.InternalPartitionedState;

/**
 * Takes the calls of one state. What memory can answer is answered at once, and only the rest goes
 * through Flink's buffer. Otherwise each record of a hot key would wait for a whole batch.
 */
final class CallHandler<K, N> implements StateRequestHandler {
  /** Flink does not make it public. */
  private static final MethodHandle HOLDS_KEY = findHoldsKey();

  private final StateExecutionController<K> controller;
  private final BatchExecutor executor;
  private final KeyCodec<K, N> keys;
  private final N defaultNamespace;
  private final RowOperations rows;

  CallHandler(
      StateExecutionController<K> controller,
      BatchExecutor executor,
      TypeSerializer<K> keySerializer,
      Catalog.KeyedState<N, ?> state,
      N defaultNamespace) {
    this.controller = controller;
    this.executor = executor;
    this.defaultNamespace = defaultNamespace;
    keys = new KeyCodec<>(state.table().id, state.table().shape, keySerializer, state.namespaces());
    rows = new RowOperations(state, this);
  }

  private static MethodHandle findHoldsKey() {
    try {
      return MethodHandles.privateLookupIn(RecordContext.class, MethodHandles.lookup())
          .findVirtual(RecordContext.class, "isKeyOccupied", MethodType.methodType(boolean.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Tidemark does not support this version of Flink", e);
    }
  }

  /** If not, an earlier record of the key is still running, and Flink holds the call back. */
  private boolean recordHoldsKey() {
    try {
      return (boolean) HOLDS_KEY.invokeExact(controller.getCurrentContext());
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  byte[] prefix(N namespace) {
    var context = controller.getCurrentContext();
    return keys.prefix(
        context.getKeyGroup(), context.getKey(), namespace == null ? defaultNamespace : namespace);
  }

  @SuppressWarnings("unchecked")
  private Operation start(State state, StateRequestType type, Object argument) {
    var context =
        Objects.requireNonNull(
            controller.getCurrentContext(), "keyed state was used outside of a keyed context");
    var namespace = context.getNamespace((InternalPartitionedState<N>) state);
    var step =
        type == StateRequestType.ITERATOR_LOADING
            ? (Step) argument
            : rows.new Scope(state, context.getKeyGroup(), prefix(namespace)).plan(type, argument);
    var operation = new Operation(Lane.of(context, state), RowOperations.writes(type), step);
    if (recordHoldsKey()) {
      executor.submit(operation);
    }
    return operation;
  }

  @Override
  public <I, O> InternalAsyncFuture<O> handleRequest(
      State state, StateRequestType type, I argument) {
    var operation = start(state, type, argument);
    return operation.isDone()
        ? InternalAsyncFutureUtils.completedFuture(operation.result())
        : controller.handleRequest(state, StateRequestType.CUSTOMIZED, operation);
  }

  @Override
  public <I, O> O handleRequestSync(State state, StateRequestType type, I argument) {
    var operation = start(state, type, argument);
    if (!operation.isSubmitted) {
      return controller.handleRequestSync(state, StateRequestType.CUSTOMIZED, operation);
    }
    executor.await(operation);
    return operation.result();
  }

  @Override
  public <T> void setCurrentNamespaceForState(InternalPartitionedState<T> state, T namespace) {
    controller.setCurrentNamespaceForState(state, namespace);
  }
}
