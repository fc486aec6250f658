package dev.tidemark.flink.cluster;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStorageLocationReference;

/**
 * The id that the JobManager has chosen for all snapshots of one checkpoint or savepoint. It
 * reaches the subtasks in the barrier, in front of Flink's own reference to the storage location.
 */
public record ChosenId(long id, CheckpointStorageLocationReference location) {
  /** "TDMK". */
  private static final int MAGIC = 0x54444d4b;

  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /**
   * The barrier's id if it is of the same kind as {@code own}, and otherwise that. The kinds differ
   * if a TaskManager's {@code tidemark.native-savepoints} is not the JobManager's.
   */
  public static long orElse(CheckpointOptions barrier, long own) {
    return parse(barrier.getTargetLocation())
        .map(ChosenId::id)
        .filter(id -> SnapshotIds.number(id) == SnapshotIds.number(own))
        .orElse(own);
  }

  static Optional<ChosenId> parse(CheckpointStorageLocationReference reference) {
    var bytes = reference.getReferenceBytes();
    var header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || header.getInt() != MAGIC) {
      return Optional.empty();
    }
    var rest = Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
    var location =
        rest.length == 0
            ? CheckpointStorageLocationReference.getDefault()
            : new CheckpointStorageLocationReference(rest);
    return Optional.of(new ChosenId(header.getLong(), location));
  }

  CheckpointStorageLocationReference toReference() {
    var rest = location.getReferenceBytes();
    var bytes = ByteBuffer.allocate(HEADER_BYTES + rest.length);
    return new CheckpointStorageLocationReference(
        bytes.putInt(MAGIC).putLong(id).put(rest).array());
  }
}
