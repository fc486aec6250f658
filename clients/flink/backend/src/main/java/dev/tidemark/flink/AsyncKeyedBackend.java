package dev.tidemark.flink;

import dev.tidemark.flink.async.AsyncStates;
import dev.tidemark.flink.async.BatchExecutor;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RunnableFuture;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.api.common.state.v2.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.asyncprocessing.StateExecutor;
import org.apache.flink.runtime.asyncprocessing.StateRequestHandler;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.state.AsyncKeyedStateBackend;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.runtime.state.Keyed;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.PriorityComparable;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.heap.HeapPriorityQueueElement;
import org.apache.flink.runtime.state.v2.internal.InternalKeyedState;
import org.apache.flink.util.IOUtils;
import org.apache.flink.util.StateMigrationException;

/** A subtask's backend for Flink's asynchronous state API. */
final class AsyncKeyedBackend<K> implements AsyncKeyedStateBackend<K> {
  private final SubtaskState<K> subtask;
  private final ExecutionConfig executionConfig;
  private final BatchExecutor executor = new BatchExecutor();
  private final Map<String, State> states = new HashMap<>();
  private AsyncStates<K> factory;

  AsyncKeyedBackend(SubtaskState<K> subtask, ExecutionConfig executionConfig) {
    this.subtask = subtask;
    this.executionConfig = executionConfig;
  }

  @Override
  public StateExecutor createStateExecutor() {
    return executor;
  }

  @Override
  @SuppressWarnings("unchecked")
  public void setup(StateRequestHandler controller) {
    executor.setController((StateExecutionController<?>) controller);
    factory =
        new AsyncStates<>(
            subtask.catalog, subtask.keys, (StateExecutionController<K>) controller, executor);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <N, S extends State, V> S getOrCreateKeyedState(
      N defaultNamespace, TypeSerializer<N> namespaces, StateDescriptor<V> descriptor)
      throws StateMigrationException {
    var state = states.get(descriptor.getStateId());
    if (state == null) {
      state = createStateInternal(defaultNamespace, namespaces, descriptor);
      states.put(descriptor.getStateId(), state);
    }
    return (S) state;
  }

  @Override
  @SuppressWarnings({"unchecked", "rawtypes"})
  public <N, S extends InternalKeyedState, V> S createStateInternal(
      N defaultNamespace, TypeSerializer<N> namespaces, StateDescriptor<V> descriptor)
      throws StateMigrationException {
    descriptor.initializeSerializerUnlessSet(executionConfig);
    return (S) factory.create(defaultNamespace, namespaces, descriptor);
  }

  /** Timers that fire read their state in batches anyway, so nothing is prefetched for them. */
  @Override
  public <T extends HeapPriorityQueueElement & PriorityComparable<? super T> & Keyed<?>>
      KeyGroupedInternalPriorityQueue<T> create(String name, TypeSerializer<T> serializer) {
    return subtask.timers(name, serializer, (keyGroup, upcoming) -> {});
  }

  @Override
  public boolean requiresLegacySynchronousTimerSnapshots(SnapshotType type) {
    return false;
  }

  @Override
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options)
      throws Exception {
    executor.checkDrained();
    return subtask.snapshot(checkpoint, timestamp, streams, options);
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) {
    subtask.checkpointer.onComplete(checkpoint);
  }

  /** The JobManager releases the snapshots of a subsumed checkpoint. */
  @Override
  public void notifyCheckpointSubsumed(long checkpoint) {}

  @Override
  public void notifyCheckpointAborted(long checkpoint) {
    subtask.checkpointer.onAbort(checkpoint);
  }

  @Override
  public KeyGroupRange getKeyGroupRange() {
    return subtask.keyGroups;
  }

  @Override
  public String getBackendTypeIdentifier() {
    return TidemarkStateBackend.NAME;
  }

  @Override
  public void close() throws IOException {
    subtask.resources.close();
  }

  @Override
  public void dispose() {
    executor.shutdown();
    IOUtils.closeQuietly(this);
  }
}
