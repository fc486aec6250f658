package dev.tidemark.flink.cache;

import dev.tidemark.client.Failure;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Consumer;

/** A partition's rows below the cache. Its calls may wait for a node. */
final class RemoteRows {
  /** How often a write that waits for memory checks whether its partition has failed. */
  private static final Duration FAILURE_CHECK_INTERVAL = Duration.ofMillis(100);

  /** Several of a node's pages, since what a cursor has read beyond the last row is wasted. */
  private static final long MAX_PAGE_BYTES = 4 << 20;

  final Partition partition;
  private final MemoryBudget memory;
  private final Consumer<Throwable> failSubtask;
  long writtenBytes;

  RemoteRows(Partition partition, Consumer<Throwable> failSubtask) {
    this.partition = partition;
    this.failSubtask = failSubtask;
    memory = partition.client().memory();
  }

  /** Waits while the TaskManager's tails are full. A null value deletes. */
  void put(byte[] key, byte[] value, long timestamp) {
    while (memory.isFull()) {
      check();
      memory.awaitRoom(FAILURE_CHECK_INTERVAL);
    }
    try {
      partition.put(key, value, timestamp);
    } catch (Failure e) {
      // It reads the old row for an open cursor.
      throw failedRead(key, e);
    }
    writtenBytes += key.length + (value == null ? 0 : value.length);
  }

  long nextOffset() {
    return partition.nextOffset();
  }

  /** The key's value, or null. */
  byte[] get(byte[] key) {
    try {
      return partition.get(key);
    } catch (Failure e) {
      throw failedRead(key, e);
    }
  }

  /** A call may have written before its read failed. A key that is too long fails before that. */
  private Failure failedRead(byte[] key, Failure cause) {
    if (cause.kind() != Failure.Kind.INVALID || key.length <= RecordPacker.MAX_KEY_BYTES) {
      failSubtask.accept(cause);
    }
    return cause;
  }

  /**
   * The first rows of {@code range}, up to {@code limit} or a page's bytes. It leaves no cursor
   * open.
   */
  ReadBatch.Page page(Range range, int limit) {
    var rows = new ArrayList<Row>();
    long bytes = 0;
    try (var cursor = partition.range(range, false)) {
      while (cursor.hasNext()) {
        var row = cursor.next();
        rows.add(row);
        bytes += row.sizeBytes();
        if (rows.size() == limit || bytes >= MAX_PAGE_BYTES) {
          return new ReadBatch.Page(rows, new Range(Range.after(row.key), range.end()));
        }
      }
    } catch (Failure e) {
      throw failedRead(range.start(), e);
    }
    return new ReadBatch.Page(rows, null);
  }

  /** Throws if the ownership has ended. */
  void check() {
    var failure = partition.failure();
    if (failure != null) {
      throw failure;
    }
  }
}
