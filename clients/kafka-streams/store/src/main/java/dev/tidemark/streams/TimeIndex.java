package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.INDEX_MEMORY_SHARE;
import static dev.tidemark.streams.Constants.KEYS_PER_LOOKUP;
import static dev.tidemark.streams.Constants.TIME_BUCKETS;

import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The keys of the windows or sessions that close next, by their times. Rows are stored by key, so
 * without it the whole store would be scanned each time that some are emitted.
 *
 * <p>One scan fills it, and writes keep it complete. When it is full it drops the keys of its
 * latest times, which another scan brings back when their turn comes. Deletes are not noted: each
 * key is looked up. Only the stream thread uses it.
 */
final class TimeIndex {
  final Partition partition;
  private final RowLayout layout;
  private final long bucketMs;
  private final WorkerContext worker;
  private final TreeMap<Long, TimeBucket> buckets = new TreeMap<>();

  /** It knows of all rows from this time on. */
  private long from;

  private long sizeBytes;
  private long reportedBytes;
  private boolean isReading;

  /** A scan is under way for the keys of the first bucket. */
  private boolean needsFirst;

  TimeIndex(Partition partition, StoreSpec spec, WorkerContext worker, long from) {
    this.partition = partition;
    this.worker = worker;
    this.from = from;
    layout = spec.layout();
    bucketMs = Math.max(1, spec.retentionMs() / TIME_BUCKETS);
    worker.indexed.removeIf(other -> other.failure() != null);
    worker.indexed.add(partition);
    fill();
  }

  /** Reading moves it on, so it serves one iterator at a time. */
  boolean canRead(long time) {
    return time >= from && !isReading;
  }

  /** Notes a put. */
  void add(byte[] key) {
    long time = layout.time(key);
    if (time >= from) {
      var bucket = buckets.computeIfAbsent(time / bucketMs, none -> new TimeBucket(layout, time));
      sizeBytes -= bucket.sizeBytes();
      bucket.add(key);
      sizeBytes += bucket.sizeBytes();
      if (sizeBytes != reportedBytes) {
        shrink();
      }
    }
  }

  private void shrink() {
    long limitBytes =
        worker.client.config().memoryBytes()
            / INDEX_MEMORY_SHARE
            / Math.max(1, worker.indexed.size());
    if (sizeBytes > limitBytes) {
      buckets.values().forEach(bucket -> sizeBytes -= bucket.dropRepeats());
    }
    var first = buckets.firstEntry().getValue();
    for (var bucket : buckets.descendingMap().values()) {
      if (sizeBytes <= limitBytes) {
        break;
      } else if (bucket != first || (bucket.isInKeyOrder() && !needsFirst)) {
        sizeBytes -= bucket.dropKeys();
      }
    }
    reportedBytes = sizeBytes;
    partition.setIndexBytes(sizeBytes);
  }

  private void fill() {
    buckets.clear();
    sizeBytes = 0;
    var pages = partition.pages(Range.ALL);
    for (List<Row> page; (page = pages.next()) != null; ) {
      page.forEach(row -> add(row.key));
    }
  }

  /**
   * The rows of these times, in the order of {@link RowLayout#timeOrder}. It forgets earlier ones.
   */
  RowIterator rows(long earliest, long latest) {
    advance(earliest);
    isReading = true;
    return RowIterator.concat(() -> nextRows(Math.min(latest, Long.MAX_VALUE - 1)));
  }

  private void advance(long time) {
    from = time;
    while (!buckets.isEmpty() && buckets.firstEntry().getValue().latest < time) {
      sizeBytes -= buckets.pollFirstEntry().getValue().dropKeys();
    }
  }

  /** Null if no row up to {@code latest} is left. */
  private TimeBucket due(long latest) {
    var first = buckets.isEmpty() ? null : buckets.firstEntry().getValue();
    return first == null || Math.max(from, first.earliest) > latest ? null : first;
  }

  /** Null at the end. */
  private RowIterator nextRows(long latest) {
    var bucket = due(latest);
    if (bucket == null) {
      isReading = false;
      return null;
    } else if (bucket.hasKeys()) {
      return partition.getAll(takeKeys(latest));
    } else if (bucket.isInKeyOrder()) {
      advance(bucket.latest + 1);
      return RowIterator.concat(pagesOf(bucket.latest));
    }
    needsFirst = true;
    fill();
    needsFirst = false;
    // At once, or a write could drop the keys again.
    return nextRows(latest);
  }

  /** Of as many buckets as have enough for one lookup. */
  private List<byte[]> takeKeys(long latest) {
    var keys = new ArrayList<byte[]>();
    for (var bucket = due(latest);
        bucket != null && bucket.hasKeys() && keys.size() < KEYS_PER_LOOKUP;
        bucket = due(latest)) {
      long end = Math.min(latest, bucket.latest);
      for (var key : bucket.sortedKeys()) {
        if (layout.time(key) >= from && layout.time(key) <= end) {
          keys.add(key);
        }
      }
      advance(end + 1);
    }
    return keys;
  }

  private Supplier<RowIterator> pagesOf(long time) {
    var pages = partition.pages(Range.ALL);
    return () -> {
      var page = pages.next();
      return page == null ? null : RowIterator.of(page).filter(row -> layout.time(row.key) == time);
    };
  }
}
