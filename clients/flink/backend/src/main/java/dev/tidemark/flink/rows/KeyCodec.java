package dev.tidemark.flink.rows;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.CompositeKeySerializationUtils;

/**
 * Makes one state's row keys, on one thread. Before escaping, a key and its namespace are
 * serialized as in a canonical savepoint.
 */
public final class KeyCodec<K, N> {
  private final int stateId;
  private final Shape shape;
  private final TypeSerializer<K> keys;
  private final TypeSerializer<N> namespaces;
  private final boolean hasLengths;
  private final DataOutputSerializer out = new DataOutputSerializer(64);

  public KeyCodec(int stateId, Shape shape, TypeSerializer<K> keys, TypeSerializer<N> namespaces) {
    this.stateId = stateId;
    this.shape = shape;
    this.keys = keys;
    this.namespaces = namespaces;
    hasLengths = CompositeKeySerializationUtils.isAmbiguousKeyPossible(keys, namespaces);
  }

  /** See {@link RowKeys#prefix}. */
  public byte[] prefix(int keyGroup, K key, N namespace) {
    return prefix(new Codec().key(keyGroup, keys, key), namespace);
  }

  /** The same for a key that has been serialized. */
  public byte[] prefix(SerializedKey key, N namespace) {
    out.clear();
    try {
      out.write(key.bytes());
      if (hasLengths) {
        CompositeKeySerializationUtils.writeVariableIntBytes(key.bytes().length, out);
      }
      CompositeKeySerializationUtils.writeNameSpace(namespace, namespaces, out, hasLengths);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return RowKeys.prefix(key.keyGroup(), stateId, shape, out.getSharedBuffer(), 0, out.length());
  }

  public Tuple2<K, N> parse(byte[] rowKey) {
    return read(new DataInputDeserializer(RowKeys.keyAndNamespace(rowKey, shape)));
  }

  /** Reads a serialized key and namespace. */
  public Tuple2<K, N> read(DataInputDeserializer in) {
    try {
      K key = CompositeKeySerializationUtils.readKey(keys, in, hasLengths);
      return Tuple2.of(
          key, CompositeKeySerializationUtils.readNamespace(namespaces, in, hasLengths));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
