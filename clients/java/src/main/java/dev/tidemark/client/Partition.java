package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_PREFETCH_BYTES;
import static dev.tidemark.client.Constants.MAX_PREFETCH_KEYS;
import static dev.tidemark.client.Constants.SAMPLED_ROWS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.client.Tail.Segment;
import dev.tidemark.client.Wire.Description;
import dev.tidemark.client.Wire.Progress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The owner's handle to one partition. One thread writes, and any may read. Calls throw {@link
 * Failure}. Arrays that are passed in are kept, and must not be changed.
 *
 * <p>There is no abort: an owner whose transaction did not commit closes this, and opens again.
 */
public final class Partition implements RowReader, AutoCloseable {
  private static final Overlay.Sealed NO_ROWS = new Overlay.Sealed(0, 0, 0);

  /** The partition's progress in its changelog. */
  public record Offsets(long committed, long applied, long durable, long floor) {}

  final Client client;
  final Router router;
  final Wire.Partition id;
  final long epoch;
  final long incarnation;
  final Overlay overlay;
  final KnownRanges cache;
  final PartitionReader reader;
  final PageBounds pageBounds = new PageBounds();
  final List<ScanCursor> cursors = new CopyOnWriteArrayList<>();

  private final PartitionCounters counters;
  private final long storeId;
  private final boolean expectsNoMarker;
  private final Wire.Ceiling ceiling;
  private final Tail tail;
  private final SegmentSender sender;
  private volatile Failure failure;
  private volatile long time;
  private volatile long tailBytes;
  private long indexBytes;

  /** A moving average of what a prefetched key or prefix adds to the cache. */
  private volatile double prefetchedBytes = 1;

  private long packedBytes;

  /** The sizes last reported to the worker's memory budget: of all, and of the cache alone. */
  private long reportedBytes;

  private long reportedCacheBytes;

  Partition(Client client, Wire.Partition id, Description opened, PartitionCounters counters) {
    this.client = client;
    this.id = id;
    this.counters = counters;
    router = client.router(id);
    epoch = opened.getEpoch();
    incarnation = opened.getIncarnation();
    storeId = opened.getStoreId();
    expectsNoMarker = opened.getExpectsNoMarker();
    ceiling = opened.getCeiling();
    time = opened.getStreamTimeMs();
    overlay = new Overlay(opened.getSettings(), time);
    cache = new KnownRanges(opened.getSettings(), counters);
    if (opened.getDurable() == 0) {
      // An empty store is wholly known, until something is evicted.
      cache.learn(new Slice(Range.ALL, false, List.of()), null, false);
    }
    tail = new Tail(opened.getDurable());
    reader = new PartitionReader(this, tail);
    sender = new SegmentSender(this, tail);
  }

