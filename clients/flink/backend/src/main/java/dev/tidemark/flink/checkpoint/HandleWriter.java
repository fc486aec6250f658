package dev.tidemark.flink.checkpoint;

import dev.tidemark.flink.store.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.memory.DataOutputViewStreamWrapper;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.CheckpointedStateScope;
import org.apache.flink.runtime.state.IncrementalKeyedStateHandle.HandleAndLocalPath;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.PlaceholderStreamStateHandle;
import org.apache.flink.runtime.state.filesystem.FileStateHandle;
import org.apache.flink.util.concurrent.FutureUtils;

/**
 * Describes durable snapshots to Flink, each as a file.
 *
 * @param newId the id of those that this checkpoint took. Flink has the others already.
 */
record HandleWriter(
    Stores stores,
    long checkpoint,
    SnapshotType type,
    Metadata<?> metadata,
    List<ShardSnapshot> snapshots,
    long newId) {
  KeyedStateHandle write(CheckpointStreamFactory streams, CloseableRegistry onCancel)
      throws Exception {
    var taken = snapshots.stream().filter(this::isNew).toList();
    FutureUtils.waitForAll(taken.stream().map(this::measure).toList()).get();
    var files = snapshots.stream().map(this::file).collect(Collectors.toList());
    List<HandleAndLocalPath> none = new ArrayList<>();

    var out = streams.createCheckpointStateOutputStream(CheckpointedStateScope.EXCLUSIVE);
    onCancel.registerCloseable(out);
    metadata.write(new DataOutputViewStreamWrapper(out));
    if (!onCancel.unregisterCloseable(out)) {
      throw new CancellationException();
    }
    var meta = out.closeAndGetHandle();

    long newBytes = meta.getStateSize() + taken.stream().mapToLong(it -> it.newBytes).sum();
    boolean isPrivate = type.isSavepoint();
    return new IncrementalRemoteKeyedStateHandle(
        UUID.randomUUID(),
        stores.layout.keyGroups(),
        checkpoint,
        isPrivate ? none : files,
        isPrivate ? files : none,
        meta,
        newBytes);
  }

  private boolean isNew(ShardSnapshot snapshot) {
    return snapshot.path.id() == newId;
  }

  private CompletableFuture<Void> measure(ShardSnapshot snapshot) {
    return stores
        .snapshots()
        .storedBytes(snapshot.path.partition())
        .thenAccept(bytes -> snapshot.storedBytes = bytes);
  }

  private HandleAndLocalPath file(ShardSnapshot snapshot) {
    var path = snapshot.path.toString();
    var file = new FileStateHandle(new Path(path), snapshot.storedBytes);
    // If this checkpoint is aborted, Flink may delete its files, but not what a placeholder names.
    return HandleAndLocalPath.of(
        isNew(snapshot)
            ? file
            : new PlaceholderStreamStateHandle(
                file.getStreamStateHandleID(), file.getStateSize(), false),
        path);
  }
}
