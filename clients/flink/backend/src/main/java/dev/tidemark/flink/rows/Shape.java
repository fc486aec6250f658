package dev.tidemark.flink.rows;

import dev.tidemark.client.Row;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;

/** What a state keeps for each key and namespace. It decides how its rows look. */
public enum Shape {
  /** One row: a value, reducing or aggregating state. */
  VALUE,
  /** A row for each element. Its key ends with the offset of its write. */
  LIST,
  /**
   * A row for each entry. Its value starts with a byte that is 1 for null. See also {@link
   * LongMapKeys}.
   */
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

  /** Where the serialized object starts in a row's value. */
  public int valueOffset() {
    return this == MAP ? 1 : 0;
  }

  /** Whether the row is a map's entry with the value null. */
  public boolean isNull(byte[] value) {
    return this == MAP && (value[0] & 1) != 0;
  }

  /** A stored row as it was written. */
  public Row expand(Row stored) {
    return this == MAP ? LongMapKeys.expand(stored) : stored;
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
