package dev.tidemark.client.transport;

import dev.tidemark.client.Wire;

/** An owner's read of one partition. The fields mean what those of a {@link Wire.Read} do. */
public record PackedRead(
    Wire.Partition partition,
    long incarnation,
    long atLeast,
    int maxDeadRows,
    QueryList queries,
    boolean isCutOff) {
  /** The same read, of an owner that reaches its primary only through the standby. */
  public PackedRead cutOff() {
    return new PackedRead(partition, incarnation, atLeast, maxDeadRows, queries, true);
  }
}
