package dev.tidemark.flink.async;

import dev.tidemark.flink.prefetch.PrefetchedState;
import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.table.Catalog;
import java.util.Objects;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;
import org.apache.flink.core.asyncprocessing.InternalAsyncFutureUtils;
import org.apache.flink.runtime.asyncprocessing.RecordContext;
import org.apache.flink.runtime.asyncprocessing.StateRequestHandler;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.v2.internal.InternalPartitionedState;

/**
 * Takes the calls of one state. What memory can answer is answered at once, or each record of a hot
 * key would wait for a whole batch. The rest goes through Flink's buffer where {@link Overlap}
 * allows that, and blocks elsewhere.
 */
final class CallHandler<K, N> implements StateRequestHandler {
  private final RecordsInFlight<K> records;
  private final BatchExecutor executor;
  private final Overlap overlap;
  private final KeyCodec<K, N> keys;
  private final PrefetchedState<N> prefetched;
  private final N defaultNamespace;
  private final RowOperations rows;

  CallHandler(
      RecordsInFlight<K> records,
      BatchExecutor executor,
      Overlap overlap,
      Catalog.KeyedState<N, ?> state,
      N defaultNamespace) {
    this.records = records;
    this.executor = executor;
    this.overlap = overlap;
    this.defaultNamespace = defaultNamespace;
    keys = new KeyCodec<>(state.table().id, state.table().shape, records.keys, state.namespaces());
    prefetched = records.prefetcher.add(state);
    rows = new RowOperations(state, executor);
  }

  private RecordContext<K> context() {
    return Objects.requireNonNull(
        records.controller.getCurrentContext(), "keyed state was used outside of a keyed context");
  }

  byte[] prefix(N namespace) {
    return keys.prefix(records.calls(context()).key, namespace);
  }

  @SuppressWarnings("unchecked")
  private N namespace(State state) {
    N namespace = context().getNamespace((InternalPartitionedState<N>) state);
    return namespace == null ? defaultNamespace : namespace;
  }

  private Operation plan(State state, StateRequestType type, Object argument) {
    var record = records.calls(context());
    var lane = record.lane(state);
    var step = rows.new Scope(record, lane, prefix(namespace(state))).plan(type, argument);
    return new Operation(lane, RowOperations.writes(type), step);
  }

  @Override
  public <I, O> InternalAsyncFuture<O> handleRequest(
      State state, StateRequestType type, I argument) {
    var context = context();
    var record = records.calls(context);
    if (!overlap.allows(context)) {
      InternalAsyncFuture<O> answer =
          InternalAsyncFutureUtils.completedFuture(handleRequestSync(state, type, argument));
      return record.isStackNearlyFull()
          ? DeepStack.wrap(answer, records.controller.getMailboxExecutor())
          : answer;
    }
    var operation = plan(state, type, argument);
    operation.needsNewStack = record.isStackDeep();
    if (RecordsInFlight.holdsKey(context)) {
      executor.submit(operation);
    }
    return operation.isDone() && !operation.needsNewStack
        ? InternalAsyncFutureUtils.completedFuture(operation.result())
        : executor.defer(operation);
  }

  @Override
  public <I, O> O handleRequestSync(State state, StateRequestType type, I argument) {
    DeepStack.checkNotAbandoned();
    N namespace = namespace(state);
    var operation = plan(state, type, argument);
    O result =
        RecordsInFlight.holdsKey(context())
            ? executor.call(operation)
            : records.controller.handleRequestSync(state, StateRequestType.CUSTOMIZED, operation);
    var key = records.calls(context()).key;
    if (type == StateRequestType.MAP_GET || type == StateRequestType.MAP_CONTAINS) {
      boolean isFound = type == StateRequestType.MAP_GET ? result != null : (Boolean) result;
      prefetched.noteLookup(key, namespace, rows.entryKey(prefix(namespace), argument), isFound);
    } else if (rows.isWorthPrefetching(type)) {
      prefetched.noteRead(key, namespace);
    }
    return result;
  }

  @Override
  public <T> void setCurrentNamespaceForState(InternalPartitionedState<T> state, T namespace) {
    records.controller.setCurrentNamespaceForState(state, namespace);
  }
}
