package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.INDEX_MEMORY_SHARE;
import static dev.tidemark.streams.stores.Constants.INDEX_REFILL_SHARE;
import static dev.tidemark.streams.stores.Constants.KEYS_PER_LOOKUP;
import static dev.tidemark.streams.stores.Constants.PAGES_PER_INDEX_STEP;
import static dev.tidemark.streams.stores.Constants.TIME_BUCKETS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.WorkerContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The keys of the windows or sessions that close next, by their times, in memory. It is for rows
 * that the store's index by time lacks: without it, the whole store would be scanned each time that
 * some of those are emitted.
 *
 * <p>One scan fills it, and writes keep it complete. When it is full it drops the keys of its
 * latest times, which another scan brings back when their turn comes. Deletes are not noted: each
 * key is looked up. Only the stream thread uses it.
 *
 * <p>A scan of a large store outlasts a transaction. So it is made in steps between polls, before
 * its keys are needed. An emission scans for itself only if it outruns them. That may cost its
 * transaction, and so may its lookups. The next attempt finds its {@link DueRows}. Those also take
 * the place of a first bucket whose keys alone do not fit.
 */
final class TimeScan {
  /** It is for the rows up to {@code until}, and keeps those up to {@code dueUntil} whole. */
  record Times(long from, long dueUntil, long until) {}

  /** Where many whole rows are kept, or null to do without, and whom to tell if that fails. */
  record Disk(Path folder, Runnable onFailure) {}

  /** Has all rows of its times, and may have others. */
  interface Source {
    /** Gives null at the end. Each page has the rows as they are when it is read. */
    Supplier<RowIterator> pages();
  }

  /** The latest time that it is for. */
  final long until;

  private final Partition partition;
  private final Source source;
  private final RowLayout layout;
  private final long bucketMs;
  private final WorkerContext worker;
  private final TreeMap<Long, TimeBucket> buckets = new TreeMap<>();

  /** It knows of all rows from this time on. */
  private long from;

  private long sizeBytes;
  private long reportedBytes;
  private boolean isReading;

  private int openIterators;

  /** Its store has another, or none. */
  private boolean isRetired;

  /** A scan is under way for the keys of the first bucket. */
  private boolean needsFirst;

  /** A scan is under way for the rows of what was the first bucket. */
  private boolean spillsFirst;

  /** Null unless a scan is under way. */
  private Supplier<RowIterator> scan;

  /** The most that {@link #bytesAhead} has been since the last scan. */
  private long peakBytes;

  /** Has the rows up to its time, and the buckets only later keys. Null once it is passed. */
  private DueRows dueRows;

  /** Null if it is to do without a disk. */
  private final Path folder;

  /** Is told that the file of {@link #dueRows} has failed. */
  private final Runnable onFileFailure;

  TimeScan(
      Partition partition,
      StoreSpec spec,
      WorkerContext worker,
      Times times,
      Source source,
      Disk disk) {
    this.partition = partition;
    this.worker = worker;
    this.source = source;
    from = times.from;
    until = times.until;
    folder = disk.folder;
    onFileFailure = disk.onFailure;
    layout = spec.layout();
    bucketMs = Math.max(1, spec.retentionMs() / TIME_BUCKETS);
    if (times.dueUntil > from) {
      keepRows(times.dueUntil);
    }
    worker.indexed.removeIf(other -> other.failure() != null);
    worker.indexed.add(partition);
    startScan();
  }

  /** They get half of the memory: a quarter for recent rows, and as much to read their file. */
  private void keepRows(long until) {
    dropDueRows();
    dueRows = new DueRows(layout, until, folder, () -> limitBytes() / 4);
  }

  /** Reading moves it on, so it serves one iterator at a time. */
  boolean canRead(long time) {
    return time >= from && !isReading;
  }

  /** Notes a write. No value makes it a delete. */
  void add(byte[] key, byte[] stamped) {
    long time = layout.time(key);
    if (time >= from && dueRows != null && time <= dueRows.until) {
      try {
        dueRows.add(Row.of(key, stamped));
      } catch (IOException e) {
        throw fileFailed(e);
      }
      report();
    } else if (time >= from && time <= until && stamped != null) {
      var bucket = buckets.computeIfAbsent(time / bucketMs, none -> new TimeBucket(layout, time));
      sizeBytes -= bucket.sizeBytes();
      bucket.add(key);
      sizeBytes += bucket.sizeBytes();
      if (sizeBytes != reportedBytes) {
        shrink();
      }
    }
  }

  private Failure fileFailed(IOException e) {
    onFileFailure.run();
    return new Failure(
        Failure.Kind.REOPEN, "cannot keep the windows that it is to emit under state.dir: " + e);
  }

