package dev.tidemark.flink.savepoint;

import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Schema;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.runtime.state.RegisteredKeyValueStateBackendMetaInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns one state's entries in a canonical savepoint into rows.
 *
 * <p>Only deserializing tells where a list's element ends, or a map's key starts. That may fail for
 * a state that the job no longer uses. Its entries are then kept unsplit, in rows that {@link
 * CanonicalEntries} turns into the same bytes.
 */
final class StateLoader {
  private static final Logger LOG = LoggerFactory.getLogger(StateLoader.class);

  private final StateTable table;
  private final TypeSerializer<?> keys;
  private final int keyGroupBytes;
  private Schema schema;

  /** It restores each serializer at its first use. Null for a queue. */
  private final RegisteredKeyValueStateBackendMetaInfo<?, ?> serializers;

  StateLoader(Schema schema, StateTable table, TypeSerializer<?> keys, int keyGroupBytes) {
    this.schema = schema;
    this.table = table;
    this.keys = keys.duplicate();
    this.keyGroupBytes = keyGroupBytes;
    serializers =
        table.shape == Shape.QUEUE
            ? null
            : new RegisteredKeyValueStateBackendMetaInfo<>(schema.meta());
  }

  /** That of the rows so far. */
  Schema schema() {
    return schema;
  }

  void load(int keyGroup, byte[] key, byte[] value) {
    switch (table.shape) {
      case VALUE ->
          table.writeThrough(
              keyGroup, prefix(keyGroup, key, key.length), Shape.VALUE.fromCanonical(value));
      case QUEUE -> table.writeThrough(keyGroup, split(keyGroup, key, keyGroupBytes), new byte[0]);
      case MAP -> {
        int start = parse(() -> mapKeyStart(key)).orElse(key.length);
        table.writeThrough(keyGroup, split(keyGroup, key, start), value);
      }
      case LIST -> {
        var elements = new Elements();
        int start = 0;
        for (int end : parse(() -> elementEnds(value)).orElse(new int[] {value.length})) {
          elements.add(Arrays.copyOfRange(value, start, end));
          start = end + 1;
        }
        table.append(keyGroup, new CacheKey(prefix(keyGroup, key, key.length)), elements);
      }
    }
  }

  /** Empty from the first failure on. */
  private <T> Optional<T> parse(Callable<T> parser) {
    try {
      return schema.isUnparsed() ? Optional.empty() : Optional.of(parser.call());
    } catch (Exception | LinkageError e) {
      LOG.warn("Cannot read the state {}. It is kept, but the job cannot use it.", table.name, e);
      schema = schema.asUnparsed();
      return Optional.empty();
    }
  }

  private int mapKeyStart(byte[] key) {
    var in = new DataInputDeserializer(key, keyGroupBytes, key.length - keyGroupBytes);
    new KeyCodec<>(table.id, table.shape, keys, serializers.getNamespaceSerializer()).read(in);
    return in.getPosition();
  }

  private int[] elementEnds(byte[] list) throws IOException {
    var elements = Shape.LIST.rowSerializer(serializers.getStateSerializer());
    var ends = IntStream.builder();
    for (var in = new DataInputDeserializer(list); in.available() > 0; ) {
      elements.deserialize(in);
      ends.add(in.getPosition());
      if (in.available() > 0 && (in.readByte() != Elements.DELIMITER || in.available() == 0)) {
        throw new IOException("an element does not end where the next one begins");
      }
    }
    return ends.build().toArray();
  }

  private byte[] prefix(int keyGroup, byte[] key, int end) {
    return RowKeys.prefix(keyGroup, table.id, table.shape, key, keyGroupBytes, end);
  }

  private byte[] split(int keyGroup, byte[] key, int suffixStart) {
    return RowKeys.withSuffix(prefix(keyGroup, key, suffixStart), key, suffixStart, key.length);
  }
}
