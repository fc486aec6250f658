package dev.tidemark.client;

import static dev.tidemark.client.Constants.EVICTION_STEPS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/** One worker's memory budget. Tails may take half of it, and caches have the rest. */
public final class MemoryBudget {

  private final long budgetBytes;
  private final List<Partition> partitions = new CopyOnWriteArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong tailBytes = new AtomicLong();
  private final ReentrantLock evicting = new ReentrantLock();

  MemoryBudget(long budgetBytes) {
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
   * Waits until {@code partition} may replay more, and returns false on timeout. Replays pause
   * before the tails are full, so that they never stall running tasks.
   */
  public synchronized boolean awaitMemoryToReplay(Partition partition, Duration limit) {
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

  /** The smallest tail worth flushing early: a smaller one frees little, and makes a tiny file. */
  private long worthwhileBytes() {
    return tailBytes.get() / (2L * Math.max(1, partitions.size())) + 1;
  }

  /** Asks for flushes if the tails are half full, and evicts what is over the budget. */
  void balance() {
    if (tailBytes.get() >= budgetBytes / 4) {
      long worthwhileBytes = worthwhileBytes();
      partitions.stream()
          .filter(p -> p.tailBytes() >= worthwhileBytes)
          .forEach(Partition::flushUnlessPending);
    }
    wake();
    if (usedBytes.get() > budgetBytes && evicting.tryLock()) {
      try {
        // Two turns of the clock, since the first may only clear reference bits.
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
