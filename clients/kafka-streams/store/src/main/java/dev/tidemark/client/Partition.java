package dev.tidemark.client;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Tail.Held;
import dev.tidemark.client.Wire.Description;
import dev.tidemark.client.Wire.Progress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * One partition, as its owner has it. One thread writes, and any may read. Calls throw {@link
 * Failure}. Arrays that are passed in are kept, and must not be changed.
 *
 * <p>There is no abort: an owner whose transaction did not commit closes this, and opens again.
 */
public final class Partition implements AutoCloseable {
  private static final Overlay.Sealed NO_ROWS = new Overlay.Sealed(0, List.of(), 0);

  private static final int SAMPLED_ROWS = 4096;

  /** The pages of a partition's scans take at most this share of the worker's memory. */
  private static final int PAGES_SHARE = 8;

  /** How far the partition has come. */
  public record Offsets(long committed, long applied, long durable, long floor) {}

  final Client client;
  final Router router;
  final Wire.Partition id;
  final long epoch;
  final long incarnation;
  final Overlay overlay;
  final Reader reader;
  final List<Cursor> cursors = new CopyOnWriteArrayList<>();

  private final Counters counters;
  private final Wire.Ceiling ceiling;
  private final Tail tail;
  private final Sender sender;
  private volatile Failure failure;
  private volatile long time;
  private volatile long tailBytes;
  private long packedBytes;

  /** What the worker's memory has been told. */
  private long reportedBytes;

  Partition(Client client, Wire.Partition id, Description opened, Counters counters) {
    this.client = client;
    this.id = id;
    this.counters = counters;
    router = client.router(id);
    epoch = opened.getEpoch();
    incarnation = opened.getIncarnation();
    ceiling = opened.getCeiling();
    time = opened.getStreamTimeMs();
    overlay =
        new Overlay(
            opened.getSettings(), time, new Pages(client.config.memoryBytes() / PAGES_SHARE));
    tail = new Tail(opened.getDurable());
    reader = new Reader(this, overlay, tail);
    sender = new Sender(this, tail);
  }

  void start() {
    client.memory.add(this);
    var thread = new Thread(sender, "tidemark-sender-" + this);
    thread.setDaemon(true);
    thread.start();
  }

  /** The value of {@code key}, or null. It shows the open transaction. */
  public byte[] get(byte[] key) {
    return reader.get(key);
  }

  /** The rows of {@code range}. One that stays within a prefix is cached. */
  public Rows range(Range range, boolean reverse) {
    return reader.range(range, reverse);
  }

  /**
   * The same, but a range within {@code shared} is cached with all rows of that prefix, if they are
   * few.
   */
  public Rows range(Range range, boolean reverse, byte[] shared) {
    return reader.range(range, reverse, shared);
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

  /** Exact for a small partition. For a large one, from its stored size and its first rows. */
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
    Records.check(key, value);
    if (!cursors.isEmpty()) {
      cursors.forEach(cursor -> cursor.preserve(key));
    }
    synchronized (this) {
      overlay.put(key, value, timestamp);
      if (overlay.time != time) {
        time = overlay.time;
      }
    }
  }

  /**
   * The log has confirmed the open transaction, and {@code records} are all its committed records
   * from the last end up to {@code end}. They are taken out of {@code records}.
   */
  public void commit(long end, Records records) {
    var batches = records.take();
    synchronized (this) {
      add(end, batches, overlay.seal());
    }
    settle();
  }

  /** The log has no committed records from the last end up to {@code end}. */
  public synchronized void skip(long end) {
    add(end, List.of(), NO_ROWS);
  }

  private void add(long end, List<ByteString> batches, Overlay.Sealed rows) {
    check();
    var held = new Held(end, batches, rows);
    tail.add(held);
    account(held, 1);
    sender.wake();
  }

  private void account(Held held, int sign) {
    long bytes = sign * (held.packedBytes() + held.rows().pinnedBytes());
    packedBytes += sign * held.packedBytes();
    tailBytes += bytes;
    client.memory.addTailBytes(bytes);
  }

  /** Keeps back the segments that end above {@code offset}, while the log is asked about them. */
  public synchronized void hold(long offset) {
    tail.hold(offset);
    sender.wake();
  }

  /** Has all that is committed made durable, and says whether the floor got there in time. */
  public synchronized boolean flush(Duration limit) {
    tail.flush();
    sender.wake();
    return await(() -> tailBytes == 0, limit);
  }

  /** Waits until the primary has all that may be sent, and says whether it has. */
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
    List<Held> left;
    synchronized (this) {
      check();
      left = tail.progress(progress);
      notifyAll();
    }
    long last = left.stream().mapToLong(held -> held.rows().transaction()).max().orElse(0);
    // Until a segment is released its rows do no harm, so reads may come in between.
    for (var held : left) {
      synchronized (this) {
        check();
        if (held.rows() != NO_ROWS) {
          overlay.release(held.rows(), last);
        }
        account(held, -1);
        notifyAll();
      }
    }
    if (!left.isEmpty()) {
      settle();
    }
  }

  /** Tells the worker's memory of this partition's size, and lets it make room. Needs no lock. */
  void settle() {
    report();
    client.memory.balance();
  }

  synchronized void report() {
    long sizeBytes = failure == null ? overlay.sizeBytes() + packedBytes : 0;
    client.memory.addBytes(sizeBytes - reportedBytes);
    reportedBytes = sizeBytes;
  }

  /** Moves the clock on by one {@code share} of its spans. */
  synchronized void evict(int share) {
    overlay.evict(share);
    report();
  }

  synchronized void relieve() {
    if (tail.relieve()) {
      sender.wake();
    }
  }

  /** The highest timestamp so far, with the open transaction's. */
  public long streamTime() {
    return time;
  }

  /** The timestamp with which the log's record at {@code offset} is to be replayed. */
  public long applyCeiling(long offset, long timestamp) {
    return offset < ceiling.getEnd() && timestamp > ceiling.getMaxTimestampMs() ? 0 : timestamp;
  }

  /** No row's own timestamp is above this. It is stream time, unless a ceiling has ignored some. */
  public synchronized long latestTimestamp() {
    boolean mayBeLive = ceiling.getEnd() > 0 && overlay.expired() < ceiling.getMaxTimestampMs();
    return mayBeLive ? Long.MAX_VALUE : time;
  }

  public Client client() {
    return client;
  }

  public long incarnation() {
    return incarnation;
  }

  public synchronized Offsets offsets() {
    return new Offsets(tail.committed, tail.applied, tail.durable, tail.floor);
  }

  /** The memory that stays in use until the floor rises. */
  public long tailBytes() {
    return tailBytes;
  }

  public synchronized long cacheBytes() {
    return overlay.sizeBytes();
  }

  public Counters counters() {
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

  /** Ends the ownership. Gives the first failure, which may be an earlier one. */
  public synchronized Failure fail(Failure cause) {
    if (failure == null) {
      failure = cause;
      client.memory.addTailBytes(-tailBytes);
      tailBytes = 0;
      client.memory.remove(this);
      report();
      sender.wake();
      notifyAll();
    }
    return failure;
  }

  /** Sends nothing more. What the primary lacks, the next owner replays. */
  @Override
  public void close() {
    fail(new Failure(Failure.Kind.REOPEN, this + " is closed"));
  }

  @Override
  public String toString() {
    return Client.show(id);
  }
}
