package dev.tidemark.flink.cluster;

import java.io.IOException;
import org.apache.flink.runtime.state.CheckpointMetadataOutputStream;
import org.apache.flink.runtime.state.CompletedCheckpointStorageLocation;

/**
 * Writes a checkpoint's {@code _metadata}, and removes its mark before Flink counts it as complete.
 */
final class CheckpointCompletion extends CheckpointMetadataOutputStream {
  private final CheckpointMetadataOutputStream metadata;
  private final ReleaseMark mark;
  private final Runnable onComplete;

  CheckpointCompletion(
      CheckpointMetadataOutputStream metadata, ReleaseMark mark, Runnable onComplete) {
    this.metadata = metadata;
    this.mark = mark;
    this.onComplete = onComplete;
  }

  @Override
  public CompletedCheckpointStorageLocation closeAndFinalizeCheckpoint() throws IOException {
    var files = metadata.closeAndFinalizeCheckpoint();
    mark.delete();
    onComplete.run();
    return new CompletedLocation.Own(files, mark);
  }

  @Override
  public void write(int value) throws IOException {
    metadata.write(value);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    metadata.write(bytes, from, length);
  }

  @Override
  public long getPos() throws IOException {
    return metadata.getPos();
  }

  @Override
  public void flush() throws IOException {
    metadata.flush();
  }

  @Override
  public void sync() throws IOException {
    metadata.sync();
  }

  @Override
  public void close() throws IOException {
    metadata.close();
  }
}
