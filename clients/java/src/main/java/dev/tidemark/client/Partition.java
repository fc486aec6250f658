package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_PAGE_BYTES;
import static dev.tidemark.client.Constants.MAX_READ_AHEAD_BYTES;
import static dev.tidemark.client.read.Constants.SAMPLED_ROWS;

import dev.tidemark.client.Wire.Description;
import dev.tidemark.client.read.FilterKeeper;
import dev.tidemark.client.read.HeapAllowance;
import dev.tidemark.client.read.MultiGet;
import dev.tidemark.client.read.PartitionReader;
import dev.tidemark.client.read.Queries;
import dev.tidemark.client.read.RoundTrips;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.send.SegmentSender;
import dev.tidemark.client.state.PartitionState;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The owner's handle to one partition. One thread writes, and any may read. Calls throw {@link
 * Failure}. Arrays that are passed in are kept, and must not be changed.
 *
 * <p>There is no abort: an owner whose transaction did not commit closes this, and opens again.
 */
public final class Partition implements RowReader, AutoCloseable {
  /**
   * The partition's progress in its changelog, as last heard. To trim, ask {@link Client#describe}.
   */
  public record Offsets(long committed, long applied, long durable, long floor) {
    public long unflushed() {
      return committed - durable;
    }
  }

  final PartitionState state;
  final Router router;
  final PartitionReader reader;

  private final Client client;
  private final long storeId;
  private final Marker marker;
  private final Wire.Ceiling ceiling;
  private volatile long time;

  private final boolean hasLog;
  private long nextOffset;

  Partition(Client client, Wire.Partition id, Description opened, PartitionCounters counters) {
    this.client = client;
    storeId = opened.getStoreId();
    marker =
        opened.getExpectsNoMarker()
            ? Marker.NOT_DUE
            : opened.getExpectsMarker() ? Marker.DUE : Marker.UNKNOWN;
    ceiling = opened.getCeiling();
    time = opened.getStreamTimeMs();
    hasLog = !opened.getSettings().getWithoutLog();
    nextOffset = opened.getDurable();
    state =
        new PartitionState(
            id, opened, client.memory, client.pages, client.spiller, client.clock, counters);
    router = client.router(id);
    var trips =
        new RoundTrips(state, router, client.config, client.retries, () -> client.maxDeadRows);
    reader =
        new PartitionReader(
            state, trips, filter -> new FilterKeeper(state, filter, router, client.sender));
  }

  void start() {
    new SegmentSender(state, router, client.sender, client.config).start();
  }

  @Override
  public byte[] get(byte[] key) {
    return reader.get(key);
  }

  @Override
  public RowIterator range(Range range, boolean reverse) {
    return reader.range(range, reverse);
  }

  @Override
  public RowIterator range(Range range, boolean reverse, byte[] shared) {
    return reader.range(range, reverse, new Prefix(shared, shared.length));
  }

  /**
   * Starts to fetch what is not cached of these keys, and of the rows that follow each within its
   * prefix: as many as recent reads of prefixes have taken. It never waits and never fails.
   */
  public void prefetch(List<byte[]> keys) {
    prefetchAll(keys.stream().map(reader::wantedFrom).toList());
  }

  /** The same for the prefixes that {@link #range(Range, boolean, byte[])} will be given. */
  public void prefetchShared(List<byte[]> prefixes) {
    prefetchAll(prefixes.stream().map(Wanted::prefix).toList());
  }

  /**
   * The same for single rows and prefixes. Neighbours in the list may share a node's disk read. In
   * a family it returns what {@link #peek(byte[])} would for each single row, and {@link
   * Row#ABSENT} for each prefix that is known to have none. Others are null.
   */
  public Row[] prefetchAll(List<Wanted> wanted) {
    var known = new Row[wanted.size()];
    try {
      reader.prefetch(wanted, known);
    } catch (Failure lost) {
      // The temporary file has failed, and so has the ownership. The next read says so.
    }
    state.settle();
    return known;
  }

  /** How many keys or prefixes can wait in the cache for their reads, at their recent size. */
  public long prefetchRoom() {
    return reader.prefetchRoom();
  }

  /** Whether prefetches take a prefix's last rows. If not, they take the first from each key on. */
  public boolean prefetchesInReverse() {
    return reader.depth.plan().reverse();
  }

  /** The rows of those {@code keys} that have one, in their order. They are not cached. */
  public RowIterator getAll(Iterator<byte[]> keys) {
    return MultiGet.rows(reader, keys);
  }

  /** Reads {@code range} a page at a time, past the cache. Each page is as of when it is taken. */
  public PageCursor pages(Range range) {
    return new PageCursor(reader, range);
  }

  /** Counts memory that the caller keeps for this partition. It leaves the tails less room. */
  public void setIndexBytes(long bytes) {
    state.setIndexBytes(bytes);
  }

