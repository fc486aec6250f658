package dev.tidemark.flink.checkpoint;

import dev.tidemark.flink.cluster.ChosenId;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.store.Shard;
import dev.tidemark.flink.store.SnapshotSet;
import dev.tidemark.flink.store.Store;
import dev.tidemark.flink.table.Catalog;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.RunnableFuture;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.DoneFuture;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;

/** Takes a subtask's checkpoints and native savepoints. Call it on the task's thread. */
public final class Checkpointer<K> {
  private final Store store;
  private final Catalog catalog;
  private final TypeSerializer<K> keys;
  private final SnapshotIds ids;
  private final CloseableRegistry onClose;

  /** The checkpoints whose outcome is unknown. */
  private final NavigableMap<Long, List<SnapshotPath>> unconfirmed = new TreeMap<>();

  private long checkpointedBytes;

  private boolean hasSwept;

  public Checkpointer(
      Store store,
      Catalog catalog,
      TypeSerializer<K> keys,
      SnapshotIds ids,
      CloseableRegistry onClose) {
    this.store = store;
    this.catalog = catalog;
    this.keys = keys;
    this.ids = ids;
    this.onClose = onClose;
  }

  /** Only starts the snapshots. The result waits until they are durable. */
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, CheckpointOptions options, CheckpointStreamFactory streams)
      throws IOException {
    boolean isSavepoint = options.getCheckpointType().isSavepoint();
    if (catalog.names().isEmpty()) {
      return DoneFuture.of(SnapshotResult.empty());
    }
    var shards = store.shards();
    shards.forEach(Shard::check);
    // The flush may cut a state's first large value, which the metadata must tell.
    store.cache.flush();
    var metadata = Metadata.of(store, catalog, keys, isSavepoint ? SnapshotIds.NONE : ids);
    long ownId = isSavepoint ? SnapshotIds.forSavepoint() : ids.next(checkpoint);
    var snapshots = new SnapshotSet(shards, ChosenId.orElse(options, ownId), isSavepoint);
    long newBytes = store.writtenBytes() - checkpointedBytes;
    if (!isSavepoint) {
      checkpointedBytes += newBytes;
      unconfirmed.put(checkpoint, snapshots.paths());
    }
    var handle = new HandleWriter(store, checkpoint, metadata, newBytes);
    return PendingSnapshot.start(snapshots, handle, streams, onClose);
  }

  public void onComplete(long checkpoint) {
    var taken = unconfirmed.get(checkpoint);
    unconfirmed.headMap(checkpoint, true).clear();
    if (taken == null) {
      return;
    }
    // The mark is for external readers: no restore depends on it.
    taken.forEach(it -> store.snapshots().markComplete(it.partition(), it.id(), false));
    // A completed checkpoint shows that this attempt is no zombie.
    if (!hasSwept) {
      hasSwept = true;
      store.shards().forEach(it -> Releases.releaseTemporary(store.config(), it.id, it.epoch()));
    }
  }

  public void onAbort(long checkpoint) {
    unconfirmed.remove(checkpoint);
  }
}
