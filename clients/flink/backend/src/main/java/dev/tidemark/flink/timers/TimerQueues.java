package dev.tidemark.flink.timers;

import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.prefetch.Prefetcher;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.table.Catalog;
import java.util.HashMap;
import java.util.function.Supplier;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.runtime.state.Keyed;
import org.apache.flink.runtime.state.PriorityComparable;
import org.apache.flink.runtime.state.heap.KeyGroupPartitionedPriorityQueue;

/** Builds a subtask's queue of timers from one queue for each key group. */
public final class TimerQueues {
  /** How many timers of one queue a subtask keeps on the heap, if its key groups allow. */
  private static final int HEAD_TIMERS = 1 << 16;

  /** Each key group keeps at least this many, and reads this many at the start. */
  private static final int MIN_HEAD_TIMERS = 128;

  /** Is told that Flink is about to look at the first timer, perhaps to fire it. */
  public interface BeforePeek {
    void accept(Supplier<? extends Keyed<?>> first);
  }

  private TimerQueues() {}

  /** Reads the first timers of all key groups in one round trip. */
  public static <T extends PriorityComparable<? super T> & Keyed<?>>
      KeyGroupedInternalPriorityQueue<T> open(
          Catalog.Queue<T> queue,
          KeyGroupRange keyGroups,
          int maxParallelism,
          Prefetcher<?> prefetcher,
          BeforePeek beforePeek) {
    var table = queue.table();
    // It has the backend's key serializer, which PyFlink uses on other threads.
    var own = new Catalog.Queue<>(table, queue.elements().duplicate());
    var batch = new ReadBatch();
    var firstPages = new HashMap<Integer, Supplier<ReadBatch.Page>>();
    for (int keyGroup : keyGroups) {
      var prefix = RowKeys.queuePrefix(keyGroup, table.id);
      var partition = table.cached(keyGroup).flushed(new CacheKey(prefix));
      firstPages.put(
          keyGroup, batch.range(partition, Range.prefix(prefix), false, MIN_HEAD_TIMERS));
    }
    batch.send().join();
    int capacity = Math.max(MIN_HEAD_TIMERS, HEAD_TIMERS / keyGroups.getNumberOfKeyGroups());
    var announcer = new Announcer<T>(prefetcher, queue.elements());
    return new KeyGroupPartitionedPriorityQueue<T, KeyGroupTimers<T>>(
        timer -> timer.getKey(),
        (left, right) -> left.comparePriorityTo(right),
        (keyGroup, total, keys, order) ->
            new KeyGroupTimers<>(
                own, keyGroup, capacity, firstPages.remove(keyGroup).get(), announcer),
        keyGroups,
        maxParallelism) {
      @Override
      public T peek() {
        beforePeek.accept(super::peek);
        return super.peek();
      }
    };
  }
}
