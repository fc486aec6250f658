package dev.tidemark.flink.sync;

import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.prefetch.PrefetchedState;
import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.rows.SerializedKey;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RowPrefix;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.Objects;
import org.apache.flink.api.common.state.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.ReducingStateDescriptor;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.queryablestate.client.state.serialization.KvStateSerializer;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.internal.InternalKvState;

/**
 * What all synchronous states share.
 *
 * @param <V> the whole state of a key and namespace, such as a list
 */
public abstract class SyncState<K, N, V> implements InternalKvState<K, N, V> {
  final StateTable table;
  final Codec codec = new Codec();
  private final SyncContext<K> context;
  private final Catalog.KeyedState<N, V> state;
  private final KeyCodec<K, N> keys;
  private final PrefetchedState<N> prefetched;
  private final boolean hasImmutableNamespaces;
  private N namespace;

  /** The last {@link #prefix}, and what it was made of. */
  private RowPrefix prefix;

  private SerializedKey prefixKey;
  private N prefixNamespace;

  SyncState(SyncContext<K> context, Catalog.KeyedState<N, V> state) {
    this.context = context;
    prefetched = context.prefetcher().add(state);
    this.state = state;
    table = state.table();
    keys = new KeyCodec<>(table.id, table.shape, context.keys(), state.namespaces());
    hasImmutableNamespaces = state.namespaces().isImmutableType();
  }

  /** The state that {@code descriptor} asks for. */
  @SuppressWarnings({"unchecked", "rawtypes"})
  public static <K, N, V> SyncState<K, N, V> of(
      SyncContext<K> context, Catalog.KeyedState<N, V> state, StateDescriptor<?, V> descriptor) {
    return switch (descriptor.getType()) {
      case VALUE -> new SyncValueState<>(context, state, descriptor::getDefaultValue);
      case LIST -> new SyncListState(context, state);
      case MAP -> new SyncMapState(context, state);
      case REDUCING ->
          new SyncReducingState<>(
              context, state, ((ReducingStateDescriptor<V>) descriptor).getReduceFunction());
      case AGGREGATING ->
          new SyncAggregatingState<>(
              context,
              state,
              ((AggregatingStateDescriptor<?, V, ?>) descriptor).getAggregateFunction());
      default ->
          throw new UnsupportedOperationException(
              "Tidemark has no state of the type " + descriptor.getType());
    };
  }

  private SerializedKey currentKey() {
    return Objects.requireNonNull(
        context.currentKey().get(), "keyed state was used outside of a keyed context");
  }

  final int keyGroup() {
    return currentKey().keyGroup();
  }

  final CachedRows rows() {
    return table.cached(keyGroup());
  }

  /** Of the current key and namespace. */
  final RowPrefix prefix() {
    var key = currentKey();
    if (key != prefixKey || namespace != prefixNamespace || !hasImmutableNamespaces) {
      prefix = new RowPrefix(keys.prefix(key, namespace), table.shape);
      prefixKey = key;
      prefixNamespace = namespace;
    }
    return prefix;
  }

  /** As {@link #prefix}, for a read that a prefetch could answer. */
  final RowPrefix prefixToRead() {
    prefetched.noteRead(currentKey(), namespace);
    return prefix();
  }

  final void noteLookup(byte[] rowKey, boolean isFound) {
    prefetched.noteLookup(currentKey(), namespace, rowKey, isFound);
  }

  @Override
  public final TypeSerializer<K> getKeySerializer() {
    return context.keys();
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
    int keyGroup = KeyGroupRangeAssignment.assignToKeyGroup(wanted.f0, context.maxParallelism());
    var prefix =
        new KeyCodec<>(table.id, table.shape, safeKeys, safeNamespaces)
            .prefix(keyGroup, wanted.f0, wanted.f1);
    return query(table.cached(keyGroup), new RowPrefix(prefix, table.shape));
  }

  /** The state as {@link KvStateSerializer} reads it, or null. Any thread may call it. */
  abstract byte[] query(CachedRows rows, RowPrefix prefix);

  /** Flink then leaves the cleanup of expired rows to the nodes. */
  @Override
  public final InternalKvState.StateIncrementalVisitor<K, N, V> getStateIncrementalVisitor(
      int records) {
    throw new UnsupportedOperationException(
        "Tidemark has no incremental cleanup: its nodes drop expired rows");
  }
}