  void start() {
    client.memory.add(this);
    var thread = new Thread(sender, "tidemark-sender-" + this);
    thread.setDaemon(true);
    thread.start();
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
   * Starts to fetch what is not cached of these keys, and of all that follows each within its
   * prefix. It never waits and never fails.
   */
  public void prefetch(List<byte[]> keys) {
    reader.prefetch(keys, false);
    settle();
  }

  /** The same for the prefixes that {@link #range(Range, boolean, byte[])} will be given. */
  public void prefetchShared(List<byte[]> prefixes) {
    reader.prefetch(prefixes, true);
    settle();
  }

  /** How many keys or prefixes can wait in the cache for their reads, at their recent size. */
  public long prefetchRoom() {
    return (long) (client.memory.prefetchBytes() / prefetchedBytes);
  }

  /** How many fit one answer, at their recent size. */
  int keysPerRequest() {
    return (int) Math.max(1, Math.min(MAX_PREFETCH_KEYS, MAX_PREFETCH_BYTES / prefetchedBytes));
  }

  /** Needs the lock. */
  void notePrefetched(int keys, long bytes) {
    double weight = (double) keys / (keys + MAX_PREFETCH_KEYS);
    prefetchedBytes += weight * (Math.max(1, bytes / keys) - prefetchedBytes);
  }

  /** The rows of those {@code keys} that have one, in their order. They are not cached. */
  public RowIterator getAll(List<byte[]> keys) {
    return MultiGet.rows(this, keys);
  }

  /** Reads {@code range} a page at a time, past the cache. Each page is as of when it is taken. */
  public PageCursor pages(Range range) {
    return new PageCursor(this, range);
  }

  /** Counts memory that the caller keeps for this partition. It leaves the tails less room. */
  public void setIndexBytes(long bytes) {
    synchronized (this) {
      bytes = failure == null ? bytes : 0;
      client.memory.addIndexBytes(bytes - indexBytes);
      indexBytes = bytes;
    }
    settle();
  }

  /** The row of {@code key}, with no value if it is absent. Null if that needs a node. */
  public synchronized Row peek(byte[] key) {
    var row = cache.peek(() -> reader.knownRow(key.clone()));
    return row == null || row.isLive(overlay.expired()) ? row : Row.ABSENT;
  }

  /** The last rows of {@code range}, backwards, as far as they are in memory. */
  public synchronized List<Row> peek(Range range, int limit) {
    var slice = cache.peek(() -> cache.read(range, true, limit, dead()));
    return slice == null ? List.of() : slice.rows();
  }

  @Override
  public long estimateRows() {
    long count = 0;
    long sizeBytes = 0;
    try (var rows = range(Range.ALL, false)) {
      for (; rows.hasNext(); count++) {
        if (count == SAMPLED_ROWS) {
          return Math.max(count, (client.describe(id).getStoredBytes() * count) / sizeBytes);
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
    if (!cursors.isEmpty()) {
      cursors.forEach(cursor -> cursor.preserve(key));
    }
    synchronized (this) {
      cache.write(overlay.put(key, value, timestamp), dead());
      if (overlay.time != time) {
        time = overlay.time;
      }
    }
  }

  /** What open cursors keep of old rows, so as not to show the writes that were made since. */
  public long preservedBytes() {
    return cursors.isEmpty() ? 0 : cursors.stream().mapToLong(ScanCursor::preservedBytes).sum();
  }

  /** Rows written up to this stream time have expired for every open cursor too. Needs the lock. */
  long dead() {
    long dead = overlay.expired();
    if (!cursors.isEmpty()) {
      for (var cursor : cursors) {
        dead = Math.min(dead, cursor.expired);
      }
    }
    return dead;
  }

  /**
   * The log has confirmed the open transaction, and {@code records} are all its committed records
   * from the last end up to {@code end}. They are taken out of {@code records}.
   *
   * @param markerFollows the last of them is known to be of a transaction
   */
  public void commit(long end, boolean markerFollows, RecordPacker records) {
    var batches = records.take();
    synchronized (this) {
      add(
          end,
          markerFollows,
          batches.stream().map(UnsafeByteOperations::unsafeWrap).toList(),
          overlay.seal(batches));
    }
    settle();
  }

  /** The log has no committed records from the last end up to {@code end}. */
  public synchronized void skip(long end) {
    add(end, false, List.of(), NO_ROWS);
  }

  private void add(long end, boolean markerFollows, List<ByteString> batches, Overlay.Sealed rows) {
    check();
    var segment = new Segment(end, markerFollows, batches, rows);
    tail.add(segment);
    account(segment, 1);
    sender.wake();
  }

  private void account(Segment segment, int sign) {
    long bytes = sign * (segment.packedBytes() + segment.rows().pinnedBytes());
    packedBytes += sign * segment.packedBytes();
    tailBytes += bytes;
    client.memory.addTailBytes(bytes);
  }

  /**
   * Delays sending segments that end above {@code offset}, until their gaps are verified in the
   * log.
   */
  public synchronized void limitSending(long offset) {
    tail.limitSending(offset);
    sender.wake();
  }

  /** The segments above {@code offset}, which were held back, are to apply all at once. */
  public synchronized void joinSegments(long offset) {
    check();
    long freedBytes = tail.join(offset);
    packedBytes -= freedBytes;
    tailBytes -= freedBytes;
    client.memory.addTailBytes(-freedBytes);
  }

  /**
   * Asks the primary to flush all that is committed. Returns whether the floor got there in time.
   */
  public synchronized boolean flush(Duration limit) {
    tail.flush();
    sender.wake();
    return await(() -> tailBytes == 0, limit);
  }

  /** Waits until the primary has applied all that may be sent. Returns false on timeout. */
  public synchronized boolean drain(Duration limit) {
    return await(() -> !tail.hasUnsent(), limit);
  }

  private boolean await(BooleanSupplier ready, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    try {
      while (failure == null && !ready.getAsBoolean() && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return failure == null && ready.getAsBoolean();
  }

  void progress(Progress progress) {
    List<Segment> left;
    synchronized (this) {
      check();
      left = tail.progress(progress);
      if (!left.isEmpty()) {
        overlay.release(left.stream().map(Segment::rows).toList());
        left.forEach(segment -> account(segment, -1));
      }
      notifyAll();
    }
    if (!left.isEmpty()) {
      settle();
    }
  }

  /** Reports this partition's size to the memory budget, which may evict. Needs no lock. */
  void settle() {
    report();
    client.memory.balance();
  }

  synchronized void report() {
    long cacheBytes = failure == null ? cache.sizeBytes() : 0;
    long sizeBytes =
        failure == null ? cacheBytes + overlay.sizeBytes() + packedBytes + indexBytes : 0;
    client.memory.addBytes(sizeBytes - reportedBytes, cacheBytes - reportedCacheBytes);
    reportedBytes = sizeBytes;
    reportedCacheBytes = cacheBytes;
  }

  /** See {@link EvictionClock#advance}. */
  synchronized void evict(int share) {
    cache.evict(share);
    report();
  }

  /** See {@link Tail#askForFlush}. */
  synchronized void askForFlush(long nextBytes) {
    if (tail.askForFlush(nextBytes)) {
      sender.wake();
    }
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
  public synchronized long latestTimestamp() {
    boolean mayBeLive = ceiling.getEnd() > 0 && overlay.expired() < ceiling.getMaxTimestampMs();
    return mayBeLive ? Long.MAX_VALUE : time;
  }

  /** As in its settings: unsigned, and 0 for none. */
  public long retentionMs() {
    return overlay.retentionMs;
  }

  public Client client() {
    return client;
  }

  public long epoch() {
    return epoch;
  }

  public long incarnation() {
    return incarnation;
  }

  /** Tells this incarnation from one of the same number in another bucket. */
  public long storeId() {
    return storeId;
  }

  /** Whether its last writer knew of no transaction marker at the offset where it was opened. */
  public boolean expectsNoMarker() {
    return expectsNoMarker;
  }

  public synchronized Offsets offsets() {
    return new Offsets(tail.committed, tail.applied, tail.durable, tail.floor);
  }

  /** The memory that stays in use until the floor rises. */
  public long tailBytes() {
    return tailBytes;
  }

  public synchronized long cacheBytes() {
    return cache.sizeBytes() + overlay.sizeBytes();
  }

  public PartitionCounters counters() {
    return counters;
  }

  /** What ended this ownership, or null. */
  public Failure failure() {
    return failure;
  }

  void check() {
    if (failure != null) {
      throw new Failure(failure.kind(), failure.getMessage());
    }
  }

  /** Ends the ownership. Returns the first failure, which may be an earlier one. */
  public synchronized Failure fail(Failure cause) {
    if (failure == null) {
      failure = cause;
      client.memory.addTailBytes(-tailBytes);
      tailBytes = 0;
      client.memory.addIndexBytes(-indexBytes);
      indexBytes = 0;
      client.memory.remove(this);
      report();
      sender.wake();
      notifyAll();
    }
    return failure;
  }

  /** Stops sending. The next owner replays what the primary lacks. */
  @Override
  public void close() {
    fail(new Failure(Failure.Kind.REOPEN, this + " is closed"));
  }

  @Override
  public String toString() {
    return Client.show(id);
  }
}
