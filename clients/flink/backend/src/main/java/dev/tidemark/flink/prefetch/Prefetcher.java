package dev.tidemark.flink.prefetch;

import dev.tidemark.client.DelegateThread;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.cache.CachedRows;
import dev.tidemark.flink.cache.Hint;
import dev.tidemark.flink.rows.Codec;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.SerializedKey;
import dev.tidemark.flink.store.Store;
import dev.tidemark.flink.table.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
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

  /**
   * It rests after this many choices without a read that needed a node. One such read costs about
   * as much as looking ahead for all those records.
   */
  private static final int QUIET_CHOICES = 8;

  private final List<UpcomingRecords<K>> inputs;
  private final Store store;
  private final TypeSerializer<K> keys;
  private final KeyGroupRange keyGroups;
  private final int maxParallelism;
  private final Thread taskThread = DelegateThread.principal();
  private final Codec codec = new Codec();
  private final Map<String, PrefetchedState<?>> states = new HashMap<>();

  private List<PrefetchedState<?>> wanted = List.of();

  /** It looks ahead for so many more choices, unless a read needs a node meanwhile. */
  private int choicesUntilRest;

  /** Their namespaces cannot be foretold, so it fetches all rows of each key. */
  private boolean takesWholeKeys;

  /** Since {@link #wanted} was chosen. */
  private long records;

  /** The count of reads that have needed a node, at that time. */
  private long fetches;

  public Prefetcher(
      StateBackend.KeyedStateBackendParameters<K> subtask, Store store, TypeSerializer<K> keys) {
    inputs = UpcomingRecords.of(subtask.getEnv(), store.names.operator());
    this.store = store;
    this.keys = keys.duplicate();
    keyGroups = subtask.getKeyGroupRange();
    maxParallelism = subtask.getNumberOfKeyGroups();
  }

  /** Returns what must be told of the state's reads. */
  public synchronized <N> PrefetchedState<N> add(Catalog.KeyedState<N, ?> state) {
    int inputCount = inputs.stream().mapToInt(it -> it.index + 1).max().orElse(0);
    var added = new PrefetchedState<>(this, state, keys, inputCount);
    states.put(state.table().name, added);
    return added;
  }

  /** Whether recent reads have needed a node, be it only the last. */
  public synchronized boolean isNeeded() {
    return isAwake() || needsNode();
  }

  /** Call it with the next elements of a queue of timers, shortly before they fire. */
  @SuppressWarnings("unchecked")
  public synchronized void onTimers(
      int keyGroup, TypeSerializer<?> elements, Supplier<List<?>> upcoming) {
    if (elements instanceof TimerSerializer<?, ?> serializer) {
      var hints = new ArrayList<Hint>();
      for (var timer : (List<InternalTimer<K, ?>>) upcoming.get()) {
        var key = codec.key(keyGroup, keys, timer.getKey());
        if (takesWholeKeys) {
          hints.add(wholeKey(key));
          continue;
        }
        for (var state : states.values()) {
          state.addHint(key, serializer.getNamespaceSerializer(), timer.getNamespace(), hints);
        }
      }
      store.shard(keyGroup).rows.prefetch(hints);
    }
  }

  private static Hint wholeKey(SerializedKey key) {
    return new Hint(Hint.Kind.KEY, RowKeys.startOf(key));
  }

  /** Gives the bytes of the record that is being processed, and its input, if it knows them. */
  synchronized void withCurrentRecord(ObjIntConsumer<byte[]> action) {
    if (isAwake() && DelegateThread.principal() == taskThread) {
      for (var input : inputs) {
        var record = input.current();
        if (record != null) {
          action.accept(record, input.index);
        }
      }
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
    if (!isAwake() || !keyGroups.contains(current.keyGroup())) {
      return false;
    }
    boolean hasLookedAhead = false;
    for (var input : inputs) {
      if (input.isDue() && (takesWholeKeys || !wanted.isEmpty())) {
        lookAhead(input, current);
        hasLookedAhead = true;
      }
    }
    return hasLookedAhead;
  }

  /** A key's hints stay together, so that a node can answer them with one read of its disk. */
  private void lookAhead(UpcomingRecords<K> input, SerializedKey current) {
    var hints = new LinkedHashMap<CachedRows, List<Hint>>();
    var seen = new HashSet<CacheKey>();
    BiConsumer<SerializedKey, byte[]> add =
        (key, record) -> {
          var own =
              hints.computeIfAbsent(store.shard(key.keyGroup()).rows, it -> new ArrayList<>());
          // A busy key comes many times, and has the most rows to look through.
          boolean isNew = seen.add(new CacheKey(key.bytes()));
          if (isNew && takesWholeKeys) {
            own.add(wholeKey(key));
          }
          for (var state : wanted) {
            if (isNew) {
              state.addHints(key, own);
            }
            if (record != null) {
              state.addHints(key, record, input.index, own);
            }
          }
        };
    add.accept(current, input.current());
    int hintsPerKey = wanted.stream().mapToInt(PrefetchedState::hintsPerKey).max().orElse(1);
    input.take(
        store.shard(current.keyGroup()).rows.prefetchRoom() / hintsPerKey + 1,
        (key, record) -> {
          int keyGroup = KeyGroupRangeAssignment.assignToKeyGroup(key, maxParallelism);
          // A buffer from before a rescale has other subtasks' records too.
          if (keyGroups.contains(keyGroup)) {
            add.accept(codec.key(keyGroup, keys, key), record);
          }
        });
    hints.forEach(CachedRows::prefetch);
  }

  /**
   * An operator with mini-batch reads nothing while it gathers records. The last choice then
   * stands, so that their rows are in the cache when the batch ends.
   */
  private void choose() {
    if (states.values().stream().anyMatch(PrefetchedState::wasRead) || needsNode()) {
      choicesUntilRest = needsNode() ? QUIET_CHOICES : Math.max(0, choicesUntilRest - 1);
      fetches = fetches();
      states.values().forEach(it -> it.choose(records / RECORDS_PER_READ));
    } else {
      states.values().forEach(PrefetchedState::keepOnlyTheDefaultNamespace);
    }
    takesWholeKeys =
        isAwake() && states.values().stream().anyMatch(PrefetchedState::hasOwnNamespaces);
    wanted =
        takesWholeKeys
            ? List.of()
            : states.values().stream().filter(it -> it.hintsPerKey() > 0).toList();
    records = 0;
  }

  private boolean isAwake() {
    return choicesUntilRest > 0;
  }

  private boolean needsNode() {
    return fetches() > fetches;
  }

  private long fetches() {
    return store.counters.misses.sum() + store.counters.usedPrefetches.sum();
  }
}
