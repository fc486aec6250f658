package dev.tidemark.client.state;

import dev.tidemark.client.Clock;
import dev.tidemark.client.DaemonThreads;
import dev.tidemark.client.MemoryBudget;
import dev.tidemark.client.SpillConfig;
import dev.tidemark.client.pages.SpillFile;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Moves the records that only wait for object storage from one worker's memory to its file.
 *
 * <p>Those are the ones that a primary has applied. What it lacks stays in memory, so a slow node
 * still holds the job back, and the next owner has no more to replay than without a file. The
 * writes are on a thread of their own and hold no partition's lock, so a slow disk stops no task.
 */
public final class TailSpiller {
  /** After the disk has had no room. */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  final SpillFile file;
  final Set<PartitionState> partitions = ConcurrentHashMap.newKeySet();

  private final MemoryBudget memory;
  private final Clock clock;
  private final long maxBytes;
  private final AtomicBoolean isDue = new AtomicBoolean();
  private volatile long pausedUntil;

  /** Its thread ends when it is idle, so nothing need close it. */
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          new DaemonThreads("tidemark-spiller"));

  public TailSpiller(SpillConfig config, MemoryBudget memory, Clock clock) {
    this.memory = memory;
    this.clock = clock;
    maxBytes = config.tailBytes();
    file = new SpillFile(config.folder(), maxBytes, thread);
    pausedUntil = clock.nanos();
  }

  public long fileBytes() {
    return file.sizeBytes();
  }

  /** Whenever tails have grown, or more of one was applied. It does not block. */
  void review() {
    if (isWanted() && !isDue.getAndSet(true)) {
      thread.execute(this::run);
    }
  }

  /** Each loss costs a task its open transaction, so a disk gets no second chance. */
  private boolean isWanted() {
    return file.sizeBytes() < maxBytes
        && memory.wantsTailsSpilled()
        && !file.hasLostBlock()
        && clock.nanos() - pausedUntil >= 0;
  }

  private void run() {
    isDue.set(false);
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      for (var partition : partitions) {
        hasMoved |= isWanted() && spillPiece(partition);
      }
    }
  }

  private boolean spillPiece(PartitionState partition) {
    var piece = partition.nextAppliedPiece();
    long grownBytes = piece == null ? 0 : file.sizeBytes() + piece.sizeBytes();
    if (piece == null || grownBytes > maxBytes) {
      return false;
    }
    // Local stores and Streams' own files may need the rest of the disk.
    if (grownBytes > file.usableBytes() || !piece.write()) {
      pausedUntil = clock.nanos() + PAUSE_NANOS;
      return false;
    }
    partition.adopt(piece);
    return true;
  }
}
