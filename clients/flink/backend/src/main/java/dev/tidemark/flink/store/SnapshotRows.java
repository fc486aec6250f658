package dev.tidemark.flink.store;

import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.Snapshots;
import dev.tidemark.client.Wire;
import dev.tidemark.flink.rows.LargeValues;
import dev.tidemark.flink.rows.RowKeys;
import java.util.ArrayDeque;
import java.util.Map;

/** Reads one partition's snapshot. Its calls wait for a node. */
public record SnapshotRows(Snapshots snapshots, Wire.Partition partition, long id) {
  /** A partition that {@code ids} lacks has no rows. */
  public SnapshotRows(
      Snapshots snapshots, Wire.Partition partition, Map<Wire.Partition, Long> ids) {
    this(snapshots, partition, ids.getOrDefault(partition, Snapshots.EMPTY));
  }

  public RowIterator scan(Range range) {
    return snapshots.scan(partition, id, range);
  }

  /** The rows of all states of a key group, key by key, and then its timers. Each is whole. */
  public RowIterator keyGroup(int keyGroup) {
    var ranges = new ArrayDeque<>(RowKeys.statesAndTimers(keyGroup));
    return RowIterator.concat(() -> ranges.isEmpty() ? null : scan(ranges.remove()))
        .map(this::whole);
  }

  private Row whole(Row stored) {
    if (LargeValues.piecesOf(stored.value) == 0) {
      return stored;
    }
    try (var pieces = scan(Range.prefix(RowKeys.piecesPrefix(stored.key)))) {
      var value = LargeValues.join(stored.value, pieces);
      if (value == null) {
        throw LargeValues.missingPieces();
      }
      return stored.withValue(value);
    }
  }
}
