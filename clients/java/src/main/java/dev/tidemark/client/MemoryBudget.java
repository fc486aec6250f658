package dev.tidemark.client;

import static dev.tidemark.client.Constants.EVICTION_STEPS;
import static dev.tidemark.client.Constants.HEADROOM_SHARE;
import static dev.tidemark.client.Constants.LARGEST_PAGE_SHARE;
import static dev.tidemark.client.Constants.LEAST_CACHE_SHARE;
import static dev.tidemark.client.Constants.MAX_QUEUE_AHEAD_BYTES;
import static dev.tidemark.client.Constants.MAX_READ_AHEAD_BYTES;
import static dev.tidemark.client.Constants.MAX_SEGMENT_BYTES;
import static dev.tidemark.client.Constants.MIN_CACHE_BYTES;
import static dev.tidemark.client.Constants.PREFETCH_SHARE;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * One worker's memory budget. Input stops when tails and indexes leave a quarter of it. Tails may
 * have that much, since they limit what is written during one flush. All writes stop when they and
 * the open transactions leave half of that quarter. Caches have whatever is left.
 *
 * <p>Applied records that wait in the temporary file take none of it, up to the file's own limit.
 */
public final class MemoryBudget {
  /** A partition, as the budget sees it. */
  public interface User {
    /** What it keeps until its floor rises, in memory or in the file. */
    long tailBytes();

    /** While an earlier flush is under way, only if {@code nextBytes} have been committed since. */
    void askForFlush(long nextBytes);

    /** Moves its cache's clock hand by 1/{@code share} of what would empty the cache. */
    void evict(int share);
  }

  private final Clock clock;
  private final long maxSpilledTailBytes;
  private volatile long budgetBytes;

  /** What full tails leave. */
  private volatile long reserveBytes;

  private final List<User> partitions = new CopyOnWriteArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong cacheBytes = new AtomicLong();
  private final AtomicLong tailBytes = new AtomicLong();
  private final AtomicLong indexBytes = new AtomicLong();
  private final AtomicLong openBytes = new AtomicLong();
  private final AtomicLong filterBytes = new AtomicLong();
  private final AtomicLong spilledTailBytes = new AtomicLong();
  private final AtomicLong overrunBytes = new AtomicLong();
  private final ReentrantLock evicting = new ReentrantLock();

  /** Whether writers report to {@link #addOpenBytes}, and so stop when it is exhausted. */
  private volatile boolean hasLimitedWriters;

