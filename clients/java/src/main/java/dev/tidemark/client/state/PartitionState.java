package dev.tidemark.client.state;

import dev.tidemark.client.Clock;
import dev.tidemark.client.Failure;
import dev.tidemark.client.KeyRules;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.client.Wire.Cut;
import dev.tidemark.client.Wire.Description;
import dev.tidemark.client.Wire.Progress;
import dev.tidemark.client.cache.KnownRanges;
import dev.tidemark.client.filter.KeyFilter;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.SpillableBytes.Piece;
import dev.tidemark.client.tail.Batch;
import dev.tidemark.client.tail.Overlay;
import dev.tidemark.client.tail.Tail;
import dev.tidemark.client.tail.Tail.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What an owner has of one partition: its tail, its overlay, its cache and its filters, and their
 * share of the worker's memory. It calls no node.
 *
 * <p>Its monitor is the partition's lock. That guards them all, and is never held during a call.
 */
public final class PartitionState implements MemoryBudget.User {
  public final Wire.Partition id;
  public final long epoch;
  public final long incarnation;
  public final KeyRules rules;
  public final Tail tail;
  private volatile long wantedSnapshot;
  public final Overlay overlay;
  public final KnownRanges cache;
  public final KeyFilter keyFilter;
  public final KeyFilter prefixFilter;
  public final MemoryBudget memory;
  public final Clock clock;
  public final PartitionCounters counters;

  private final TailSpiller spiller;
  private Runnable wakeSender = () -> {};
  private volatile Failure failure;
  private volatile long tailBytes;
  private long indexBytes;
  private long packedBytes;

  /** The sizes last reported to the worker's memory budget: of all, and of the cache alone. */
  private long reportedBytes;

  private long reportedCacheBytes;
  private long reportedOverrunBytes;
  private long reportedSpilledTailBytes;

  /** The size of the cache when the budget could last evict. */
  private long settledCacheBytes;

  public PartitionState(
      Wire.Partition id,
      Description opened,
      MemoryBudget memory,
      PagePool pool,
      TailSpiller spiller,
      Clock clock,
      PartitionCounters counters) {
    this.clock = clock;
    this.id = id;
    this.memory = memory;
    this.spiller = spiller;
    this.counters = counters;
    epoch = opened.getEpoch();
    incarnation = opened.getIncarnation();
    rules = new KeyRules(opened.getSettings());
    overlay = new Overlay(rules, opened.getStreamTimeMs(), pool, spiller.file, this::lost);
    cache = new KnownRanges(rules, counters, pool);
    keyFilter = new KeyFilter(false, overlay, memory, pool);
    prefixFilter = new KeyFilter(true, overlay, memory, pool);
    boolean wasEmptied = opened.getSettings().getWithoutLog() && opened.getOpenedAtSnapshot() == 0;
    if (opened.getDurable() == 0 || wasEmptied) {
      cache.learnAllEmpty();
    }
    tail = new Tail(opened.getDurable(), opened.getLastSnapshot());
  }

  /** Joins the budget. {@code wakeSender} runs under the lock whenever the sender may have work. */
  public synchronized void start(Runnable wakeSender) {
    this.wakeSender = wakeSender;
    memory.add(this);
    spiller.partitions.add(this);
  }

  /** The log has all that the file had, so the next open replays it. */
  private Failure lost(IOException cause) {
    return fail(new Failure(Failure.Kind.REOPEN, cause.getMessage()));
  }

  /**
   * Adds a write to the open transaction. Needs the lock. See {@link KnownRanges} for {@code dead}.
   */
  public void put(byte[] key, byte[] value, long timestamp, long dead) {
    cache.write(overlay.put(key, value, timestamp), dead);
    keyFilter.noteWrite(key);
    prefixFilter.noteWrite(key);
  }

