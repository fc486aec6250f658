package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.INDEX_MEMORY_SHARE;
import static dev.tidemark.streams.Constants.INDEX_REFILL_SHARE;
import static dev.tidemark.streams.Constants.KEYS_PER_LOOKUP;
import static dev.tidemark.streams.Constants.PAGES_PER_INDEX_STEP;
import static dev.tidemark.streams.Constants.TIME_BUCKETS;

import dev.tidemark.client.PageCursor;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.RowIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The keys of the windows or sessions that close next, by their times. Rows are stored by key, so
 * without it the whole store would be scanned each time that some are emitted.
 *
 * <p>One scan fills it, and writes keep it complete. When it is full it drops the keys of its
 * latest times, which another scan brings back when their turn comes. Deletes are not noted: each
 * key is looked up. Only the stream thread uses it.
 *
 * <p>A scan of a large store outlasts a transaction. So it is made in steps between polls, before
 * its keys are needed. An emission scans for itself only if it outruns them.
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

  /** Null unless a scan is under way. */
  private PageCursor scan;

  /** The most that {@link #bytesAhead} has been since the last scan. */
  private long peakBytes;

  /** Keys up to this time may take more than its share of the memory. */
  private final long dueUntil;

  /** Is told the latest time of each emission that scans for itself. */
  private final LongConsumer onOutrun;

  TimeIndex(
      Partition partition,
      StoreSpec spec,
      WorkerContext worker,
      long from,
      long dueUntil,
      LongConsumer onOutrun) {
    this.dueUntil = dueUntil;
    this.onOutrun = onOutrun;
    this.partition = partition;
    this.worker = worker;
    this.from = from;
    layout = spec.layout();
    bucketMs = Math.max(1, spec.retentionMs() / TIME_BUCKETS);
    worker.indexed.removeIf(other -> other.failure() != null);
    worker.indexed.add(partition);
    startScan();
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
      } else if (bucket.earliest <= dueUntil && worker.client.memory().hasRoomForIndexes()) {
        break;
      } else if (bucket != first) {
        sizeBytes -= bucket.dropKeys();
      } else if (bucket.isInKeyOrder() && !needsFirst) {
        sizeBytes -= bucket.dropKeys();
        // They would not fit after a scan either.
        peakBytes = 0;
      }
    }
    report();
  }

  private void report() {
    reportedBytes = sizeBytes;
    partition.setIndexBytes(sizeBytes);
  }

  /**
   * Scans for a few pages, but not beyond {@code deadline}, if the keys are running out. Returns
   * whether no scan is left to finish.
   */
  boolean prepare(long deadline) {
    if (scan == null && !isReading && isRunningOut()) {
      startScan();
    }
    for (int page = 0;
        scan != null && page < PAGES_PER_INDEX_STEP && System.nanoTime() - deadline < 0;
        page++) {
      scanPage();
    }
    return scan == null;
  }

  private boolean isRunningOut() {
    long bytes = bytesAhead();
    peakBytes = Math.max(peakBytes, bytes);
    return bytes < peakBytes / INDEX_REFILL_SHARE
        && !buckets.values().stream().allMatch(TimeBucket::hasKeys);
  }

  /** The size of the keys that can be emitted before any that were dropped. */
  private long bytesAhead() {
    return buckets.values().stream()
        .takeWhile(TimeBucket::hasKeys)
        .mapToLong(TimeBucket::sizeBytes)
        .sum();
  }

  private void startScan() {
    buckets.clear();
    sizeBytes = 0;
    report();
    scan = partition.pages(Range.ALL);
  }

  private void scanPage() {
    var page = scan.next();
    if (page == null) {
      scan = null;
      peakBytes = bytesAhead();
    } else {
      page.forEach(row -> add(row.key));
    }
  }

  /** For an emission up to {@code latest}, which cannot wait for the next poll. */
  private void finishScan(long latest) {
    onOutrun.accept(latest);
    while (scan != null) {
      scanPage();
    }
  }

  /**
   * The rows of these times, in the order of {@link RowLayout#timeOrder}. It forgets earlier ones.
   */
  RowIterator rows(long earliest, long latest) {
    advance(earliest);
    if (scan != null) {
      finishScan(latest);
    }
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
      report();
      return null;
    } else if (bucket.hasKeys()) {
      return partition.getAll(takeKeys(latest));
    } else if (bucket.isInKeyOrder()) {
      onOutrun.accept(latest);
      advance(bucket.latest + 1);
      return RowIterator.concat(pagesOf(bucket.latest));
    }
    needsFirst = true;
    startScan();
    finishScan(latest);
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
