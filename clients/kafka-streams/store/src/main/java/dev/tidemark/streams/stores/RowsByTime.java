package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.KEYS_PER_STEP;

import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.RowIterator;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.changelog.TimeIndex;
import dev.tidemark.streams.rows.IndexRows;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.thread.WorkerContext;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads windows or sessions in the order in which they close, for one open of their store. Only the
 * stream thread uses it.
 *
 * <p>It reads their keys from the {@link TimeIndex}, and looks them up. A {@link TimeScan} serves
 * the earliest times in two cases: they are from before the index began, or their emission has
 * failed to commit on this instance.
 */
final class RowsByTime {
  /** In {@link WorkerContext#emittedUntil}: the next attempt does without a disk. */
  private static final long FILE_FAILED = -1;

  final SegmentFeeder feeder;
  private final Partition partition;
  private final StoreSpec spec;
  private final WorkerContext worker;
  private final Path folder;

  /** How far an emission had asked before this open, or -1 once a read has started there. */
  private long attemptedUntil;

  /** Where the last read has started, or the first is to. */
  private long lastFrom;

  /** Null unless it is needed. */
  private TimeScan scan;

  /** The first read is expected to start at {@code from}. */
  RowsByTime(SegmentFeeder feeder, StoreSpec spec, WorkerContext worker, Path folder, long from) {
    this.feeder = feeder;
    this.spec = spec;
    this.worker = worker;
    this.folder = folder;
    partition = feeder.partition;
    attemptedUntil = worker.emittedUntil.getOrDefault(feeder.changelog, -1L);
    feeder.index.start();
    plan(from);
  }

  /** Makes sure that {@link #scan} has what the index cannot give a read from this time on. */
  private void plan(long from) {
    lastFrom = from;
    attemptedUntil = attemptedUntil > from ? attemptedUntil : -1;
    long indexedFrom = feeder.index.completeFrom();
    long until = Math.max(indexedFrom - 1, attemptedUntil);
    if (scan != null && (from > scan.until || until > scan.until || !scan.canRead(from))) {
      close();
    }
    if (scan == null && from <= until) {
      boolean hasFileFailed = worker.emittedUntil.getOrDefault(feeder.changelog, 0L) == FILE_FAILED;
      var disk =
          new TimeScan.Disk(
              hasFileFailed ? null : folder,
              () -> worker.emittedUntil.put(feeder.changelog, FILE_FAILED));
      TimeScan.Source source =
          from < indexedFrom
              ? () -> pages(partition, spec.layout().loggedKeys())
              : () -> inSteps(indexedKeys(from, until));
      var times = new TimeScan.Times(from, attemptedUntil, until);
      scan = new TimeScan(partition, spec, worker, times, source, disk);
    }
  }

  /** The rows of these times, inclusive. */
  RowIterator rows(long from, long to, boolean isEmission) {
    plan(from);
    if (isEmission && to >= 0) {
      worker.emittedUntil.merge(feeder.changelog, to, Math::max);
    }
    if (scan == null) {
      return partition.getAll(indexedKeys(from, to));
    }
    var scanned = scan.rows(from, Math.min(to, scan.until));
    if (to <= scan.until) {
      return scanned;
    }
    var rest = partition.getAll(indexedKeys(scan.until + 1, to));
    return RowIterator.concat(new ArrayDeque<>(List.of(scanned, rest))::poll)
        .onClose(scanned::close);
  }

  private Iterator<byte[]> indexedKeys(long from, long to) {
    return indexedKeys(partition, spec.layout(), from, to);
  }

  /** The keys that the index has for these times. Its pages are read as they are needed. */
  static Iterator<byte[]> indexedKeys(Partition partition, RowLayout layout, long from, long to) {
    var entries =
        RowIterator.concat(to < from ? () -> null : pages(partition, IndexRows.between(from, to)));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return entries.hasNext();
      }

      @Override
      public byte[] next() {
        return IndexRows.rowKey(layout, entries.next().key);
      }
    };
  }

  /** No lookup is under way between two steps, since a write could outdate its answer. */
  private Supplier<RowIterator> inSteps(Iterator<byte[]> keys) {
    return () -> {
      var next = new ArrayList<byte[]>();
      while (next.size() < KEYS_PER_STEP && keys.hasNext()) {
        next.add(keys.next());
      }
      return next.isEmpty() ? null : partition.getAll(next.iterator());
    };
  }

  private static Supplier<RowIterator> pages(Partition partition, Range range) {
    var pages = partition.pages(range);
    return () -> {
      var page = pages.next();
      return page == null ? null : RowIterator.of(page);
    };
  }

  /** Notes a write. No value makes it a delete. */
  void noteWrite(byte[] key, byte[] stamped) {
    if (scan != null) {
      scan.add(key, stamped);
    }
  }

  /** See {@link TimeScan#prepare}. */
  boolean prepare(long deadline) {
    feeder.index.backfill(lastFrom);
    return scan == null || scan.prepare(deadline);
  }

  /** Frees its memory and its file. */
  void close() {
    if (scan != null) {
      scan.retire();
      scan = null;
    }
  }
}