  /** The row of {@code key}, with no value if it is absent. Null if that needs a node. */
  public Row readKnown(byte[] key) {
    var queries = new Queries(reader, false, new HeapAllowance(MAX_PAGE_BYTES));
    var get = queries.get(key);
    get.require();
    return queries.readKnown() ? get.row() : null;
  }

  /**
   * The first rows of {@code range}, up to {@code limit} or a page's bytes. Null if that needs a
   * node.
   */
  public ReadBatch.Page readKnown(Range range, int limit) {
    var queries = new Queries(reader, false, new HeapAllowance(MAX_PAGE_BYTES));
    var scan = queries.scan(range, false, limit);
    scan.require();
    return queries.readKnown() ? new ReadBatch.Page(scan.rows(), scan.unread()) : null;
  }

  /** As {@link #readKnown(byte[])}, but it only foretells a read, and counts as no hit. */
  public Row peek(byte[] key) {
    synchronized (state) {
      try {
        var row = state.cache.peek(() -> reader.knownRow(key));
        return row == null || state.rules.isLive(row, state.overlay.time) ? row : Row.ABSENT;
      } catch (Failure lost) {
        // As in a prefetch.
        return null;
      }
    }
  }

  /**
   * The rows of {@code range} in the order in which they are prefetched, as far as they are in
   * memory.
   */
  public List<Row> peek(Range range, int limit) {
    synchronized (state) {
      var slice =
          state.cache.peek(
              () -> state.cache.read(range, prefetchesInReverse(), limit, reader.dead(range)));
      return slice == null ? List.of() : slice.rows();
    }
  }

  @Override
  public long estimateRows() {
    long count = 0;
    long sizeBytes = 0;
    try (var rows = range(Range.ALL, false)) {
      for (; rows.hasNext(); count++) {
        if (count == SAMPLED_ROWS) {
          return Math.max(
              count, (client.describeFromMemory(state.id).getStoredBytes() * count) / sizeBytes);
        }
        var row = rows.next();
        sizeBytes += row.key.length + row.value.length;
      }
    }
    return count;
  }

  /** Lets reads see a write of the open transaction. No value makes it a delete. */
  public void put(byte[] key, byte[] value, long timestamp) {
    RecordPacker.check(key, value);
    reader.preserve(key);
    boolean isCommitDue;
    synchronized (state) {
      if (state.failure() != null) {
        // Its memory has been given back. The next read or commit throws.
        return;
      }
      try {
        state.put(key, value, timestamp, reader.dead(key));
      } catch (Failure lost) {
        // The temporary file has failed just now, with the same result.
        return;
      }
      if (state.overlay.time != time) {
        time = state.overlay.time;
      }
      isCommitDue = !hasLog && state.overlay.openBytes() >= state.memory.segmentBytes();
    }
    nextOffset++;
    if (isCommitDue) {
      commit();
    }
  }

  /**
   * Without a log: the next write's offset. It is above that of any row which the partition has.
   */
  public long nextOffset() {
    checkHasNoLog();
    return nextOffset;
  }

  /** Without a log: lets the writes so far go to the primary, as {@link #put} does now and then. */
  public void commit() {
    checkHasNoLog();
    state.check();
    if (nextOffset > offsets().committed()) {
      state.commit(nextOffset, false, null);
    }
  }

  /**
   * Without a log: commits, and takes a snapshot with an id from {@link Snapshots#newId}. The
   * future completes once that is durable, however long it takes, or fails when the ownership ends.
   * Its callbacks must not block. Later writes may follow at once.
   */
  public CompletableFuture<Void> snapshot(long id) {
    commit();
    return state.snapshot(id, null);
  }

  /** The number of an operator's request for a snapshot, or 0. Answer each number once. */
  public long wantedSnapshot() {
    return state.wantedSnapshot();
  }

  /** Answers that request with all that is committed. Otherwise as {@link #snapshot(long)}. */
  public CompletableFuture<Void> answerWithSnapshot(long id, Wire.Cut cut) {
    return state.snapshot(id, cut);
  }

  private void checkHasNoLog() {
    if (hasLog) {
      throw new IllegalStateException(this + " has a log, which counts its offsets");
    }
  }

  /** What open cursors keep of old rows, so as not to show the writes that were made since. */
  public long preservedBytes() {
    return reader.preservedBytes();
  }

  /**
   * The memory that no spill frees: the hash table of the writes above the floor, and their order.
   */
  public long unspillableBytes() {
    synchronized (state) {
      return state.overlay.unspillableBytes();
    }
  }

