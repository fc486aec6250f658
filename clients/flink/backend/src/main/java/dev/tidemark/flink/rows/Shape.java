package dev.tidemark.flink.rows;

import dev.tidemark.client.Row;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;

/**
 * What a state keeps for each key and namespace. It decides how its rows look. But for a timer's,
 * each row's value starts with a byte of flags, and may be cut into {@link LargeValues}' pieces.
 * See also {@link LongKeys}.
 */
public enum Shape {
  /** One row: a value, reducing or aggregating state. */
  VALUE,
  /** A row for each {@link Elements#chunk}. Its key ends with the offset of its first write. */
  LIST,
  /** A row for each entry. Its flags are 1 for null. */
  MAP,
  /** A row for each timer, with an empty value. */
  QUEUE;

  public static Shape of(StateMetaInfoSnapshot meta) {
    if (meta.getBackendStateType() == StateMetaInfoSnapshot.BackendStateType.PRIORITY_QUEUE) {
      return QUEUE;
    }
    var type = meta.getOption(StateMetaInfoSnapshot.CommonOptionsKeys.KEYED_STATE_TYPE);
    return switch (StateDescriptor.Type.valueOf(type)) {
      case LIST -> LIST;
      case MAP -> MAP;
      default -> VALUE;
    };
  }

  /** Where the serialized object starts in an item: a row's value, or one element of a list. */
  public int valueOffset() {
    return this == LIST || this == QUEUE ? 0 : 1;
  }

  /** An item as a canonical savepoint has it. */
  public byte[] toCanonical(byte[] item) {
    return this == VALUE ? Arrays.copyOfRange(item, 1, item.length) : item;
  }

  public byte[] fromCanonical(byte[] item) {
    return this == VALUE ? RowKeys.withSuffix(new byte[1], item, 0, item.length) : item;
  }

  /** Replaces each item of a row's value, or drops it for null. Null if none is left. */
  public byte[] mapItems(byte[] value, UnaryOperator<byte[]> next) {
    if (this != LIST) {
      return next.apply(value);
    }
    var kept = new Elements();
    Elements.ofChunk(value)
        .forEach(
            element -> {
              var replaced = next.apply(element);
              if (replaced != null) {
                kept.add(replaced);
              }
            });
    return kept.size() == 0 ? null : kept.chunk(0, kept.size());
  }

  /** Whether the row is a map's entry with the value null. */
  public boolean isNull(byte[] value) {
    return this == MAP && (value[0] & 1) != 0;
  }

  /** A stored row as it was written. */
  public Row expand(Row stored) {
    var row = this == LIST ? stored : LongKeys.expand(stored, 0);
    return this == QUEUE && row != stored ? row.withValue(new byte[0]) : row;
  }

  /** The serializer of one row's value, from that of the whole state. */
  @SuppressWarnings("unchecked")
  public <T> TypeSerializer<T> rowSerializer(TypeSerializer<?> state) {
    return (TypeSerializer<T>)
        switch (this) {
          case LIST -> ((ListSerializer<?>) state).getElementSerializer();
          case MAP -> ((MapSerializer<?, ?>) state).getValueSerializer();
          default -> state;
        };
  }
}
