package dev.tidemark.client.tail;

import static dev.tidemark.client.Constants.MAX_PAGE_BYTES;
import static dev.tidemark.client.tail.Constants.MAX_SORTED_WRITES;
import static dev.tidemark.client.tail.Constants.MAX_WALKED_WRITES;

import dev.tidemark.client.KeyRules;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.SpillFile;
import dev.tidemark.client.pages.SpillableBytes;
import dev.tidemark.client.pages.SpillableBytes.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The owner's writes above the floor, deletes included. A node may lack them, so the newest of each
 * key is laid over each of its answers. Its only I/O is with the temporary file.
 *
 * <p>The tail sends the same bytes. Its size limits how much can be written while a flush is under
 * way, so they are not kept twice.
 */
public final class Overlay {
  /**
   * One or more transactions, whose writes end before number {@code end}, and their bytes at {@code
   * endAddress}.
   *
   * @param batches their records, as the log has them
   * @param pinnedBytes what they take beside those
   */
  public record Sealed(long end, long endAddress, List<Batch> batches, long pinnedBytes) {
    public static final Sealed NONE = new Sealed(0, 0, List.of(), 0);

    static Sealed join(List<Sealed> parts) {
      return new Sealed(
          parts.stream().mapToLong(Sealed::end).max().orElse(0),
          parts.stream().mapToLong(Sealed::endAddress).max().orElse(0),
          parts.stream().flatMap(part -> part.batches.stream()).toList(),
          parts.stream().mapToLong(Sealed::pinnedBytes).sum());
    }

    long batchBytes() {
      return batches.stream().mapToLong(Batch::size).sum();
    }
  }

  private final KeyRules rules;

  /** Hashed by prefix. */
  private final WriteLog log;

  /** Of all writes. It grows only when a range crosses prefixes. */
  private final WriteOrder ordered;

  /** Of each prefix that was read while it had too many writes to walk through, by its hash. */
  private final Map<Integer, WriteOrder> busyPrefixes = new HashMap<>();

  private long busyPrefixBytes;

  /** What the tail counts as its own. */
  private long sharedBytes;

  public long time;

  /** Where the records end that a primary has applied. A new primary may lack some of them. */
  private long appliedEnd;

  /** {@code onLoss} gives what any call throws if the {@code file} has lost its writes. */
  public Overlay(
      KeyRules rules,
      long time,
      PagePool pool,
      SpillFile file,
      Function<IOException, RuntimeException> onLoss) {
    log = new WriteLog(pool, () -> new SpillableBytes(pool, file, onLoss));
    ordered = new WriteOrder(log);
    this.rules = rules;
    this.time = time;
  }

  public long sizeBytes() {
    return log.sizeBytes() + orderBytes() - sharedBytes;
  }

  private long orderBytes() {
    return ordered.sizeBytes() + busyPrefixBytes;
  }

  /** The part of that which never goes to the file. */
  public long unspillableBytes() {
    return orderBytes() + log.bucketBytes();
  }

  /** The part of it, and of the tail, which is in the file. */
  public long spilledBytes() {
    return log.spilledBytes();
  }

  /** The part of that which is records that have been applied. */
  public long spilledAppliedBytes() {
    return Math.min(log.committed.spilledBytes(), Math.max(0, appliedEnd - log.committed.first()));
  }

  /** A primary has applied these transactions, and all before them. */
  public void noteApplied(Sealed applied) {
    appliedEnd = Math.max(appliedEnd, applied.endAddress);
  }

  /** The oldest of their records in memory, or null. */
  public Piece nextAppliedPiece() {
    return log.committed.nextPiece(appliedEnd);
  }

  /** That piece has been written to the file. */
  public void adopt(Piece piece) {
    log.committed.adopt(piece);
  }

  /** Moves the open transaction to the file. Returns false if that has no room. */
  public boolean spill() {
    return log.spill();
  }

  /** Takes the first of the records that {@link #seal} would be given. */
  public void hold(List<byte[]> logged) {
    logged.forEach(log::hold);
  }

  /** Rows written up to this stream time are gone, whatever their keys. */
  public long expired() {
    return rules.expired(time);
  }

  /** Null if {@code key} has not been written above the floor. */
  public Row get(byte[] key) {
    long write = newestWrite(key);
    return write == WriteLog.NONE ? null : log.row(write, key);
  }

  private long newestWrite(byte[] key) {
    int hash = rules.prefix(key).hashCode();
    var order = busyPrefixes.isEmpty() ? null : busyPrefixes.get(hash);
    long unsorted = order == null ? 0 : order.end;
    int walked = 0;
    for (long write = log.newest(hash); write >= unsorted; write = log.older(write)) {
      if (log.compare(write, key) == 0) {
        return write;
      } else if (++walked == MAX_WALKED_WRITES) {
        return orderOf(hash).find(key);
      }
    }
    return order == null ? WriteLog.NONE : order.find(key);
  }

  /** The number of its oldest write. */
  public long firstWrite() {
    return log.first;
  }

  /** The number of the next. */
  public long endWrite() {
    return log.end;
  }

