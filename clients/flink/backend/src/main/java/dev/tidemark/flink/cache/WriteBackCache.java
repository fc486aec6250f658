package dev.tidemark.flink.cache;

import dev.tidemark.client.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Decides which of a subtask's slots stay in memory, and when the dirty ones are flushed to their
 * partitions. Both are by the CLOCK algorithm, a batch at a time.
 *
 * <p>Its monitor guards all slots. In PyFlink, one thread writes states while another writes
 * timers, and queryable state reads on yet others.
 */
public final class WriteBackCache implements AutoCloseable {
  /**
   * The most that a checkpoint's barrier has to flush: about 30,000 small rows, or 32 MiB of large
   * ones. See {@link Slot#flushCost}.
   */
  static final long MAX_FLUSH_COST = 32 << 20;

  /** A batch frees 1/16 of what it is short of. */
  private static final int BATCH_SHARE = 16;

  /** Its quota grows by 1/8 at a time, and by at least this. */
  private static final long MIN_GROWTH_BYTES = 16 << 10;

  /** A partition's time never falls, so a row with a TTL must not follow a younger one. */
  private static final Comparator<Slot> FLUSH_ORDER = Comparator.comparingLong(it -> it.timestamp);

  /** The ids of the states that have had a value in pieces. Checkpoints keep them. */
  public final Set<Integer> statesWithPieces = ConcurrentHashMap.newKeySet();

  final Payoff payoff = new Payoff();
  private final HeapQuota quota;
  private final Consumer<Throwable> failSubtask;
  private final Deque<Slot> clock = new ArrayDeque<>();
  private final DirtyQueue dirty = new DirtyQueue();
  private long sizeBytes;
  private long flushCost;

  /** {@code failSubtask} must make all its partitions fail. */
  public WriteBackCache(MemoryBudget memory, Consumer<Throwable> failSubtask) {
    quota = new HeapQuota(memory);
    this.failSubtask = failSubtask;
  }

  /** The heap that is set aside for it. Any thread may call it. */
  public long reservedBytes() {
    return quota.grantedBytes();
  }

  /** About how many rows a barrier would flush. A large one counts as several. For a metric. */
  public long dirtyRows() {
    return flushCost / Slot.ROW_COST;
  }

  void add(Slot slot) {
    clock.add(slot);
    count(slot);
  }

  void count(Slot slot) {
    long bytes = slot.sizeBytes();
    sizeBytes += bytes - slot.countedBytes;
    payoff.noteEntered(Math.max(0, bytes - slot.countedBytes));
    slot.countedBytes = bytes;
    long cost = slot.flushCost();
    if (slot.countedCost == 0 && cost > 0) {
      dirty.add(slot);
    } else if (slot.countedCost > 0 && cost == 0) {
      dirty.remove(slot);
      slot.isRewritten = false;
    }
    flushCost += cost - slot.countedCost;
    slot.countedCost = cost;
  }

  /** As {@link #settle}, after a write. */
  void settleWritten(Slot slot, long timestamp) {
    slot.timestamp = Math.max(slot.timestamp, timestamp);
    if (slot.countedCost > 0) {
      slot.isRewritten = true;
      slot.earnCredit();
    }
    settle(slot);
  }

  /** Call it last, once a slot has changed. It may evict any slot, that one too. */
  void settle(Slot slot) {
    count(slot);
    // Or one huge value would push out all others, before it went itself.
    if (slot.countedBytes > quota.grantedBytes() && !(slot instanceof MapSlot)) {
      renewQuota();
      if (slot.countedBytes > quota.grantedBytes()) {
        forget(slot);
      }
    }
    makeRoom();
  }

  /** Flushes and evicts what is over the limits. */
  void makeRoom() {
    if (flushCost > MAX_FLUSH_COST) {
      flushColdest();
    }
    if (sizeBytes > quota.grantedBytes()) {
      renewQuota();
      if (sizeBytes > quota.grantedBytes()) {
        payoff.noteFull(quota.grantedBytes());
      }
      evict();
    }
  }

  private void renewQuota() {
    long wantedBytes = sizeBytes + Math.max(sizeBytes / 8, MIN_GROWTH_BYTES);
    quota.request(Math.min(wantedBytes, payoff.limitBytes()));
  }

  private void flushColdest() {
    var batch = new ArrayList<Slot>();
    long excess = flushCost - (MAX_FLUSH_COST - MAX_FLUSH_COST / BATCH_SHARE);
    for (var slot = dirty.oldest(); excess > 0; ) {
      var next = slot.newer;
      if (slot.isRewritten && next != null) {
        slot.isRewritten = false;
        dirty.remove(slot);
        dirty.add(slot);
      } else {
        batch.add(slot);
        excess -= slot.countedCost;
      }
      slot = next;
    }
    flush(batch);
  }

  private void evict() {
    long targetBytes = quota.grantedBytes() - quota.grantedBytes() / BATCH_SHARE;
    var victims = new ArrayList<Slot>();
    for (long freedBytes = 0; sizeBytes - freedBytes > targetBytes; ) {
      var slot = clock.remove();
      if (slot.credit == 0) {
        victims.add(slot);
        freedBytes += slot.countedBytes;
        continue;
      }
      slot.credit--;
      clock.add(slot);
      if (slot instanceof MapSlot map && map.isLarge()) {
        flush(map);
        map.dropUnused();
        count(map);
      }
    }
    flush(victims);
    for (var slot : victims) {
      slot.home.remove(slot);
      sizeBytes -= slot.countedBytes;
    }
  }

  private void flush(List<Slot> slots) {
    var batch = slots.stream().filter(it -> it.countedCost > 0).sorted(FLUSH_ORDER).toList();
    if (!statesWithPieces.isEmpty()) {
      batch.stream()
          .filter(it -> it.home.mayHavePieces(it.bytes))
          .collect(Collectors.groupingBy(it -> it.home.remote))
          .forEach((remote, own) -> remote.prefetch(own.stream().flatMap(Slot::blindWrites)));
    }
    batch.forEach(this::flush);
  }

  void flush(Slot slot) {
    if (slot.countedCost == 0) {
      return;
    }
    try {
      slot.flush(slot.home.remote);
    } catch (RuntimeException | Error e) {
      // These are the writes of calls that have long returned, so the job must not go on.
      failSubtask.accept(e);
      throw e;
    }
    count(slot);
  }

  void forget(Slot slot) {
    flush(slot);
    slot.forget();
    count(slot);
  }

  /**
   * Flushes all slots, which stay cached. Even an idle task comes here with each checkpoint, so it
   * also gives up the memory that others have a claim to.
   */
  public synchronized void flush() {
    var all = new ArrayList<Slot>();
    for (var slot = dirty.oldest(); slot != null; slot = slot.newer) {
      all.add(slot);
    }
    flush(all);
    renewQuota();
    if (sizeBytes > quota.grantedBytes()) {
      evict();
    }
  }

  /** Gives its memory back. It takes no lock, since the task may hold that while it waits. */
  @Override
  public void close() {
    quota.close();
  }
}
