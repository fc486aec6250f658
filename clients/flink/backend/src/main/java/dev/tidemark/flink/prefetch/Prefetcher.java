package dev.tidemark.flink.prefetch;

import dev.tidemark.client.DelegateThread;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.SerializedKey;
import dev.tidemark.flink.store.Store;
import dev.tidemark.flink.table.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;

/**
 * Fetches the state of an operator's next records in one round trip, where each would otherwise
 * wait for its own. It takes the states that recent records have read, and rests while all reads
 * hit the cache.
 *
 * <p>PyFlink serves state on its own threads while the task's thread fires timers. So this has a
 * lock, and shares no serializer with either.
 */
public final class Prefetcher<K> {
  /**
   * A state's namespace is prefetched if one record in this many reads it. A miss costs far more
   * than a row.
   */
  private static final int RECORDS_PER_READ = 16;

  /** The states are chosen anew after this many records. */
  private static final int RECORDS_PER_CHOICE = 128;

  private final List<UpcomingRecords<K>> inputs;
  private final PartitionCounters counters;
  private final TypeSerializer<K> keys;
  private final KeyGroupRange keyGroups;
  private final int maxParallelism;
  private final Thread taskThread = DelegateThread.principal();
  private final Codec codec = new Codec();
  private final Map<String, PrefetchedState<?>> states = new HashMap<>();

  private List<PrefetchedState<?>> wanted = List.of();

  /** Since {@link #wanted} was chosen. */
  private long records;

  /** The count of reads that have needed a node, at that time. */
  private long fetches;

  public Prefetcher(
      StateBackend.KeyedStateBackendParameters<K> subtask, Store store, TypeSerializer<K> keys) {
    inputs = UpcomingRecords.of(subtask.getEnv(), store.names.operator());
    counters = store.counters;
    this.keys = keys.duplicate();
    keyGroups = subtask.getKeyGroupRange();
    maxParallelism = subtask.getNumberOfKeyGroups();
  }

  /** Returns what must be told of the state's reads. */
  public synchronized <N> PrefetchedState<N> add(Catalog.KeyedState<N, ?> state) {
    var added = new PrefetchedState<>(state, keys);
    states.put(state.table().name, added);
    return added;
  }

  /** Call it with the next elements of a queue of timers, shortly before they fire. */
  @SuppressWarnings("unchecked")
  public synchronized void onTimers(
      int keyGroup, TypeSerializer<?> elements, Supplier<List<?>> upcoming) {
    if (elements instanceof TimerSerializer<?, ?> serializer) {
      var timers = new ArrayList<PrefetchedState.Timer>();
      for (var timer : (List<InternalTimer<K, ?>>) upcoming.get()) {
        var key = codec.key(keyGroup, keys, timer.getKey());
        timers.add(new PrefetchedState.Timer(key, timer.getNamespace()));
      }
      states
          .values()
          .forEach(it -> it.prefetch(keyGroup, serializer.getNamespaceSerializer(), timers));
    }
  }

  /**
   * Call it before each record is processed. Returns whether it has run the job's key selector,
   * which may have overwritten the object of the {@code current} key.
   */
  public synchronized boolean onRecord(SerializedKey current) {
    if (DelegateThread.principal() != taskThread) {
      return false;
    }
    if (++records == RECORDS_PER_CHOICE) {
      choose();
    }
    if (wanted.isEmpty() || !keyGroups.contains(current.keyGroup())) {
      return false;
    }
    boolean hasLookedAhead = false;
    for (var input : inputs) {
      if (input.hasUnseen()) {
        lookAhead(input, current);
        hasLookedAhead = true;
      }
    }
    return hasLookedAhead;
  }

  private void lookAhead(UpcomingRecords<K> input, SerializedKey current) {
    var upcoming = new ArrayList<>(List.of(current));
    var seen = new HashSet<>(List.of(new CacheKey(current.bytes())));
    long room =
        wanted.stream().mapToLong(it -> it.prefetchRoom(current.keyGroup())).min().orElseThrow();
    input.take(
        room + 1,
        key -> {
          int keyGroup = KeyGroupRangeAssignment.assignToKeyGroup(key, maxParallelism);
          // A buffer from before a rescale has other subtasks' records too.
          if (keyGroups.contains(keyGroup)) {
            var next = codec.key(keyGroup, keys, key);
            // A busy key comes many times, and has the most rows to look through.
            if (seen.add(new CacheKey(next.bytes()))) {
              upcoming.add(next);
            }
          }
        });
    wanted.forEach(state -> state.prefetch(upcoming));
  }

  private void choose() {
    long before = fetches;
    fetches = counters.misses.sum() + counters.usedPrefetches.sum();
    var read =
        states.values().stream()
            .filter(it -> it.chooseNamespaces(records / RECORDS_PER_READ))
            .toList();
    wanted = fetches > before ? read : List.of();
    records = 0;
  }
}
