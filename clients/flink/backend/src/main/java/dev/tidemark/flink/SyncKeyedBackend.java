package dev.tidemark.flink;

import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.prefetch.Prefetcher;
import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.rows.SerializedKey;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.sync.SyncContext;
import dev.tidemark.flink.sync.SyncState;
import dev.tidemark.flink.table.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.RunnableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.runtime.state.Keyed;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.PriorityComparable;
import org.apache.flink.runtime.state.SavepointResources;
import org.apache.flink.runtime.state.SnapshotExecutionType;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.StateSnapshotTransformer;
import org.apache.flink.runtime.state.heap.HeapPriorityQueueElement;
import org.apache.flink.util.StateMigrationException;

/** A subtask's backend for Flink's synchronous state API. */
final class SyncKeyedBackend<K> extends VersionedKeyedBackend<K> {
  private final SubtaskState<K> subtask;
  private final Prefetcher<K> prefetcher;
  private final SyncContext<K> context;
  private final Codec codec = new Codec();

  /** Serialized once, as on RocksDB, so that a job may change the key's object between calls. */
  private SerializedKey currentKey;

  SyncKeyedBackend(
      SubtaskState<K> subtask,
      StateBackend.KeyedStateBackendParameters<K> parameters,
      Tracking tracking) {
    super(new BaseParts<>(subtask, parameters), tracking);
    this.subtask = subtask;
    prefetcher = new Prefetcher<>(parameters, subtask.store, keySerializer);
    context = new SyncContext<>(keySerializer, numberOfKeyGroups, () -> currentKey, prefetcher);
  }

  @Override
  public void setCurrentKey(K key) {
    super.setCurrentKey(key);
    onKeyChange();
    if (prefetcher.onRecord(currentKey)
        && !Arrays.equals(serialize(key).bytes(), currentKey.bytes())) {
      // The selector reuses one object, which now holds a later record's key.
      super.setCurrentKey(codec.read(keySerializer, currentKey.bytes(), 0));
    }
  }

  @Override
  void onKeyChange() {
    currentKey = serialize(getCurrentKey());
  }

  private SerializedKey serialize(K key) {
    return codec.key(getCurrentKeyGroupIndex(), keySerializer, key);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <N, V, E, S extends State, I extends S> I createOrUpdateInternalState(
      TypeSerializer<N> namespaces,
      StateDescriptor<S, V> descriptor,
      StateSnapshotTransformer.StateSnapshotTransformFactory<E> transform)
      throws StateMigrationException {
    var registered =
        subtask.catalog.registerState(
            descriptor.getName(),
            descriptor.getType(),
            namespaces,
            descriptor.getSerializer(),
            descriptor.getTtlConfig());
    return (I) SyncState.of(context, registered, descriptor);
  }

  @Override
  public <T extends HeapPriorityQueueElement & PriorityComparable<? super T> & Keyed<?>>
      KeyGroupedInternalPriorityQueue<T> create(String name, TypeSerializer<T> serializer) {
    return subtask.timers(name, serializer, prefetcher, first -> {});
  }

  @Override
  public <N> Stream<K> getKeys(String state, N namespace) {
    return getKeys(List.of(state), namespace);
  }

  /** Flink 2 has this method. */
  public <N> Stream<K> getKeys(List<String> names, N namespace) {
    return getKeysAndKeyGroups(names, namespace).map(it -> it.f0);
  }

  /** Flink has this method from 2.4 on. A key comes with the key group that it is stored in. */
  public <N> Stream<Tuple2<K, Integer>> getKeysAndKeyGroups(List<String> names, N namespace) {
    var schemas = names.stream().flatMap(name -> subtask.catalog.schemas(name).stream()).toList();
    return keyGroups()
        .flatMap(
            keyGroup ->
                keysIn(keyGroup, schemas)
                    .filter(it -> namespace.equals(it.f1))
                    .map(it -> Tuple2.of(it.f0, keyGroup))
                    .distinct());
  }

  @Override
  public <N> Stream<Tuple2<K, N>> getKeysAndNamespaces(String state) {
    var schemas = subtask.catalog.schemas(state);
    return keyGroups().flatMap(keyGroup -> keysIn(keyGroup, schemas));
  }

  private Stream<Integer> keyGroups() {
    return StreamSupport.stream(keyGroupRange.spliterator(), false);
  }

  /** They are all read first, since the caller may write for each. */
  private <N> Stream<Tuple2<K, N>> keysIn(int keyGroup, List<Schema> schemas) {
    var found = new ArrayList<Tuple2<K, N>>();
    for (var schema : schemas) {
      var table = subtask.catalog.table(schema);
      if (table.shape != Shape.QUEUE && schema.keyGroups().contains(keyGroup)) {
        var codec =
            new KeyCodec<K, N>(table.id, table.shape, keySerializer, schema.namespaceSerializer());
        table.prefixes(keyGroup).forEach(prefix -> found.add(codec.parse(prefix)));
      }
    }
    return found.stream();
  }

  @Override
  public int numKeyValueStateEntries() {
    return Math.toIntExact(
        subtask.catalog.names().stream().flatMap(this::getKeysAndNamespaces).count());
  }

  @Override
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options)
      throws Exception {
    return subtask.snapshot(checkpoint, timestamp, streams, options);
  }

  @Override
  public SavepointResources<K> savepoint() {
    return new SavepointResources<>(
        subtask.canonicalSavepoint(SnapshotIds.temporary()), SnapshotExecutionType.ASYNCHRONOUS);
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) {
    subtask.checkpointer.onComplete(checkpoint);
  }

  @Override
  public void notifyCheckpointAborted(long checkpoint) {
    subtask.checkpointer.onAbort(checkpoint);
  }

  @Override
  public boolean isSafeToReuseKVState() {
    return true;
  }
}
