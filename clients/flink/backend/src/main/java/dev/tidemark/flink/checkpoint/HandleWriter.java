package dev.tidemark.flink.checkpoint;

import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.store.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.memory.DataOutputViewStreamWrapper;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.CheckpointedStateScope;
import org.apache.flink.runtime.state.IncrementalKeyedStateHandle.HandleAndLocalPath;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.filesystem.FileStateHandle;
import org.apache.flink.util.concurrent.FutureUtils;

/**
 * Describes durable snapshots to Flink, each as a private file. A JobManager that has taken over
 * would never delete the shared files of the checkpoints that it recovers.
 *
 * @param newBytes what was written since the last checkpoint, for Flink's statistics
 */
record HandleWriter(Store store, long checkpoint, Metadata<?> metadata, long newBytes) {
  KeyedStateHandle write(
      Collection<SnapshotPath> snapshots,
      CheckpointStreamFactory streams,
      CloseableRegistry onCancel)
      throws Exception {
    var files = FutureUtils.combineAll(snapshots.stream().map(this::file).toList()).get();

    var out = streams.createCheckpointStateOutputStream(CheckpointedStateScope.EXCLUSIVE);
    onCancel.registerCloseable(out);
    metadata.write(new DataOutputViewStreamWrapper(out));
    if (!onCancel.unregisterCloseable(out)) {
      throw new CancellationException();
    }
    var meta = out.closeAndGetHandle();

    return new IncrementalRemoteKeyedStateHandle(
        UUID.randomUUID(),
        store.layout.keyGroups(),
        checkpoint,
        new ArrayList<>(),
        new ArrayList<>(files),
        meta,
        meta.getStateSize() + newBytes);
  }

  private CompletableFuture<HandleAndLocalPath> file(SnapshotPath snapshot) {
    var path = new Path(snapshot.toString());
    return store
        .snapshots()
        .storedBytes(snapshot.partition())
        .thenApply(
            bytes -> HandleAndLocalPath.of(new FileStateHandle(path, bytes), snapshot.toString()));
  }
}
