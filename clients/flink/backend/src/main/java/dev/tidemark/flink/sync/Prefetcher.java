package dev.tidemark.flink.sync;

import dev.tidemark.client.PartitionCounters;
import dev.tidemark.flink.store.Stores;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.flink.runtime.execution.Environment;

/**
 * Fetches the state of an operator's next records in one round trip, where each would otherwise
 * wait for its own. It takes the states that recent records have read, and rests while all reads
 * hit the cache.
 */
public final class Prefetcher<K> {
  /**
   * A state is prefetched if one record in this many reads it. A miss costs far more than a row.
   */
  private static final int RECORDS_PER_READ = 16;

  /** The states are chosen anew after this many records. */
  private static final int RECORDS_PER_CHOICE = 128;

  private final List<UpcomingRecords<K>> inputs;
  private final PartitionCounters counters;
  private final Collection<SyncState<K, ?, ?>> states;

  private List<SyncState<K, ?, ?>> wanted = List.of();

  /** Since {@link #wanted} was chosen. */
  private long records;

  /** The count of reads that have needed a node, at that time. */
  private long fetches;

  /** {@code states} is a live view. */
  public Prefetcher(Environment environment, Stores stores, Collection<SyncState<K, ?, ?>> states) {
    inputs = UpcomingRecords.of(environment, stores.names.operator());
    counters = stores.counters;
    this.states = states;
  }

  /** Call it before each record is processed. */
  public void onRecord(K key) {
    if (++records == RECORDS_PER_CHOICE) {
      choose();
    }
    if (wanted.isEmpty()) {
      return;
    }
    for (var input : inputs) {
      if (input.hasUnseen()) {
        var keys = new ArrayList<K>();
        keys.add(key);
        input.take(
            wanted.stream().mapToLong(SyncState::prefetchRoom).min().orElseThrow() + 1, keys::add);
        wanted.forEach(state -> state.prefetch(keys));
      }
    }
  }

  private void choose() {
    long before = fetches;
    fetches = counters.misses.sum() + counters.usedPrefetches.sum();
    var read =
        states.stream()
            .filter(it -> it.takeForeseeableReads() * RECORDS_PER_READ >= records)
            .toList();
    wanted = fetches > before ? read : List.of();
    records = 0;
  }
}
