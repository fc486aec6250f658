package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Wire;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.store.Stores;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.flink.util.concurrent.FutureUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the snapshots that a failure has hidden from Flink. After a restore it sweeps twice:
 *
 * <ol>
 *   <li>Once a checkpoint of this attempt has completed, which shows that it is no zombie. Those
 *       between the restored checkpoint and its first can then never complete. A TaskManager may
 *       have died after it took their snapshots.
 *   <li>Once Flink has released a snapshot of that checkpoint. All of earlier attempts are then
 *       subsumed, and none of their snapshots is shared with later ones. A JobManager may have died
 *       before it released them, and its successor deletes no shared state of the checkpoints that
 *       it recovers.
 * </ol>
 *
 * <p>A job that stops with a savepoint before then sweeps at once, and ends only when that is done.
 * Its successor has another id, and would not know which snapshots are lost.
 */
public final class SnapshotSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSweeper.class);

  /**
   * The job's checkpoints after this number are its own to discard. Earlier ones may be a user's.
   */
  record Ownership(SnapshotIds ids, long after) {}

  private final Stores stores;
  private final Settings settings;
  final SnapshotIds ids;

  /** The snapshots of the restored checkpoint, until a later one has completed. */
  private final Set<Long> restoredIds = new HashSet<>();

  private long restored;
  private long ownedAfter = Long.MAX_VALUE;

  /** This attempt's first checkpoint. */
  private long first = -1;

  /** A snapshot of its first completed one. */
  private SnapshotPath witness;

  /** The checkpoints between this and {@link #first} have been swept. */
  private volatile long sweptAfter;

  private CompletableFuture<?> running = FutureUtils.completedVoidFuture();

  /** {@code restored} is the checkpoint's number, or 0 for none. */
  public SnapshotSweeper(Stores stores, SnapshotIds ids, long restored, Settings settings) {
    this.settings = settings;
    this.stores = stores;
    this.restored = restored;
    this.ids = ids;
  }

  long restored() {
    return restored;
  }

  void inherit(long checkpoint, Ownership earlier, Collection<Long> snapshots) {
    restoredIds.addAll(snapshots);
    restored = Math.max(restored, checkpoint);
    if (earlier.ids.equals(ids)) {
      ownedAfter = earlier.after;
    }
  }

  /** Returns the id for the checkpoint's snapshots. */
  long beginCheckpoint(long checkpoint, boolean isForcedFull) {
    if (first < 0) {
      first = checkpoint;
      sweptAfter = checkpoint - 1;
      // Flink forces a full checkpoint if the job has not claimed the one that it restored.
      ownedAfter = isForcedFull ? restored : Math.min(ownedAfter, restored);
    }
    return ids.next(checkpoint);
  }

  /** What a job owns that restores this checkpoint or savepoint. */
  Ownership ownership(long checkpoint, boolean isSavepoint) {
    return new Ownership(ids, isSavepoint ? checkpoint : ownedAfter);
  }

  /** Later checkpoints must not share it, or an idle job would never release it. */
  boolean isWitness(SnapshotPath snapshot) {
    return snapshot.equals(witness);
  }

  /** Starts a sweep if one is due. One that fails is repeated after the next checkpoint. */
  void onCheckpointComplete(List<ShardSnapshot> taken) {
    restoredIds.clear();
    if (sweptAfter <= ownedAfter || !running.isDone()) {
      return;
    }
    if (witness == null && !taken.isEmpty()) {
      witness = taken.get(0).path;
    }
    var isSubsumed =
        witness == null ? CompletableFuture.completedFuture(false) : isReleased(witness);
    running =
        isSubsumed
            .thenCompose(all -> sweepAfter(all ? ownedAfter : restored))
            .exceptionally(SnapshotSweeper::warn);
  }

  /** A later one must be there, or the manifest may be one that was put back from a backup. */
  private CompletableFuture<Boolean> isReleased(SnapshotPath snapshot) {
    return list(snapshot.partition())
        .thenApply(
            all ->
                !all.contains(snapshot.id())
                    && all.stream()
                        .anyMatch(
                            id ->
                                ids.checkpoint(id)
                                    > Math.max(first, ids.checkpoint(snapshot.id()))));
  }

  private CompletableFuture<Void> sweepAfter(long after) {
    if (sweptAfter <= after) {
      return FutureUtils.completedVoidFuture();
    }
    return sweep(id -> isBetween(id, after, first)).thenRun(() -> sweptAfter = after);
  }

  /**
   * Flink is about to discard all checkpoints of the job. The latest is left to it, since the job
   * goes back to that if its JobManager dies now.
   */
  void onStop(long savepoint) {
    // Only its first checkpoint shows whether a job has claimed the one that it was started from.
    long after =
        first < 0 && settings.mayStartFrom(restored) ? restored : Math.min(ownedAfter, restored);
    long before = first < 0 ? savepoint : first;
    if (after < (first < 0 ? savepoint - 1 : sweptAfter)) {
      sweep(id -> isBetween(id, after, before) && !restoredIds.contains(id))
          .exceptionally(SnapshotSweeper::warn)
          .join();
    }
  }

  private static Void warn(Throwable thrown) {
    LOG.warn("Could not release the snapshots of lost checkpoints: {}", thrown.getMessage());
    return null;
  }

  private boolean isBetween(long id, long after, long before) {
    return after < ids.checkpoint(id) && ids.checkpoint(id) < before;
  }

  private CompletableFuture<Void> sweep(Predicate<Long> isLost) {
    return FutureUtils.completeAll(
        stores.shards().stream().map(shard -> sweep(shard.id, isLost)).toList());
  }

  private CompletableFuture<Void> sweep(Wire.Partition partition, Predicate<Long> isLost) {
    return list(partition)
        .thenCompose(
            all -> {
              var lost = all.stream().filter(isLost);
              return FutureUtils.waitForAll(
                  lost.map(id -> stores.snapshots().release(partition, id, true)).toList());
            });
  }

  private CompletableFuture<List<Long>> list(Wire.Partition partition) {
    return stores
        .snapshots()
        .list(partition)
        .thenApply(all -> all.stream().map(Wire.Snapshot::getId).toList());
  }
}