  public byte[] keyOf(long write) {
    return log.key(write);
  }

  /** Adds a write to the open transaction, and returns its row. */
  public Row put(byte[] key, byte[] value, long timestamp) {
    time = Math.max(time, timestamp);
    var row = new Row(key, value, time);
    log.add(row, rules.prefix(key).hashCode(), timestamp);
    return row;
  }

  /** Of the open transaction's records. */
  public long openBytes() {
    return log.stagedBytes();
  }

  /** Ends the open transaction. {@code logged} are its records, or null if there is no log. */
  public Sealed seal(List<byte[]> logged) {
    long indexBytes = (log.end - log.open) * WriteLog.INDEX_BYTES;
    long start = log.committedEnd();
    var batches = log.commit(logged == null ? List.of(log.readStaged()) : logged);
    long batchBytes = batches.stream().mapToLong(Batch::size).sum();
    long copiedBytes = log.committedEnd() - start - batchBytes;
    sharedBytes += batchBytes;
    return new Sealed(log.end, log.committedEnd(), batches, indexBytes + copiedBytes);
  }

  /** The floor has passed these transactions, which are the oldest. */
  public void release(List<Sealed> passed) {
    var all = Sealed.join(passed);
    sharedBytes -= all.batchBytes();
    log.forget(all.end, all.endAddress);
    trimOrders();
  }

  /** Gives all its memory back. */
  public void clear() {
    sharedBytes = 0;
    log.clear();
    trimOrders();
  }

  private void trimOrders() {
    ordered.trim();
    busyPrefixes.values().forEach(WriteOrder::trim);
    busyPrefixes.values().removeIf(WriteOrder::isEmpty);
    busyPrefixBytes = busyPrefixes.values().stream().mapToLong(WriteOrder::sizeBytes).sum();
  }

  /** The present row of a key that a node has looked up. The owner may have written it since. */
  public Row layOver(Row stored) {
    var row = get(stored.key);
    return row != null ? row : stored;
  }

  /**
   * Applies the owner's writes to what a node returned at or above the floor. The result has no
   * deletes. It ends sooner than {@code stored} if the writes alone have {@code limit} rows, or
   * fill a page.
   */
  public Slice layOver(Slice stored, int limit) {
    var own = scan(stored.range(), stored.reverse(), limit);
    if (own.rows().isEmpty()) {
      return stored;
    }
    int sign = stored.reverse() ? -1 : 1;
    var writes = own.rows();
    var rows = new ArrayList<Row>(writes.size() + stored.rows().size());
    int next = 0;
    for (var row : stored.rows()) {
      while (next < writes.size() && sign * Range.compare(writes.get(next).key, row.key) < 0) {
        rows.add(writes.get(next++));
      }
      boolean isReplaced =
          next < writes.size() && Range.compare(writes.get(next).key, row.key) == 0;
      if (!isReplaced && own.range().contains(row.key)) {
        rows.add(row);
      }
    }
    rows.addAll(writes.subList(next, writes.size()));
    rows.removeIf(row -> row.value == null);
    return new Slice(own.range(), stored.reverse(), rows);
  }

  /** The writes in {@code range}, up to {@code limit} puts or a page's bytes. */
  private Slice scan(Range range, boolean reverse, int limit) {
    var writes = new Slice(range, reverse, new ArrayList<>());
    var order = orderOf(range);
    int from = order == null ? 0 : order.position(range.start());
    int to = order == null ? 0 : order.position(range.end());
    long bytes = 0;
    for (int puts = 0; from < to; ) {
      long write = order.at(reverse ? --to : from++);
      var row = log.row(write, log.key(write));
      writes.rows().add(row);
      bytes += row.value == null ? 0 : row.sizeBytes();
      if (row.value != null && (++puts == limit || bytes >= MAX_PAGE_BYTES)) {
        return writes.first(writes.rows().size());
      }
    }
    return writes;
  }

  /**
   * It has all the writes in {@code range}, and may have others. It may be null if there are none.
   */
  private WriteOrder orderOf(Range range) {
    var prefix = rules.declaredPrefix(range);
    if (prefix != null) {
      return orderOf(prefix.hashCode());
    }
    for (long from = Math.max(ordered.end, log.first); from < log.end; from += MAX_SORTED_WRITES) {
      ordered.add(LongStream.range(from, Math.min(from + MAX_SORTED_WRITES, log.end)));
    }
    return ordered;
  }

  /** All the writes with this hash. Null if there are none. */
  private WriteOrder orderOf(int hash) {
    long newest = log.newest(hash);
    if (newest == WriteLog.NONE) {
      return null;
    }
    var kept = busyPrefixes.get(hash);
    var order = kept == null ? new WriteOrder(log) : kept;
    long unsorted = order.end;
    if (newest >= unsorted) {
      long bytesBefore = order.sizeBytes();
      int added = order.add(LongStream.iterate(newest, write -> write >= unsorted, log::older));
      if (kept != null || added >= MAX_WALKED_WRITES) {
        busyPrefixes.put(hash, order);
        busyPrefixBytes += order.sizeBytes() - bytesBefore;
      }
    }
    return order;
  }
}
