package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Wire;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.store.Stores;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
 *       before it released them.
 * </ol>
 */
public final class SnapshotSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSweeper.class);

  /**
   * The job's checkpoints after this number are its own to discard. Earlier ones may be a user's.
   */
  record Ownership(SnapshotIds ids, long after) {}

  private final Stores stores;
  private final SnapshotIds ids;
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
  public SnapshotSweeper(Stores stores, SnapshotIds ids, long restored) {
    this.stores = stores;
    this.restored = restored;
    this.ids = ids;
  }

  void inherit(long checkpoint, Ownership earlier) {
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
            .exceptionally(
                thrown -> {
                  LOG.warn(
                      "Could not yet look for the snapshots of lost checkpoints: {}",
                      thrown.getMessage());
                  return null;
                });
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
    var shards = stores.shards().stream().map(shard -> sweep(shard.id, after)).toList();
    return FutureUtils.completeAll(shards).thenRun(() -> sweptAfter = after);
  }

  private CompletableFuture<Void> sweep(Wire.Partition partition, long after) {
    return list(partition)
        .thenCompose(
            all -> {
              var lost =
                  all.stream()
                      .filter(id -> after < ids.checkpoint(id) && ids.checkpoint(id) < first);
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
