package dev.tidemark.flink.prefetch;

import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.rows.SerializedKey;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.StateTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;

/** What the {@link Prefetcher} knows of one state: in which namespaces it is often read. */
public final class PrefetchedState<N> {
  record Timer(SerializedKey key, Object namespace) {}

  private final StateTable table;
  private final TypeSerializer<N> namespaces;
  private final KeyCodec<?, N> keys;

  private final ReadNamespaces<N> read;

  /** Those that the next records are expected to read. */
  private List<N> wanted = List.of();

  PrefetchedState(Catalog.KeyedState<N, ?> state, TypeSerializer<?> keySerializer) {
    table = state.table();
    namespaces = state.namespaces();
    keys = new KeyCodec<>(table.id, table.shape, keySerializer, namespaces.duplicate());
    read = new ReadNamespaces<>(namespaces.duplicate());
  }

  /** Call it for each read that blocks the task, and that a prefetch could answer. */
  public void noteRead(SerializedKey key, N namespace) {
    read.note(key, namespace);
  }

  /** Goes by the reads since the last call. Returns whether it has any namespace to prefetch. */
  boolean chooseNamespaces(long leastReads) {
    wanted = read.takeCommon(leastReads);
    return !wanted.isEmpty();
  }

  /** For how many records. */
  long prefetchRoom(int keyGroup) {
    return table.cached(keyGroup).prefetchRoom() / wanted.size();
  }

  /** Starts to fetch what records with these keys will read. */
  void prefetch(List<SerializedKey> upcoming) {
    var prefixes = new HashMap<CachedRows, List<CacheKey>>();
    for (var key : upcoming) {
      var own = prefixes.computeIfAbsent(table.cached(key.keyGroup()), rows -> new ArrayList<>());
      wanted.forEach(namespace -> own.add(new CacheKey(keys.prefix(key, namespace))));
    }
    prefixes.forEach((rows, own) -> rows.prefetch(own, table.shape == Shape.VALUE));
  }

  /** Starts to fetch what these timers will read, if they have this state's kind of namespace. */
  @SuppressWarnings("unchecked")
  void prefetch(int keyGroup, TypeSerializer<?> timersNamespaces, List<Timer> timers) {
    if (timersNamespaces.equals(namespaces)) {
      var prefixes =
          timers.stream().map(it -> new CacheKey(keys.prefix(it.key, (N) it.namespace))).toList();
      table.cached(keyGroup).prefetch(prefixes, table.shape == Shape.VALUE);
    }
  }
}
