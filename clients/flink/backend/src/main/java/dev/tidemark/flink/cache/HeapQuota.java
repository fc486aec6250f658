package dev.tidemark.flink.cache;

import dev.tidemark.client.MemoryBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * The heap that one subtask's cache may take. It counts as part of {@code tidemark.memory}, so it
 * leaves the partitions' own caches and tails less room.
 *
 * <p>Only a cache's own task can evict from it. So one that has more than an equal share stops
 * short of the limit, and the others can grow into the rest, which makes it shrink further.
 */
final class HeapQuota {
  /** Together, the caches on one budget take a quarter of it. */
  private static final int BUDGET_SHARE = 4;

  /** All caches take an eighth of the heap at most, since Flink has not set that memory aside. */
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** Its monitor guards all grants. */
  private static final List<HeapQuota> ALL = new ArrayList<>();

  private final MemoryBudget memory;
  private volatile long grantedBytes;
  private boolean isClosed;

  HeapQuota(MemoryBudget memory) {
    this.memory = memory;
    synchronized (ALL) {
      ALL.add(this);
    }
  }

  long grantedBytes() {
    return grantedBytes;
  }

  /** Replaces its grant with {@code wantedBytes}, or with as many as there is room for. */
  void request(long wantedBytes) {
    long moreBytes;
    synchronized (ALL) {
      var neighbours = ALL.stream().filter(it -> it.memory == memory).toList();
      long roomBytes =
          isClosed
              ? 0
              : Math.min(
                  room(ALL, MAX_HEAP_BYTES), room(neighbours, memory.budgetBytes() / BUDGET_SHARE));
      moreBytes = Math.min(wantedBytes, roomBytes) - grantedBytes;
      grantedBytes += moreBytes;
      memory.addIndexBytes(moreBytes);
      memory.addBytes(moreBytes, 0);
    }
    if (moreBytes > 0) {
      memory.balance();
    }
  }

  private long room(List<HeapQuota> sharers, long limitBytes) {
    long othersBytes = sharers.stream().mapToLong(it -> it.grantedBytes).sum() - grantedBytes;
    long softLimitBytes = limitBytes - limitBytes / 8;
    long equalBytes = Math.min(softLimitBytes / sharers.size(), limitBytes - othersBytes);
    return Math.max(0, Math.max(softLimitBytes - othersBytes, equalBytes));
  }

  /** Any thread may call it. */
  void close() {
    synchronized (ALL) {
      isClosed = true;
      ALL.remove(this);
    }
    request(0);
  }
}