  MemoryBudget(long budgetBytes, long maxSpilledTailBytes, Clock clock) {
    this.maxSpilledTailBytes = maxSpilledTailBytes;
    this.clock = clock;
    setBudgetBytes(budgetBytes);
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  void setBudgetBytes(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    reserveBytes = Math.min(Math.max(budgetBytes / 4, MIN_CACHE_BYTES), budgetBytes / 2);
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  /** Whether tasks should take no more input. */
  public boolean isFull() {
    return isFullWith(0) || isExhausted();
  }

  /** Whether the tails would be full, if they had so much more. */
  public boolean isFullWith(long moreBytes) {
    return chargedTailBytes() + moreBytes + upToQuarter(indexBytes) >= budgetBytes - reserveBytes;
  }

  /** Whether tasks should stop what they write without input too. */
  public boolean isExhausted() {
    return chargedTailBytes() + upToQuarter(indexBytes) + upToQuarter(openBytes)
        >= budgetBytes - reserveBytes / 2;
  }

  /** A huge transaction may take the file beyond its limit. No more input is taken then. */
  private long chargedTailBytes() {
    return tailBytes.get() - Math.min(spilledTailBytes.get(), maxSpilledTailBytes);
  }

  /** Tails that stay below a quarter of the memory never touch the disk. */
  public boolean wantsTailsSpilled() {
    return chargedTailBytes() >= budgetBytes / 4;
  }

  /** Only tails shrink while tasks wait, so the others must never be enough to make them wait. */
  private long upToQuarter(AtomicLong bytes) {
    return Math.min(bytes.get(), budgetBytes / 4);
  }

  /** Counts the heap of uncommitted writes, which may evict. Returns that of all threads. */
  public long addOpenBytes(long bytes) {
    hasLimitedWriters = true;
    long allBytes = openBytes.addAndGet(bytes);
    if (bytes != 0 && !isOverrun()) {
      balance();
    }
    return allBytes;
  }

  /** Whether tails have so much that replays pause. They are not yet full then. */
  public boolean holdsUpReplays() {
    return chargedTailBytes() >= budgetBytes * 3 / 8;
  }

  /**
   * Waits until {@code partition} may replay more, and returns false on timeout. Replays pause
   * before the tails are full, so that they never stall running tasks.
   */
  synchronized boolean awaitMemoryToReplay(User partition, Duration limit) {
    return await(() -> !holdsUpReplays() || partition.tailBytes() < worthwhileBytes(), limit);
  }

  /** Waits until it is not {@link #isFull}, or for {@code limit}. */
  public synchronized void awaitRoom(Duration limit) {
    await(() -> !isFull(), limit);
  }

  /** Waits until it is not {@link #isExhausted}. Returns false on timeout. */
  public synchronized boolean awaitNotExhausted(Duration limit) {
    return await(() -> !isExhausted(), limit);
  }

  private boolean await(BooleanSupplier ready, Duration limit) {
    try {
      return clock.await(this, ready, limit);
    } catch (InterruptedException e) {
      throw Failure.interrupted();
    }
  }

  public void add(User partition) {
    partitions.add(partition);
  }

  public void remove(User partition) {
    partitions.remove(partition);
    wake();
  }

  /** {@code cached} is the part of {@code bytes} that can be evicted. */
  public void addBytes(long bytes, long cached) {
    usedBytes.addAndGet(bytes);
    cacheBytes.addAndGet(cached);
  }

  /**
   * Counts writes that are in the file, and so are no part of {@link #usedBytes}: records that have
   * been applied, and the others, which are of huge transactions.
   */
  public void addSpilledBytes(long appliedBytes, long otherBytes) {
    spilledTailBytes.addAndGet(appliedBytes);
    overrunBytes.addAndGet(otherBytes);
  }

  /** What caches may still take. Negative if they must evict. */
  public long freeBytes() {
    long leastBytes = reserveBytes / LEAST_CACHE_SHARE;
    if (isOverrun()) {
      leastBytes = Math.max(leastBytes, Math.min(reserveBytes, MIN_CACHE_BYTES));
    }
    long headroomBytes = hasLimitedWriters ? reserveBytes / HEADROOM_SHARE : 0;
    return Math.max(budgetBytes - headroomBytes - pinnedBytes(), leastBytes) - cacheBytes.get();
  }

  /** What partitions report has at most one of the two copies of an uncommitted write. */
  private long pinnedBytes() {
    return Math.max(
        usedBytes.get() - cacheBytes.get(),
        chargedTailBytes() + indexBytes.get() + openBytes.get());
  }

  /**
   * Whether writes go on that nothing can stop, as the plain client's or one punctuator's. They
   * come on top of the budget or go to a file, and must not evict the pages that their scan is
   * working through.
   */
  private boolean isOverrun() {
    return !hasLimitedWriters
        || overrunBytes.get() > 0
        || openBytes.get() >= budgetBytes / 2
        || pinnedBytes() >= budgetBytes;
  }

  /**
   * How much to cache of a page whose scan reads up to {@code aheadBytes} ahead. A full cache takes
   * twice that, so that a long scan does not empty it.
   */
  public long pageRoomBytes(long aheadBytes) {
    return Math.min(Math.max(freeBytes(), 2 * aheadBytes), largestPageBytes());
  }

  public long largestPageBytes() {
    return budgetBytes / LARGEST_PAGE_SHARE;
  }

  /** A partition without a log commits once its open transaction has this much. */
  long segmentBytes() {
    return Math.min(MAX_SEGMENT_BYTES, reserveBytes / HEADROOM_SHARE / (partitions.size() + 1));
  }

  /** How much one reader may prefetch ahead. */
  public long prefetchBytes() {
    return reserveBytes / PREFETCH_SHARE;
  }

  /** How much of a queue to read ahead. A punctuator takes many rows at once. */
  public long queueAheadBytes() {
    return Math.max(MAX_READ_AHEAD_BYTES, Math.min(prefetchBytes(), MAX_QUEUE_AHEAD_BYTES));
  }

  /** What filters may still take. In all they get half of what caches are sure to have. */
  public long filterRoomBytes() {
    return reserveBytes / 2 - filterBytes.get();
  }

  /**
   * Returns false, and takes nothing, if there is no room. Negative {@code bytes} are given back.
   */
  public boolean reserveForFilter(long bytes) {
    if (filterBytes.addAndGet(bytes) > reserveBytes / 2 && bytes > 0) {
      filterBytes.addAndGet(-bytes);
      return false;
    }
    addIndexBytes(bytes);
    return true;
  }

  public void addIndexBytes(long bytes) {
    indexBytes.addAndGet(bytes);
  }

  public void addTailBytes(long bytes) {
    tailBytes.addAndGet(bytes);
  }

  /** Has those that wait look again. */
  public synchronized void wake() {
    notifyAll();
  }

  /** The smallest tail worth flushing early: a smaller one frees little, and makes a tiny file. */
  private long worthwhileBytes() {
    return tailBytes.get() / (2L * Math.max(1, partitions.size())) + 1;
  }

  /** Asks for flushes once tails have a quarter of the budget, and wakes those that wait. */
  public void reviewTails() {
    if (tailBytes.get() >= budgetBytes / 4) {
      long worthwhileBytes = worthwhileBytes();
      // Before they are full, the next flush is to start as soon as the one under way has ended.
      long nextBytes = tailBytes.get() >= budgetBytes / 2 ? worthwhileBytes / 2 : Long.MAX_VALUE;
      partitions.stream()
          .filter(partition -> partition.tailBytes() >= worthwhileBytes)
          .forEach(partition -> partition.askForFlush(nextBytes));
    }
    wake();
  }

  /** The same, and evicts what is over the budget. */
  public void balance() {
    reviewTails();
    if (freeBytes() < 0 && evicting.tryLock()) {
      try {
        // The first round of steps may only use up credit.
        for (int step = 0; step < 2 * EVICTION_STEPS && freeBytes() < 0; step++) {
          partitions.forEach(partition -> partition.evict(EVICTION_STEPS));
        }
      } finally {
        evicting.unlock();
      }
    }
  }
}
