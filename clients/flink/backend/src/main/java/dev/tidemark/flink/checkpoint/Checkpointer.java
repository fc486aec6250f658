package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Snapshots;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.store.SnapshotSet;
import dev.tidemark.flink.store.Stores;
import dev.tidemark.flink.table.Catalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.RunnableFuture;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.DoneFuture;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;

/** Takes a subtask's checkpoints and native savepoints. Call it on the task's thread. */
public final class Checkpointer<K> {
  private final Stores stores;
  private final Catalog catalog;
  private final TypeSerializer<K> keys;
  private final SnapshotSweeper sweeper;
  private final CloseableRegistry onClose;

  /**
   * Each shard's snapshot in the latest checkpoint. An earlier one is never reused: the latest may
   * have completed without our being told, and Flink has then released the earlier.
   */
  private Map<Shard, ShardSnapshot> latest = Map.of();

  /** The new snapshots of each checkpoint whose outcome is unknown. */
  private final NavigableMap<Long, List<ShardSnapshot>> unconfirmed = new TreeMap<>();

  /** The number of the last checkpoint that it has begun or restored. Savepoints do not count. */
  private long lastCheckpoint;

  private boolean hasBegunSavepoint;

  public Checkpointer(
      Stores stores,
      Catalog catalog,
      TypeSerializer<K> keys,
      SnapshotSweeper sweeper,
      CloseableRegistry onClose) {
    this.stores = stores;
    this.catalog = catalog;
    this.keys = keys;
    this.sweeper = sweeper;
    this.onClose = onClose;
    lastCheckpoint = sweeper.restored();
  }

  /**
   * Returns the id for its snapshots. If a crash leaves them behind, the next attempt sweeps them.
   */
  public long beginCanonicalSavepoint() {
    hasBegunSavepoint = true;
    return sweeper.ids.next(lastCheckpoint + 1);
  }

  /** Only starts the snapshots. The result waits until they are durable. */
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, SnapshotType type, CheckpointStreamFactory streams) throws IOException {
    hasBegunSavepoint |= type.isSavepoint();
    lastCheckpoint = type.isSavepoint() ? lastCheckpoint : checkpoint;
    if (catalog.names().isEmpty()) {
      return DoneFuture.of(SnapshotResult.empty());
    }
    boolean mayReuse =
        type.getSharingFilesStrategy() == SnapshotType.SharingFilesStrategy.FORWARD_BACKWARD;
    long id =
        type.isSavepoint() ? Snapshots.newId() : sweeper.beginCheckpoint(checkpoint, !mayReuse);
    var metadata =
        Metadata.of(stores, catalog, keys, sweeper.ownership(checkpoint, type.isSavepoint()));
    var all = new LinkedHashMap<Shard, ShardSnapshot>();
    var changed = new ArrayList<Shard>();
    for (var shard : stores.shards()) {
      shard.check();
      var last = latest.get(shard);
      if (mayReuse && last != null && last.standsFor(shard) && !sweeper.isWitness(last.path)) {
        all.put(shard, last);
      } else if (!shard.isUntouched()) {
        all.put(shard, new ShardSnapshot(shard, id, last));
        changed.add(shard);
      }
    }
    if (!type.isSavepoint()) {
      latest = all;
      unconfirmed.put(checkpoint, changed.stream().map(all::get).toList());
    }
    var handle =
        new HandleWriter(stores, checkpoint, type, metadata, List.copyOf(all.values()), id);
    return PendingSnapshot.start(new SnapshotSet(changed, id), handle, streams, onClose);
  }

  public void onComplete(long checkpoint) {
    var snapshots = unconfirmed.get(checkpoint);
    if (snapshots != null) {
      unconfirmed.headMap(checkpoint, true).clear();
      snapshots.forEach(snapshot -> snapshot.confirm(stores.snapshots()));
      sweeper.onCheckpointComplete(snapshots);
    } else if (hasBegunSavepoint && checkpoint > lastCheckpoint) {
      // Flink reports a savepoint's completion only if the job stops with it.
      sweeper.onStop(checkpoint);
    }
  }

  public void onAbort(long checkpoint) {
    unconfirmed.remove(checkpoint);
  }
}
