package dev.tidemark.flink;

import dev.tidemark.flink.async.AsyncStates;
import dev.tidemark.flink.async.BatchExecutor;
import dev.tidemark.flink.async.Overlap;
import dev.tidemark.flink.async.RecordsInFlight;
import dev.tidemark.flink.prefetch.Prefetcher;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RunnableFuture;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.api.common.state.v2.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.asyncprocessing.RecordContext;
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
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.heap.HeapPriorityQueueElement;
import org.apache.flink.runtime.state.v2.internal.InternalKeyedState;
import org.apache.flink.runtime.state.v2.internal.InternalPartitionedState;
import org.apache.flink.util.IOUtils;
import org.apache.flink.util.StateMigrationException;

/** A subtask's backend for Flink's asynchronous state API. */
final class AsyncKeyedBackend<K> implements AsyncKeyedStateBackend<K> {
  /** How Flink's names for queues of processing-time timers begin. */
  private static final String PROCESSING_TIMERS = "_timer_state/processing_";

  private final SubtaskState<K> subtask;
  private final ExecutionConfig executionConfig;
  private final BatchExecutor executor = new BatchExecutor();
  private final Map<String, State> states = new HashMap<>();
  private final Prefetcher<K> prefetcher;
  private final Overlap overlap;
  private RecordsInFlight<K> records;
  private AsyncStates<K> factory;

  AsyncKeyedBackend(
      SubtaskState<K> subtask, StateBackend.KeyedStateBackendParameters<K> parameters) {
    this.subtask = subtask;
    executionConfig = parameters.getEnv().getExecutionConfig();
    prefetcher = new Prefetcher<>(parameters, subtask.store, subtask.keys);
    overlap = new Overlap(parameters);
  }

  @Override
  public StateExecutor createStateExecutor() {
    return executor;
  }

  @Override
  @SuppressWarnings("unchecked")
  public void setup(StateRequestHandler handler) {
    var controller = (StateExecutionController<K>) handler;
    executor.setController(controller);
    records = new RecordsInFlight<>(controller, subtask.keys, prefetcher);
    factory = new AsyncStates<>(subtask.catalog, records, executor, overlap);
  }

  @Override
  public void switchContext(RecordContext<K> context) {
    if (context != null) {
      records.start(context);
    }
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
    } else if (defaultNamespace != VoidNamespace.INSTANCE) {
      // As on RocksDB. Flink sets the window of a per-window state only for its async calls.
      records.setNamespace((InternalPartitionedState<N>) state, defaultNamespace);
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

  @Override
  public <T extends HeapPriorityQueueElement & PriorityComparable<? super T> & Keyed<?>>
      KeyGroupedInternalPriorityQueue<T> create(String name, TypeSerializer<T> serializer) {
    boolean isProcessingTime = name.startsWith(PROCESSING_TIMERS);
    return subtask.timers(
        name,
        serializer,
        prefetcher,
        first -> {
          // Event-time timers need no wait, since their watermark has waited for all records.
          if (isProcessingTime && records != null) {
            records.awaitRecordsOf(first);
          }
        });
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