  /**
   * Whether to use what a node has read at {@code offset}: not if the floor has passed it. Needs
   * the lock.
   */
  public boolean isCurrent(long nodesEpoch, long offset) {
    check();
    if (nodesEpoch > epoch || offset > tail.committed) {
      throw new Failure(Failure.Kind.FENCED, "a newer owner has opened " + this);
    }
    return offset >= tail.floor;
  }

  /** Moves the open transaction into the tail. See {@link Overlay#seal} for {@code logged}. */
  public void commit(long end, boolean markerFollows, List<byte[]> logged) {
    synchronized (this) {
      check();
      add(end, markerFollows, overlay.seal(logged));
    }
    settle();
    spiller.review();
  }

  /** Adds a segment with no records. */
  public synchronized void skip(long end) {
    add(end, false, Overlay.Sealed.NONE);
  }

  private void add(long end, boolean markerFollows, Overlay.Sealed rows) {
    check();
    var segment = new Segment(end, markerFollows, rows);
    tail.add(segment);
    account(segment, 1);
    wakeSender.run();
  }

  private void account(Segment segment, int sign) {
    long bytes = sign * (segment.packedBytes() + segment.rows().pinnedBytes());
    packedBytes += sign * segment.packedBytes();
    tailBytes += bytes;
    memory.addTailBytes(bytes);
  }

  /** The records of one of the tail's batches. */
  public synchronized byte[] read(Batch batch) {
    check();
    return batch.bytes().get();
  }

  /** See {@link Tail#limitSending}. */
  public synchronized void limitSending(long offset) {
    tail.limitSending(offset);
    wakeSender.run();
  }

  /** See {@link Tail#join}. */
  public synchronized void joinSegments(long offset) {
    check();
    long freedBytes = tail.join(offset);
    packedBytes -= freedBytes;
    tailBytes -= freedBytes;
    memory.addTailBytes(-freedBytes);
  }

  /** Asks for a snapshot of all that is committed. The clock's thread completes the result. */
  public synchronized CompletableFuture<Void> snapshot(long snapshot, Cut cut) {
    check();
    var durable = tail.takeSnapshot(snapshot, cut).durable();
    wakeSender.run();
    return durable;
  }

  /** As the primary has last said. */
  public long wantedSnapshot() {
    return wantedSnapshot;
  }

  /** Asks for a flush, and returns whether the tail was empty in time. */
  public synchronized boolean flush(Duration limit) {
    tail.flush();
    wakeSender.run();
    return await(() -> tailBytes == 0, limit);
  }

  /** Returns whether all that may be sent was applied in time. */
  public synchronized boolean drain(Duration limit) {
    tail.awaited = tail.committed;
    if (tail.isHeld) {
      wakeSender.run();
    }
    return await(() -> !tail.hasUnsent(), limit);
  }