  private long limitBytes() {
    return worker.client.config().memoryBytes()
        / INDEX_MEMORY_SHARE
        / Math.max(1, worker.indexed.size());
  }

  private void shrink() {
    long limitBytes = dueRows == null ? limitBytes() : limitBytes() / 2;
    if (sizeBytes > limitBytes) {
      buckets.values().forEach(bucket -> sizeBytes -= bucket.dropRepeats());
    }
    var first = buckets.firstEntry().getValue();
    for (var bucket : buckets.descendingMap().values()) {
      if (sizeBytes <= limitBytes) {
        break;
      } else if (bucket != first) {
        sizeBytes -= bucket.dropKeys();
      } else if (bucket.isInKeyOrder() && !needsFirst) {
        sizeBytes -= bucket.dropKeys();
        // They would not fit after a scan either.
        peakBytes = 0;
      } else if (folder != null) {
        sizeBytes -= bucket.dropKeys();
        // A scan is worth while once the rows before them have been emitted.
        peakBytes = dueRows == null ? limitBytes : 0;
      }
    }
    report();
  }

  private void report() {
    reportedBytes = sizeBytes;
    if (!isRetired) {
      partition.setIndexBytes(sizeBytes + (dueRows == null ? 0 : dueRows.sizeBytes()));
    }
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
    scan = source.pages();
  }

  private void scanPage() {
    var page = scan.get();
    if (page != null) {
      page.forEachRemaining(row -> add(row.key, row.value));
      return;
    }
    var first = due(Long.MAX_VALUE);
    spillsFirst =
        !spillsFirst
            && folder != null
            && first != null
            && !first.hasKeys()
            && !first.isInKeyOrder();
    if (spillsFirst) {
      // Up to the end of its span, which writes may yet fill. The sum can overflow.
      keepRows(Math.max(first.latest, first.latest / bucketMs * bucketMs + bucketMs - 1));
      startScan();
    } else {
      scan = null;
      peakBytes = bytesAhead();
    }
  }

  /** For an emission, which cannot wait for the next poll. */
  private void finishScan() {
    while (scan != null) {
      scanPage();
    }
  }

  /**
   * The rows of these times, in the order of {@link RowLayout#timeOrder}. It forgets earlier ones.
   */
  RowIterator rows(long earliest, long latest) {
    advance(earliest);
    finishScan();
    isReading = true;
    openIterators++;
    return RowIterator.concat(() -> nextRows(earliest, Math.min(latest, Long.MAX_VALUE - 1)))
        .onClose(this::noteClose);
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
  private RowIterator nextRows(long earliest, long latest) {
    var row = dueRows == null ? null : takeDue(earliest, latest);
    return row == null ? nextOfBuckets(earliest, latest) : RowIterator.of(List.of(row));
  }

  /** Null if none up to {@code latest} is left. */
  private Row takeDue(long earliest, long latest) {
    try {
      for (Row row; (row = dueRows.take(latest)) != null; ) {
        if (row.value != null && layout.time(row.key) >= earliest) {
          // A write that came now could be returned out of order.
          advance(layout.time(row.key) + 1);
          return row;
        }
      }
    } catch (IOException e) {
      throw fileFailed(e);
    }
    if (latest >= dueRows.until) {
      advance(Math.max(from, dueRows.until + 1));
      dropDueRows();
    }
    return null;
  }

  /** Frees the file, if there is one, as soon as no iterator needs it. */
  void retire() {
    isRetired = true;
    worker.indexed.remove(partition);
    partition.setIndexBytes(0);
    if (openIterators == 0) {
      dropDueRows();
    }
  }

  private void noteClose() {
    if (--openIterators == 0 && isRetired) {
      dropDueRows();
    }
  }

  private void dropDueRows() {
    if (dueRows != null) {
      dueRows.close();
      dueRows = null;
    }
  }

  private RowIterator nextOfBuckets(long earliest, long latest) {
    var bucket = due(latest);
    if (bucket == null) {
      isReading = false;
      report();
      return null;
    } else if (bucket.hasKeys()) {
      return partition.getAll(takeKeys(latest).iterator());
    } else if (bucket.isInKeyOrder()) {
      advance(bucket.latest + 1);
      return RowIterator.concat(pagesOf(bucket.latest));
    }
    needsFirst = true;
    startScan();
    finishScan();
    needsFirst = false;
    // At once, or a write could drop the keys again.
    return nextRows(earliest, latest);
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
    var pages = source.pages();
    return () -> {
      var page = pages.get();
      return page == null ? null : page.filter(row -> layout.time(row.key) == time);
    };
  }
}
