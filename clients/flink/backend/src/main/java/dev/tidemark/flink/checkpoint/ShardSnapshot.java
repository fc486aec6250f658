package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Snapshots;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.store.Shard;

/** One shard's snapshot. Later checkpoints share it for as long as the shard is idle. */
final class ShardSnapshot {
  final SnapshotPath path;

  /** What was written between the shard's last checkpoint and this one. */
  final long newBytes;

  /** The size of its files, for Flink's statistics. Known once it is durable. */
  volatile long storedBytes;

  private final long writtenBytes;
  private boolean isConfirmed;

  /** {@code last} may be null. */
  ShardSnapshot(Shard shard, long id, ShardSnapshot last) {
    path = new SnapshotPath(shard.id, id);
    writtenBytes = shard.writtenBytes();
    newBytes = writtenBytes - (last == null ? 0 : last.writtenBytes);
  }

  /** Its checkpoint has completed. The mark is for external readers: no restore depends on it. */
  void confirm(Snapshots snapshots) {
    isConfirmed = true;
    snapshots.markComplete(path.partition(), path.id(), false);
  }

  /** Whether Flink is sure to know it, and the shard has not changed since. */
  boolean standsFor(Shard shard) {
    return isConfirmed && writtenBytes == shard.writtenBytes();
  }
}