  private boolean await(BooleanSupplier ready, Duration limit) {
    try {
      clock.await(this, () -> failure != null || ready.getAsBoolean(), limit);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return failure == null && ready.getAsBoolean();
  }

  /** Takes in the primary's offsets, and frees what the floor has passed. */
  public void progress(Progress progress) {
    List<Segment> left;
    synchronized (this) {
      check();
      left = tail.progress(progress);
      wantedSnapshot = progress.getWantedSnapshot();
      overlay.noteApplied(tail.lastApplied());
      if (!left.isEmpty()) {
        overlay.release(left.stream().map(Segment::rows).toList());
        left.forEach(segment -> account(segment, -1));
      }
      for (var snapshot : tail.snapshots.progress(progress)) {
        clock.schedule(0, () -> snapshot.durable().complete(null));
      }
      // No eviction: this has only freed memory, and other partitions wait for the sender's thread.
      report();
      notifyAll();
    }
    if (left.isEmpty()) {
      // A huge transaction in the file may have been applied.
      memory.wake();
    } else {
      memory.reviewTails();
    }
    spiller.review();
  }

  /** See {@link Overlay#nextAppliedPiece}. */
  synchronized Piece nextAppliedPiece() {
    return overlay.nextAppliedPiece();
  }

  /** That piece is in the file, so tasks that wait for memory may go on. */
  void adopt(Piece piece) {
    synchronized (this) {
      overlay.adopt(piece);
      report();
    }
    memory.wake();
  }

  /** Counts memory that the caller keeps for this partition. */
  public void setIndexBytes(long bytes) {
    synchronized (this) {
      bytes = failure == null ? bytes : 0;
      memory.addIndexBytes(bytes - indexBytes);
      indexBytes = bytes;
    }
    settle();
  }

  /** Reports this partition's size to the memory budget, which may evict. Needs no lock. */
  public void settle() {
    reportBeforeEviction();
    memory.balance();
  }

  /** The first half of {@link #settle}. */
  public synchronized void reportBeforeEviction() {
    report();
    settledCacheBytes = reportedCacheBytes;
  }

  /**
   * Whether a read that needs no node, and so evicts nothing, may add to the cache. Needs the lock.
   */
  public boolean mayCacheMore() {
    return unsettledCacheBytes() < memory.prefetchBytes();
  }

  /** How far the cache has grown since the budget could last evict. Needs the lock. */
  public long unsettledCacheBytes() {
    return cache.sizeBytes() - settledCacheBytes;
  }

  public synchronized void report() {
    long cacheBytes = failure == null ? cache.sizeBytes() : 0;
    long filterBytes = keyFilter.sizeBytes() + prefixFilter.sizeBytes();
    long sizeBytes =
        failure == null
            ? cacheBytes
                + overlay.sizeBytes()
                - overlay.spilledBytes()
                + packedBytes
                + indexBytes
                + filterBytes
            : 0;
    memory.addBytes(sizeBytes - reportedBytes, cacheBytes - reportedCacheBytes);
    reportedBytes = sizeBytes;
    reportedCacheBytes = cacheBytes;
    long spilledTailBytes = overlay.spilledAppliedBytes();
    long overrunBytes = overlay.spilledBytes() - spilledTailBytes;
    if (spilledTailBytes != reportedSpilledTailBytes || overrunBytes != reportedOverrunBytes) {
      memory.addSpilledBytes(
          spilledTailBytes - reportedSpilledTailBytes, overrunBytes - reportedOverrunBytes);
      reportedSpilledTailBytes = spilledTailBytes;
      reportedOverrunBytes = overrunBytes;
    }
  }

  @Override
  public synchronized void evict(int share) {
    cache.evict(share);
    report();
  }

  @Override
  public synchronized void askForFlush(long nextBytes) {
    if (tail.askForFlush(nextBytes)) {
      wakeSender.run();
    }
  }

  @Override
  public long tailBytes() {
    return tailBytes;
  }

  /** What ended this ownership, or null. */
  public Failure failure() {
    return failure;
  }

  /** Throws if the ownership has ended. */
  public void check() {
    if (failure != null) {
      throw new Failure(failure.kind(), failure.getMessage());
    }
  }

  /**
   * Ends the ownership, and gives its memory back. Returns the first failure, which may be an
   * earlier one.
   */
  public synchronized Failure fail(Failure cause) {
    if (failure == null) {
      failure = cause;
      memory.addTailBytes(-tailBytes);
      tailBytes = 0;
      memory.addIndexBytes(-indexBytes);
      indexBytes = 0;
      cache.clear();
      overlay.clear();
      keyFilter.clear();
      prefixFilter.clear();
      memory.remove(this);
      spiller.partitions.remove(this);
      for (var snapshot : tail.snapshots.clear()) {
        clock.schedule(0, () -> snapshot.durable().completeExceptionally(cause));
      }
      report();
      wakeSender.run();
      notifyAll();
    }
    return failure;
  }

  public void close() {
    fail(new Failure(Failure.Kind.REOPEN, this + " is closed"));
  }

  /** As {@code job/store/number}. */
  public static String show(Wire.Partition id) {
    return id.getJob() + "/" + id.getStore() + "/" + id.getTask();
  }

  @Override
  public String toString() {
    return show(id);
  }
}
