package dev.tidemark.flink;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.RunnableFuture;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.runtime.state.Keyed;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.PriorityComparable;
import org.apache.flink.runtime.state.SavepointResources;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.StateSnapshotTransformer.StateSnapshotTransformFactory;
import org.apache.flink.runtime.state.heap.HeapPriorityQueueElement;
import org.apache.flink.streaming.api.operators.StreamOperatorStateHandler;

/**
 * RocksDB's backend for {@code tidemark.sync: rocksdb}, but its native savepoints are canonical. A
 * job with an async operator can take no other type, and so could never change that setting.
 */
final class RocksDbKeyedBackend<K> extends AbstractKeyedStateBackend<K> {
  private final AbstractKeyedStateBackend<K> rocksDb;

  /** The two share their current key, their states and what they must close. */
  RocksDbKeyedBackend(AbstractKeyedStateBackend<K> rocksDb) {
    super(rocksDb);
    this.rocksDb = rocksDb;
  }

  @Override
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options)
      throws Exception {
    return options.getCheckpointType().isSavepoint()
        ? StreamOperatorStateHandler.prepareCanonicalSavepoint(rocksDb, cancelStreamRegistry)
            .snapshot(checkpoint, timestamp, streams, options)
        : rocksDb.snapshot(checkpoint, timestamp, streams, options);
  }

  /** A canonical savepoint has the timers too, even if they are on the heap. */
  @Override
  public boolean requiresLegacySynchronousTimerSnapshots(SnapshotType type) {
    return !type.isSavepoint() && rocksDb.requiresLegacySynchronousTimerSnapshots(type);
  }

  @Override
  public SavepointResources<K> savepoint() throws Exception {
    return rocksDb.savepoint();
  }

  @Override
  public void setCurrentKey(K key) {
    rocksDb.setCurrentKey(key);
  }

  @Override
  public void setCurrentKeyForStateAccess(K key) {
    rocksDb.setCurrentKeyForStateAccess(key);
  }

  @Override
  public void setCurrentKeyAndKeyGroup(K key, int keyGroup) {
    rocksDb.setCurrentKeyAndKeyGroup(key, keyGroup);
  }

  @Override
  public <N, V, E, S extends State, I extends S> I createOrUpdateInternalState(
      TypeSerializer<N> namespaces,
      StateDescriptor<S, V> descriptor,
      StateSnapshotTransformFactory<E> transform)
      throws Exception {
    return rocksDb.createOrUpdateInternalState(namespaces, descriptor, transform);
  }

  @Override
  public <T extends HeapPriorityQueueElement & PriorityComparable<? super T> & Keyed<?>>
      KeyGroupedInternalPriorityQueue<T> create(String name, TypeSerializer<T> serializer) {
    return rocksDb.create(name, serializer);
  }

  @Override
  public <N> Stream<K> getKeys(String state, N namespace) {
    return rocksDb.getKeys(state, namespace);
  }

  @Override
  public <N> Stream<K> getKeys(List<String> states, N namespace) {
    return rocksDb.getKeys(states, namespace);
  }

  @Override
  public <N> Stream<Tuple2<K, N>> getKeysAndNamespaces(String state) {
    return rocksDb.getKeysAndNamespaces(state);
  }

  @Override
  public int numKeyValueStateEntries() {
    return rocksDb.numKeyValueStateEntries();
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) throws Exception {
    rocksDb.notifyCheckpointComplete(checkpoint);
  }

  @Override
  public void notifyCheckpointAborted(long checkpoint) throws Exception {
    rocksDb.notifyCheckpointAborted(checkpoint);
  }

  @Override
  public boolean isSafeToReuseKVState() {
    return rocksDb.isSafeToReuseKVState();
  }

  @Override
  public String getBackendTypeIdentifier() {
    return rocksDb.getBackendTypeIdentifier();
  }

  @Override
  public void close() throws IOException {
    rocksDb.close();
  }

  @Override
  public void dispose() {
    rocksDb.dispose();
  }
}
