package dev.tidemark.flink.sync;

import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.state.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.ReducingStateDescriptor;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.queryablestate.client.state.serialization.KvStateSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.internal.InternalKvState;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;

/**
 * What all synchronous states share.
 *
 * @param <V> the whole state of a key and namespace, such as a list
 */
public abstract class SyncState<K, N, V> implements InternalKvState<K, N, V> {
  final StateTable table;
  final Codec codec = new Codec();
  private final AbstractKeyedStateBackend<K> backend;
  private final Catalog.KeyedState<N, V> state;
  private final KeyCodec<K, N> keys;
  private N namespace;

  /** That of the last read. The next records are expected to read it too. */
  private N readNamespace;

  private long foreseeableReads;

  SyncState(AbstractKeyedStateBackend<K> backend, Catalog.KeyedState<N, V> state) {
    this.backend = backend;
    this.state = state;
    table = state.table();
    keys = new KeyCodec<>(table.id, table.shape, backend.getKeySerializer(), state.namespaces());
  }

  /** The state that {@code descriptor} asks for. */
  @SuppressWarnings({"unchecked", "rawtypes"})
  public static <K, N, V> SyncState<K, N, V> of(
      AbstractKeyedStateBackend<K> backend,
      Catalog.KeyedState<N, V> state,
      StateDescriptor<?, V> descriptor) {
    return switch (descriptor.getType()) {
      case VALUE -> new SyncValueState<>(backend, state, descriptor::getDefaultValue);
      case LIST -> new SyncListState(backend, state);
      case MAP -> new SyncMapState(backend, state);
      case REDUCING ->
          new SyncReducingState<>(
              backend, state, ((ReducingStateDescriptor<V>) descriptor).getReduceFunction());
      case AGGREGATING ->
          new SyncAggregatingState<>(
              backend,
              state,
              ((AggregatingStateDescriptor<?, V, ?>) descriptor).getAggregateFunction());
      default ->
          throw new UnsupportedOperationException(
              "Tidemark has no state of the type " + descriptor.getType());
    };
  }

  final int keyGroup() {
    return backend.getCurrentKeyGroupIndex();
  }

  final Shard shard() {
    return table.shard(keyGroup());
  }

  /** Of the current key and namespace. */
  final byte[] prefix() {
    K key =
        Objects.requireNonNull(
            backend.getCurrentKey(), "keyed state was used outside of a keyed context");
    return keys.prefix(keyGroup(), key, namespace);
  }

  /** As {@link #prefix}, for a read that a prefetch could answer. */
  final byte[] prefixToRead() {
    noteRead();
    return prefix();
  }

  final void noteRead() {
    foreseeableReads += Objects.equals(namespace, readNamespace) ? 1 : 0;
    readNamespace = namespace;
  }

  /** How many reads since the last call had the namespace of the read before. */
  final long takeForeseeableReads() {
    long reads = foreseeableReads;
    foreseeableReads = 0;
    return reads;
  }

  final long prefetchRoom() {
    return shard().partition.prefetchRoom();
  }

  /** Starts to fetch what records with these keys will read. */
  final void prefetch(List<K> upcoming) {
    var prefixes = new HashMap<Shard, List<byte[]>>();
    for (K key : upcoming) {
      int keyGroup = KeyGroupRangeAssignment.assignToKeyGroup(key, backend.getNumberOfKeyGroups());
      // A buffer from before a rescale has other subtasks' records too.
      if (!backend.getKeyGroupRange().contains(keyGroup)) {
        continue;
      }
      prefixes
          .computeIfAbsent(table.shard(keyGroup), shard -> new ArrayList<>())
          .add(keys.prefix(keyGroup, key, readNamespace));
    }
    prefixes.forEach((shard, own) -> shard.partition.prefetch(own));
  }

  /** Starts to fetch what these timers will read, if they have this state's kind of namespace. */
  @SuppressWarnings("unchecked")
  public final void prefetch(int keyGroup, TimerSerializer<?, ?> serializer, List<?> timers) {
    if (serializer.getNamespaceSerializer().equals(state.namespaces())) {
      var own = (List<InternalTimer<K, N>>) timers;
      table
          .shard(keyGroup)
          .partition
          .prefetch(
              own.stream()
                  .map(it -> keys.prefix(keyGroup, it.getKey(), it.getNamespace()))
                  .toList());
    }
  }

  @Override
  public final TypeSerializer<K> getKeySerializer() {
    return backend.getKeySerializer();
  }

  @Override
  public final TypeSerializer<N> getNamespaceSerializer() {
    return state.namespaces();
  }

  @Override
  public final TypeSerializer<V> getValueSerializer() {
    return state.values();
  }

  @Override
  public final void setCurrentNamespace(N namespace) {
    this.namespace = namespace;
  }

  /** Queryable state calls this on other threads. */
  @Override
  public final byte[] getSerializedValue(
      byte[] keyAndNamespace,
      TypeSerializer<K> safeKeys,
      TypeSerializer<N> safeNamespaces,
      TypeSerializer<V> safeValues)
      throws IOException {
    var wanted =
        KvStateSerializer.deserializeKeyAndNamespace(keyAndNamespace, safeKeys, safeNamespaces);
    int keyGroup =
        KeyGroupRangeAssignment.assignToKeyGroup(wanted.f0, backend.getNumberOfKeyGroups());
    var prefix =
        new KeyCodec<>(table.id, table.shape, safeKeys, safeNamespaces)
            .prefix(keyGroup, wanted.f0, wanted.f1);
    return query(table.shard(keyGroup), prefix);
  }

  /** The state as {@link KvStateSerializer} reads it, or null. Any thread may call it. */
  abstract byte[] query(Shard shard, byte[] prefix);

  /** Flink then leaves the cleanup of expired rows to the nodes. */
  @Override
  public final InternalKvState.StateIncrementalVisitor<K, N, V> getStateIncrementalVisitor(
      int records) {
    throw new UnsupportedOperationException(
        "Tidemark has no incremental cleanup: its nodes drop expired rows");
  }
}
