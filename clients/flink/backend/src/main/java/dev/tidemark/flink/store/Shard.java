package dev.tidemark.flink.store;

import dev.tidemark.client.Partition;
import dev.tidemark.client.Wire;
import dev.tidemark.flink.cache.CachedRows;

/** One open partition. Its rows are reached only through the cache, which has the latest writes. */
public final class Shard {
  public final Wire.Partition id;
  public final CachedRows rows;
  final Partition partition;
  private final boolean beganEmpty;

  Shard(Partition partition, CachedRows rows, boolean beganEmpty) {
    id = partition.id();
    this.partition = partition;
    this.rows = rows;
    this.beganEmpty = beganEmpty;
  }

  /** Throws if the ownership has ended. */
  public void check() {
    rows.check();
  }

  /** Since it was opened. It rises with every write that leaves the cache. */
  public long writtenBytes() {
    return rows.writtenBytes();
  }

  public long epoch() {
    return partition.epoch();
  }

  public long tailBytes() {
    return partition.tailBytes();
  }

  /** Whether it has never had a row, and so needs no snapshot. The cache must have been flushed. */
  boolean isUntouched() {
    return beganEmpty && writtenBytes() == 0;
  }
}
