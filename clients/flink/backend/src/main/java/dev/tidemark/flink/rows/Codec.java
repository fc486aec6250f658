package dev.tidemark.flink.rows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/** Serializes with buffers that it reuses, so it is for one thread. */
public final class Codec {
  private final DataOutputSerializer out = new DataOutputSerializer(128);
  private final DataInputDeserializer in = new DataInputDeserializer();

  /** A row's value, or one element of a list. */
  public <T> byte[] value(Shape shape, TypeSerializer<T> serializer, T value) {
    out.clear();
    write(shape, serializer, value);
    return out.getCopyOfBuffer();
  }

  public <T> Elements elements(TypeSerializer<T> serializer, List<T> list) {
    out.clear();
    var ends = new int[list.size()];
    int index = 0;
    for (T element : list) {
      write(Shape.LIST, serializer, element);
      ends[index++] = out.length();
    }
    return new Elements(out.getCopyOfBuffer(), ends);
  }

  private <T> void write(Shape shape, TypeSerializer<T> serializer, T value) {
    try {
      if (shape != Shape.MAP) {
        Objects.requireNonNull(value, "a list state cannot hold null");
      }
      if (shape.valueOffset() > 0) {
        out.writeBoolean(value == null);
      }
      if (value != null) {
        serializer.serialize(value, out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A record's key. */
  public <K> SerializedKey key(int keyGroup, TypeSerializer<K> serializer, K key) {
    return new SerializedKey(keyGroup, value(Shape.QUEUE, serializer, key));
  }

  /** The key of a map's entry, or of a timer. */
  public <T> byte[] key(byte[] prefix, TypeSerializer<T> serializer, T suffix) {
    out.clear();
    try {
      serializer.serialize(suffix, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return RowKeys.withSuffix(prefix, out.getSharedBuffer(), 0, out.length());
  }

  /** The object in a row's value. Null for no row. */
  public <T> T readValue(Shape shape, TypeSerializer<T> serializer, byte[] value) {
    return value == null || shape.isNull(value)
        ? null
        : read(
            serializer,
            value,
            shape.valueOffset(),
            shape.valueOffset() > 0 ? LongKeys.valueEnd(value) : value.length);
  }

  /** Adds the objects in {@code elements} to {@code list}. */
  public <T> void readElements(TypeSerializer<T> serializer, Elements elements, List<T> list) {
    for (int index = 0; index < elements.size(); index++) {
      list.add(read(serializer, elements.bytes, elements.start(index), elements.start(index + 1)));
    }
  }

  public <T> T read(TypeSerializer<T> serializer, byte[] bytes, int from) {
    return read(serializer, bytes, from, bytes.length);
  }

  private <T> T read(TypeSerializer<T> serializer, byte[] bytes, int from, int to) {
    in.setBuffer(bytes, from, to - from);
    try {
      return serializer.deserialize(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
