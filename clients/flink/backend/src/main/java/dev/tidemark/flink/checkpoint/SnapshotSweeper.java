package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Wire;
import dev.tidemark.flink.store.Stores;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.JobID;
import org.apache.flink.util.concurrent.FutureUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the snapshots of {@link AbandonedCheckpoints}.
 *
 * <p>It waits until a checkpoint of this subtask has completed. Before that the subtask may be a
 * zombie, and the checkpoints that it takes for abandoned may be its successor's.
 */
public final class SnapshotSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSweeper.class);

  private final Stores stores;
  private final int jobTag;

  /** Each checkpoint records them, so that a later attempt goes on where this one fails. */
  private final Set<AbandonedCheckpoints> unswept = ConcurrentHashMap.newKeySet();

  private long restoredCheckpoint;
  private boolean hasCheckpointed;
  private CompletableFuture<?> sweep = CompletableFuture.completedFuture(null);

  /** {@code restoredCheckpoint} is 0 for none. */
  public SnapshotSweeper(
      Stores stores, JobID job, String checkpointDirectory, long restoredCheckpoint) {
    this.stores = stores;
    this.restoredCheckpoint = restoredCheckpoint;
    jobTag = AbandonedCheckpoints.jobTag(job, checkpointDirectory);
  }

  void inherit(long checkpoint, List<AbandonedCheckpoints> abandoned) {
    restoredCheckpoint = Math.max(restoredCheckpoint, checkpoint);
    unswept.addAll(abandoned);
  }

  /** Returns the id for the checkpoint's snapshots. */
  long beginCheckpoint(long checkpoint) {
    var skipped = new AbandonedCheckpoints(jobTag, restoredCheckpoint, checkpoint);
    if (!hasCheckpointed && !skipped.isEmpty()) {
      unswept.add(skipped);
    }
    hasCheckpointed = true;
    return AbandonedCheckpoints.newSnapshotId(jobTag, checkpoint);
  }

  List<AbandonedCheckpoints> unswept() {
    return List.copyOf(unswept);
  }

  /** Starts a sweep if one is due. One that fails is repeated after the next checkpoint. */
  void onCheckpointComplete() {
    var abandoned = unswept();
    if (abandoned.isEmpty() || !sweep.isDone()) {
      return;
    }
    var shards = stores.shards().stream().map(shard -> sweep(shard.id, abandoned)).toList();
    sweep =
        FutureUtils.completeAll(shards)
            .whenComplete(
                (done, thrown) -> {
                  if (thrown == null) {
                    abandoned.forEach(unswept::remove);
                  } else {
                    LOG.warn(
                        "Could not yet release the snapshots of failed checkpoints: {}",
                        thrown.getMessage());
                  }
                });
  }

  private CompletableFuture<Void> sweep(
      Wire.Partition partition, List<AbandonedCheckpoints> abandoned) {
    var snapshots = stores.snapshots();
    return snapshots
        .list(partition)
        .thenCompose(
            all ->
                FutureUtils.waitForAll(
                    all.stream()
                        .map(Wire.Snapshot::getId)
                        .filter(
                            id -> abandoned.stream().anyMatch(checkpoints -> checkpoints.took(id)))
                        .map(id -> snapshots.release(partition, id, true))
                        .toList()));
  }
}
