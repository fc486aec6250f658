package dev.tidemark.flink.checkpoint;

import dev.tidemark.flink.store.SnapshotSet;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.util.IOUtils;

/** A checkpoint's asynchronous part. Unless Flink gets its handle, it releases its snapshots. */
final class PendingSnapshot extends FutureTask<SnapshotResult<KeyedStateHandle>>
    implements Closeable {
  private final SnapshotSet snapshots;
  private final CloseableRegistry openStreams;
  private final CloseableRegistry backend;

  private PendingSnapshot(
      Callable<KeyedStateHandle> work,
      SnapshotSet snapshots,
      CloseableRegistry openStreams,
      CloseableRegistry backend) {
    super(() -> SnapshotResult.of(work.call()));
    this.snapshots = snapshots;
    this.openStreams = openStreams;
    this.backend = backend;
  }

  /** It is cancelled when {@code backend} is closed. */
  static PendingSnapshot start(
      SnapshotSet snapshots,
      HandleWriter handle,
      CheckpointStreamFactory streams,
      CloseableRegistry backend)
      throws IOException {
    var openStreams = new CloseableRegistry();
    Callable<KeyedStateHandle> work =
        () -> {
          snapshots.await();
          return handle.write(snapshots.paths(), streams, openStreams);
        };
    var pending = new PendingSnapshot(work, snapshots, openStreams, backend);
    backend.registerCloseable(pending);
    return pending;
  }

  @Override
  public void close() {
    cancel(true);
  }

  @Override
  protected void done() {
    backend.unregisterCloseable(this);
    IOUtils.closeQuietly(openStreams);
    try {
      get();
    } catch (CancellationException | ExecutionException | InterruptedException e) {
      snapshots.release();
    }
  }
}