  /**
   * Before each write of a transaction that has outgrown the memory. From then until the floor
   * passes it, its writes are in the temporary file. Returns false if that fails, and they take
   * memory as before.
   *
   * @param records those for {@link #commit(long, boolean, RecordPacker)}, which go there too
   */
  public boolean spill(RecordPacker records) {
    boolean mustEvict;
    synchronized (state) {
      state.check();
      if (!state.overlay.spill()) {
        return false;
      }
      state.overlay.hold(records.takeFull());
      // Writes add to the ranges that the cache knows. But it must keep the page of their scan.
      long slackBytes = Math.max(state.memory.prefetchBytes(), 2 * MAX_READ_AHEAD_BYTES);
      mustEvict = state.unsettledCacheBytes() >= slackBytes;
    }
    if (mustEvict) {
      state.settle();
    }
    return true;
  }

  /**
   * The log has confirmed the open transaction, and {@code records} are all its committed records
   * from the last end up to {@code end}. They are taken out of {@code records}.
   *
   * @param markerFollows the last of them is known to be of a transaction
   */
  public void commit(long end, boolean markerFollows, RecordPacker records) {
    state.commit(end, markerFollows, records.take());
  }

  /** The log has no committed records from the last end up to {@code end}. */
  public void skip(long end) {
    state.skip(end);
  }

  /**
   * Delays sending segments that end above {@code offset}, until their gaps are verified in the
   * log.
   */
  public void limitSending(long offset) {
    state.limitSending(offset);
  }

  /** The segments above {@code offset}, which were held back, are to apply all at once. */
  public void joinSegments(long offset) {
    state.joinSegments(offset);
  }

  /**
   * Asks the primary to flush all that is committed. Returns whether the floor got there in time.
   */
  public boolean flush(Duration limit) {
    return state.flush(limit);
  }

  /** Waits until the primary has applied all that may be sent. Returns false on timeout. */
  public boolean drain(Duration limit) {
    return state.drain(limit);
  }

  /** See {@link MemoryBudget#awaitMemoryToReplay}. */
  public boolean awaitMemoryToReplay(Duration limit) {
    return state.memory.awaitMemoryToReplay(state, limit);
  }

  @Override
  public long streamTime() {
    return time;
  }

  /** The timestamp with which the log's record at {@code offset} is to be replayed. */
  public long applyCeiling(long offset, long timestamp) {
    return offset < ceiling.getEnd() && timestamp > ceiling.getMaxTimestampMs() ? 0 : timestamp;
  }

  @Override
  public long latestTimestamp() {
    synchronized (state) {
      boolean mayBeLive =
          ceiling.getEnd() > 0 && state.overlay.expired() < ceiling.getMaxTimestampMs();
      return mayBeLive ? Long.MAX_VALUE : time;
    }
  }

  /** As in its settings: unsigned, and 0 for none. */
  public long retentionMs() {
    return state.rules.retentionMs;
  }

  /** That of the row of {@code key}, which in a family is its member's. */
  public long retentionMsOf(byte[] key) {
    return state.rules.retentionMsOf(key);
  }

  /**
   * In an open family: lets the rows with this tag expire, from now until the next open. Nodes hear
   * of it with the next segment. It throws if the member has been given another retention.
   */
  public void setRetention(int tag, long retentionMs) {
    checkHasNoLog();
    state.rules.addMember(tag, retentionMs);
  }

  public Wire.Partition id() {
    return state.id;
  }

  public Client client() {
    return client;
  }

  public long epoch() {
    return state.epoch;
  }

  public long incarnation() {
    return state.incarnation;
  }

  /** Tells this incarnation from one of the same number in another bucket. */
  public long storeId() {
    return storeId;
  }

  /** Whether a transaction marker is due at an offset, as the segment that ended there has said. */
  public enum Marker {
    DUE,
    NOT_DUE,
    /** An earlier version has sent that segment, or has written the manifest since. */
    UNKNOWN
  }

  /** At the offset where it was opened. */
  public Marker marker() {
    return marker;
  }

  public Offsets offsets() {
    synchronized (state) {
      var tail = state.tail;
      return new Offsets(tail.committed, tail.applied, tail.durable, tail.floor);
    }
  }

  /** What it keeps until the floor rises, in memory or in the temporary file. */
  public long tailBytes() {
    return state.tailBytes();
  }

  public long cacheBytes() {
    synchronized (state) {
      return state.cache.sizeBytes() + state.overlay.sizeBytes();
    }
  }

  public PartitionCounters counters() {
    return state.counters;
  }

  /** What ended this ownership, or null. */
  public Failure failure() {
    return state.failure();
  }

  /** Ends the ownership. Returns the first failure, which may be an earlier one. */
  public Failure fail(Failure cause) {
    return state.fail(cause);
  }

  /** Stops sending. The next owner replays what the primary lacks. */
  @Override
  public void close() {
    state.close();
  }

  @Override
  public String toString() {
    return state.toString();
  }
}
