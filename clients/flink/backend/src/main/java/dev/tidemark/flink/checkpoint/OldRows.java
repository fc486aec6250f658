package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Wire;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.LongKeys;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.store.StoreNames;
import dev.tidemark.flink.table.Schema;
import dev.tidemark.flink.table.StateTable;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * Reads the rows of checkpoints up to version 2. A state with a TTL had a store of its own.
 *
 * <pre>
 * value  group  state  escaped(key, namespace)                             the value
 * list   group  state  escaped(key, namespace)  00 01  offset              one element
 * map    group  state  escaped(key, namespace)  00 01  the entry's key     flags, the value
 * timer  group  state                           00 01  time, key, ...      nothing
 * </pre>
 *
 * <p>Only maps had {@link LongKeys}, whose values had the entry's key without the map's prefix.
 */
final class OldRows {
  private static final int HEADER_BYTES = RowKeys.KEY_GROUP_BYTES + Integer.BYTES;

  private OldRows() {}

  static Wire.Partition partition(StoreNames names, Schema schema, int shard) {
    var main = names.partition(shard);
    var suffix = ".ttl-" + HexFormat.of().toHexDigits(RowKeys.stateId(schema.meta().getName()));
    return schema.hasTtl() ? main.toBuilder().setStore(main.getStore() + suffix).build() : main;
  }

  /** All rows of a state in a key group. */
  static Range range(int keyGroup, int stateId) {
    var group = RowKeys.states(keyGroup).start();
    return Range.prefix(ByteBuffer.allocate(HEADER_BYTES).put(group).putInt(stateId).array());
  }

  /** Rows must come in order. */
  static void copy(int keyGroup, Row stored, StateTable table) {
    var row = table.shape == Shape.MAP ? LongKeys.expand(stored, suffixStart(stored)) : stored;
    int suffixStart = suffixStart(row);
    int end = table.shape == Shape.VALUE ? suffixStart : suffixStart - 2;
    var owner = RowKeys.unescape(row.key, HEADER_BYTES, end);
    var prefix = RowKeys.prefix(keyGroup, table.id, table.shape, owner, 0, owner.length);
    if (table.shape == Shape.LIST) {
      table.append(keyGroup, new CacheKey(prefix), Elements.of(row.value));
    } else {
      var key = RowKeys.withSuffix(prefix, row.key, suffixStart, row.key.length);
      table.writeThrough(keyGroup, key, table.shape.fromCanonical(row.value));
    }
  }

  private static int suffixStart(Row row) {
    return Prefix.escaped(row.key).length;
  }
}
