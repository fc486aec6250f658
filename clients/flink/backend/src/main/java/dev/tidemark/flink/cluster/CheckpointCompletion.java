package dev.tidemark.flink.cluster;

import dev.tidemark.flink.internals.VersionedCalls;
import java.io.IOException;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.state.CheckpointMetadataOutputStream;
import org.apache.flink.runtime.state.CompletedCheckpointStorageLocation;
import org.apache.flink.util.function.SupplierWithException;

/** Writes a {@code _metadata}, and removes its mark before Flink counts it as complete. */
final class CheckpointCompletion extends CheckpointMetadataOutputStream {
  private final CheckpointMetadataOutputStream metadata;
  private final SupplierWithException<CompletedCheckpointStorageLocation, IOException> finish;

  /** {@code finish} finalizes {@code metadata}. */
  CheckpointCompletion(
      CheckpointMetadataOutputStream metadata,
      SupplierWithException<CompletedCheckpointStorageLocation, IOException> finish) {
    this.metadata = metadata;
    this.finish = finish;
  }

  @Override
  public CompletedCheckpointStorageLocation closeAndFinalizeCheckpoint() throws IOException {
    return finish.get();
  }

  /**
   * Flink has this method from 2.2.2 and 2.3.1 on. With it, the metadata names a file that is in
   * another folder by its whole path.
   */
  public Path getExclusiveCheckpointDir() {
    return VersionedCalls.exclusiveDirectory(metadata);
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
