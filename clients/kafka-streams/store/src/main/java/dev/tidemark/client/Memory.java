package dev.tidemark.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/** One worker's budget. Tails may take half of it, and caches have whatever the tails leave. */
public final class Memory {
  /** All clocks move by the same share of their spans, so that they turn together as one. */
  private static final int EVICTION_STEPS = 512;

  private final long budgetBytes;
  private final List<Partition> partitions = new CopyOnWriteArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong tailBytes = new AtomicLong();
  private final ReentrantLock evicting = new ReentrantLock();

  Memory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  /** Whether tasks should take no more input. */
  public boolean isFull() {
    return tailBytes.get() >= budgetBytes / 2;
  }

  /** Whether tails have taken all of the budget, as they can if tasks write without input. */
  public boolean isExhausted() {
    return tailBytes.get() >= budgetBytes;
  }

  /**
   * Waits until {@code partition} may replay more, and says whether it may. Replays stop before the
   * tails are full, so that they never hold up the tasks that are running.
   */
  public synchronized boolean awaitRoomToReplay(Partition partition, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (tailBytes.get() >= budgetBytes * 3 / 8 && partition.tailBytes() >= worthwhileBytes()) {
      if (deadline - System.nanoTime() <= 0) {
        return false;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      } catch (InterruptedException e) {
        throw Failure.interrupted();
      }
    }
    return true;
  }

  void add(Partition partition) {
    partitions.add(partition);
  }

  void remove(Partition partition) {
    partitions.remove(partition);
    wake();
  }

  void addBytes(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  void addTailBytes(long bytes) {
    tailBytes.addAndGet(bytes);
  }

  private synchronized void wake() {
    notifyAll();
  }

  /** A partition with a smaller share would free little, at the price of a tiny file. */
  private long worthwhileBytes() {
    return tailBytes.get() / (2L * Math.max(1, partitions.size())) + 1;
  }

  /** Asks for flushes if the tails are half full, and evicts what is over the budget. */
  void balance() {
    if (tailBytes.get() >= budgetBytes / 4) {
      long worthwhileBytes = worthwhileBytes();
      partitions.stream().filter(p -> p.tailBytes() >= worthwhileBytes).forEach(Partition::relieve);
    }
    wake();
    if (usedBytes.get() > budgetBytes && evicting.tryLock()) {
      try {
        // The first turn may only take away second chances.
        for (int step = 0; step < 2 * EVICTION_STEPS && usedBytes.get() > budgetBytes; step++) {
          partitions.forEach(partition -> partition.evict(EVICTION_STEPS));
        }
      } finally {
        evicting.unlock();
      }
    }
  }

  List<Partition> partitions() {
    return partitions;
  }
}
