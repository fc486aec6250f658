package dev.tidemark.flink.cache;

import dev.tidemark.client.Failure;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import dev.tidemark.client.Wanted;
import dev.tidemark.flink.rows.LargeValues;
import dev.tidemark.flink.rows.RowKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A partition's rows below the cache, with large values whole. Its calls may wait for a node. */
final class RemoteRows {
  /** How often a write that waits for memory checks whether its partition has failed. */
  private static final Duration FAILURE_CHECK_INTERVAL = Duration.ofMillis(100);

  /** Several of a node's pages, since what a cursor has read beyond the last row is wasted. */
  private static final long MAX_PAGE_BYTES = 4 << 20;

  final Partition partition;
  private final MemoryBudget memory;
  private final Set<Integer> statesWithPieces;
  private final Consumer<Throwable> failSubtask;
  long writtenBytes;

  RemoteRows(Partition partition, Set<Integer> statesWithPieces, Consumer<Throwable> failSubtask) {
    this.statesWithPieces = statesWithPieces;
    this.partition = partition;
    this.failSubtask = failSubtask;
    memory = partition.client().memory();
  }

  boolean mayHavePieces(byte[] key) {
    return !statesWithPieces.isEmpty() && statesWithPieces.contains(RowKeys.stateId(key));
  }

  /** Starts to fetch these rows, without their pieces. */
  void prefetch(Stream<byte[]> keys) {
    partition.prefetchAll(keys.map(Wanted::key).toList());
  }

  /**
   * A null value deletes. If {@code stored} is null, it finds out which pieces the row has had, so
   * that none is left behind.
   */
  void put(byte[] key, byte[] value, StoredPieces stored, long timestamp) {
    if (stored == null) {
      int count = mayHavePieces(key) ? LargeValues.piecesOf(getStored(key)) : 0;
      stored = count == 0 ? StoredPieces.NONE : new StoredPieces(count, new BitSet());
    }
    int count = LargeValues.piecesFor(key, value);
    if (count > 0 || stored.count() > 0) {
      statesWithPieces.add(RowKeys.stateId(key));
      var prefix = RowKeys.piecesPrefix(key);
      for (int index = 0; index < Math.max(count, stored.count()); index++) {
        if (index >= count || !stored.current().get(index)) {
          var piece = index < count ? LargeValues.piece(value, index) : null;
          putStored(RowKeys.withOffset(prefix, index), piece, timestamp);
        }
      }
    }
    putStored(key, count == 0 ? value : LargeValues.head(value), timestamp);
  }

  /** Waits while the TaskManager's tails are full. */
  private void putStored(byte[] key, byte[] value, long timestamp) {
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

  /** It has no value if the key is absent. */
  Row get(byte[] key) {
    return whole(Row.of(key, getStored(key)));
  }

  /** The same, but null if that needs a node. */
  Row readKnown(byte[] key) {
    var row = partition.readKnown(key);
    int count = row == null ? 0 : LargeValues.piecesOf(row.value);
    if (count == 0) {
      return row;
    }
    var pieces = partition.readKnown(Range.prefix(RowKeys.piecesPrefix(key)), count);
    return pieces == null || pieces.rows().size() < count
        ? null
        : join(row, pieces.rows().iterator());
  }

  /**
   * A row that the partition has given, with its pieces. It has no value if it has expired since.
   */
  Row whole(Row stored) {
    if (LargeValues.piecesOf(stored.value) == 0) {
      return stored;
    }
    try (var pieces = partition.range(Range.prefix(RowKeys.piecesPrefix(stored.key)), false)) {
      return join(stored, pieces);
    } catch (Failure e) {
      throw failedRead(stored.key, e);
    }
  }

  /** The same, once the pieces have been read. */
  Row join(Row head, Iterator<Row> pieces) {
    var value = LargeValues.join(head.value, pieces);
    if (value == null && partition.retentionMsOf(head.key) == 0) {
      throw LargeValues.missingPieces();
    }
    return head.withValue(value);
  }

  /** The same for the first rows of a page of {@code range}, up to a page's bytes. */
  ReadBatch.Page whole(ReadBatch.Page stored, Range range) {
    if (stored == null || !mayHavePieces(range.start())) {
      return stored;
    }
    var page = firstRows(stored.rows().iterator(), range, Integer.MAX_VALUE);
    return page.rest() == null ? new ReadBatch.Page(page.rows(), stored.rest()) : page;
  }

  private byte[] getStored(byte[] key) {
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
    try (var cursor = partition.range(range, false)) {
      return firstRows(cursor, range, limit);
    } catch (Failure e) {
      throw failedRead(range.start(), e);
    }
  }

  private ReadBatch.Page firstRows(Iterator<Row> stored, Range range, int limit) {
    var rows = new ArrayList<Row>();
    for (long bytes = 0; stored.hasNext(); ) {
      var row = whole(stored.next());
      if (row.value != null) {
        rows.add(row);
        bytes += row.sizeBytes();
      }
      if (rows.size() == limit || bytes >= MAX_PAGE_BYTES) {
        return new ReadBatch.Page(rows, new Range(Range.after(row.key), range.end()));
      }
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
