package dev.tidemark.flink.prefetch;

import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.rows.SerializedKey;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.StateTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.typeutils.TypeSerializer;

/** What the {@link Prefetcher} knows of one state: how often it is read, and in which namespace. */
public final class PrefetchedState<N> {
  record Timer(SerializedKey key, Object namespace) {}

  private final StateTable table;
  private final TypeSerializer<N> namespaces;
  private final KeyCodec<?, N> keys;

  /** That of the last read. The next records are expected to read it too. */
  private N readNamespace;

  private long foreseeableReads;

  PrefetchedState(Catalog.KeyedState<N, ?> state, TypeSerializer<?> keySerializer) {
    table = state.table();
    namespaces = state.namespaces();
    keys = new KeyCodec<>(table.id, table.shape, keySerializer, namespaces.duplicate());
  }

  /** Call it for each read that blocks the task, and that a prefetch could answer. */
  public void noteRead(N namespace) {
    foreseeableReads += Objects.equals(namespace, readNamespace) ? 1 : 0;
    readNamespace = namespace;
  }

  /** How many reads since the last call had the namespace of the read before. */
  long takeForeseeableReads() {
    long reads = foreseeableReads;
    foreseeableReads = 0;
    return reads;
  }

  long prefetchRoom(int keyGroup) {
    return table.shard(keyGroup).partition.prefetchRoom();
  }

  /** Starts to fetch what records with these keys will read. */
  void prefetch(List<SerializedKey> upcoming) {
    var prefixes = new HashMap<Shard, List<byte[]>>();
    for (var key : upcoming) {
      prefixes
          .computeIfAbsent(table.shard(key.keyGroup()), shard -> new ArrayList<>())
          .add(keys.prefix(key, readNamespace));
    }
    prefixes.forEach((shard, own) -> shard.partition.prefetch(own));
  }

  /** Starts to fetch what these timers will read, if they have this state's kind of namespace. */
  @SuppressWarnings("unchecked")
  void prefetch(int keyGroup, TypeSerializer<?> timersNamespaces, List<Timer> timers) {
    if (timersNamespaces.equals(namespaces)) {
      var prefixes = timers.stream().map(it -> keys.prefix(it.key, (N) it.namespace)).toList();
      table.shard(keyGroup).partition.prefetch(prefixes);
    }
  }
}
