package dev.tidemark.flink.savepoint;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.JoinedSchema;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.CompositeKeySerializationUtils;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyValueStateIterator;

/**
 * Turns rows into a canonical savepoint's entries, with one scan of each key group. So its states
 * take turns, key by key. The format names the state again at each such change.
 */
final class CanonicalEntries implements KeyValueStateIterator {

  private final List<StateTable> tables;
  private final List<JoinedSchema> schemas;
  private final Map<Integer, Integer> statesById = new HashMap<>();
  private final int lastKeyGroup;
  private final int keyGroupBytes;
  private final IntFunction<RowIterator> scan;
  private final DataOutputSerializer out = new DataOutputSerializer(128);
  private RowIterator rows = RowIterator.of(List.of());

  /** The next row of this key group, or null. */
  private Row ahead;

  private int aheadState;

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
      IntFunction<RowIterator> scan)
      throws IOException {
    tables = List.copyOf(states.keySet());
    schemas = List.copyOf(states.values());
    this.keyGroupBytes = keyGroupBytes;
    this.scan = scan;
    tables.forEach(table -> statesById.put(table.id, statesById.size()));
    keyGroup = keyGroups.getStartKeyGroup() - 1;
    lastKeyGroup = keyGroups.getEndKeyGroup();
    next();
  }

  @Override
  public void next() throws IOException {
    isNewKeyGroup = ahead == null;
    while (ahead == null) {
      if (++keyGroup > lastKeyGroup) {
        key = null;
        return;
      }
      rows = scan.apply(keyGroup);
      take();
    }
    isNewState = isNewKeyGroup || state != aheadState;
    state = aheadState;
    var shape = tables.get(state).shape;
    var row = take();
    key = canonicalKey(row.key, shape);
    value = shape == Shape.LIST ? joinElements(row) : shape.toCanonical(row.value);
  }

  private Row take() {
    var row = ahead;
    do {
      ahead = rows.hasNext() ? toSave(rows.next()) : null;
    } while (ahead != null && ahead.value == null);
    return row;
  }

  /** It has no value if nothing of it is to be saved. */
  private Row toSave(Row stored) {
    aheadState = statesById.get(RowKeys.stateId(stored.key));
    var table = tables.get(aheadState);
    var row = table.shape.expand(stored);
    if (table.ttl().getCleanupStrategies().inFullSnapshot()) {
      row = row.withValue(table.shape.mapItems(row.value, it -> table.hasExpired(it) ? null : it));
    }
    return row.value == null ? row : schemas.get(aheadState).convert(keyGroup, row);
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
    var list = RowKeys.prefixOf(first.key);
    var elements = Elements.ofChunk(first.value);
    while (ahead != null && Arrays.equals(RowKeys.prefixOf(ahead.key), list)) {
      elements.addAll(Elements.ofChunk(take().value));
    }
    return elements.toCanonical();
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
