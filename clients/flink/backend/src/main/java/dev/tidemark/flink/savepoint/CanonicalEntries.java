package dev.tidemark.flink.savepoint;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.JoinedSchema;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.CompositeKeySerializationUtils;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyValueStateIterator;

/** Turns rows into a canonical savepoint's entries, in the order of key group and state. */
final class CanonicalEntries implements KeyValueStateIterator {
  static final byte LIST_DELIMITER = ',';

  private final List<StateTable> tables;
  private final List<JoinedSchema> schemas;
  private final int lastKeyGroup;
  private final int keyGroupBytes;
  private final BiFunction<StateTable, Integer, RowIterator> scan;
  private final DataOutputSerializer out = new DataOutputSerializer(128);
  private RowIterator rows = RowIterator.of(List.of());

  /** The next row of this state and key group, or null. */
  private Row ahead;

  private int keyGroup;
  private int state = -1;
  private boolean isNewKeyGroup;
  private boolean isNewState;
  private byte[] key;
  private byte[] value;

  CanonicalEntries(
      Map<StateTable, JoinedSchema> states,
      KeyGroupRange keyGroups,
      int keyGroupBytes,
      BiFunction<StateTable, Integer, RowIterator> scan)
      throws IOException {
    tables = List.copyOf(states.keySet());
    schemas = List.copyOf(states.values());
    this.keyGroupBytes = keyGroupBytes;
    this.scan = scan;
    keyGroup = keyGroups.getStartKeyGroup();
    lastKeyGroup = keyGroups.getEndKeyGroup();
    if (!tables.isEmpty()) {
      next();
      isNewKeyGroup = true;
    }
  }

  @Override
  public void next() throws IOException {
    isNewKeyGroup = false;
    isNewState = ahead == null;
    while (ahead == null) {
      if (++state == tables.size()) {
        state = 0;
        isNewKeyGroup = true;
        if (++keyGroup > lastKeyGroup) {
          key = null;
          return;
        }
      }
      rows = scan.apply(tables.get(state), keyGroup);
      take();
    }
    var shape = tables.get(state).shape;
    var row = take();
    key = canonicalKey(row.key, shape);
    value = shape == Shape.LIST ? joinElements(row) : row.value;
  }

  private Row take() {
    var row = ahead;
    var shape = tables.get(state).shape;
    do {
      ahead =
          rows.hasNext() ? schemas.get(state).convert(keyGroup, shape.expand(rows.next())) : null;
    } while (ahead != null && ahead.value == null);
    return row;
  }

  private byte[] canonicalKey(byte[] rowKey, Shape shape) throws IOException {
    out.clear();
    CompositeKeySerializationUtils.writeKeyGroup(keyGroup, keyGroupBytes, out);
    out.write(RowKeys.keyAndNamespace(rowKey, shape));
    if (shape != Shape.LIST) {
      int start = RowKeys.suffixStart(rowKey);
      out.write(rowKey, start, rowKey.length - start);
    }
    return out.getCopyOfBuffer();
  }

  private byte[] joinElements(Row first) throws IOException {
    var list = Prefix.escaped(first.key);
    out.clear();
    out.write(first.value);
    while (ahead != null && Prefix.escaped(ahead.key).equals(list)) {
      out.write(LIST_DELIMITER);
      out.write(take().value);
    }
    return out.getCopyOfBuffer();
  }

  @Override
  public int keyGroup() {
    return keyGroup;
  }

  @Override
  public byte[] key() {
    return key;
  }

  @Override
  public byte[] value() {
    return value;
  }

  @Override
  public int kvStateId() {
    return state;
  }

  @Override
  public boolean isNewKeyValueState() {
    return isNewState;
  }

  @Override
  public boolean isNewKeyGroup() {
    return isNewKeyGroup;
  }

  @Override
  public boolean isValid() {
    return key != null;
  }

  @Override
  public void close() {
    rows.close();
  }
}
