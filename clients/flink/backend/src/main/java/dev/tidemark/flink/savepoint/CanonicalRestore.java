package dev.tidemark.flink.savepoint;

import dev.tidemark.flink.rows.KeyCodec;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.Schema;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.runtime.state.CompositeKeySerializationUtils;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.RegisteredKeyValueStateBackendMetaInfo;
import org.apache.flink.runtime.state.StateSerializerProvider;
import org.apache.flink.runtime.state.restore.FullSnapshotRestoreOperation;
import org.apache.flink.runtime.state.restore.SavepointRestoreResult;
import org.apache.flink.util.StateMigrationException;

/** Writes the entries of a canonical savepoint into empty stores. */
public final class CanonicalRestore<K> {
  private final Catalog catalog;
  private final int keyGroupBytes;
  private final StateSerializerProvider<K> keys;

  public CanonicalRestore(Catalog catalog, TypeSerializer<K> newKeys, int maxParallelism) {
    this.catalog = catalog;
    keyGroupBytes =
        CompositeKeySerializationUtils.computeRequiredBytesInKeyGroupPrefix(maxParallelism);
    keys = StateSerializerProvider.fromNewRegisteredSerializer(newKeys);
  }

  /** Returns the serializer of keys to go on with. */
  public TypeSerializer<K> restore(
      List<KeyedStateHandle> handles, KeyGroupRange keyGroups, ClassLoader userCode)
      throws IOException, StateMigrationException {
    var own =
        handles.stream().map(it -> it.getIntersection(keyGroups)).filter(Objects::nonNull).toList();
    try (var parts = new FullSnapshotRestoreOperation<>(keyGroups, userCode, own, keys).restore()) {
      for (var handle : own) {
        load(parts.next(), handle.getKeyGroupRange());
      }
    }
    return keys.currentSchemaSerializer();
  }

  private void load(SavepointRestoreResult part, KeyGroupRange keyGroups)
      throws IOException, StateMigrationException {
    try (var groups = part.getRestoredKeyGroups()) {
      var loaders = new ArrayList<Loader>();
      for (var meta : part.getStateMetaInfoSnapshots()) {
        var schema = Schema.of(keyGroups, meta);
        catalog.restore(schema);
        loaders.add(loader(schema, catalog.table(schema)));
      }
      while (groups.hasNext()) {
        var group = groups.next();
        try (var entries = group.getKeyGroupEntries()) {
          while (entries.hasNext()) {
            var entry = entries.next();
            loaders
                .get(entry.getKvStateId())
                .load(group.getKeyGroupId(), entry.getKey(), entry.getValue());
          }
        }
      }
    }
  }

  private interface Loader {
    void load(int keyGroup, byte[] key, byte[] value) throws IOException;
  }

  private Loader loader(Schema schema, StateTable table) {
    return switch (table.shape) {
      case VALUE ->
          (keyGroup, key, value) ->
              table.put(keyGroup, prefix(table, keyGroup, key, key.length), value);
      case QUEUE ->
          (keyGroup, key, value) ->
              table.put(keyGroup, split(table, keyGroup, key, keyGroupBytes), new byte[0]);
      case MAP -> mapLoader(schema, table);
      case LIST -> listLoader(schema, table);
    };
  }

  /** Only deserializing tells where an entry's own key starts. */
  private Loader mapLoader(Schema schema, StateTable table) {
    var codec =
        new KeyCodec<>(
            table.id, table.shape, keys.currentSchemaSerializer(), schema.namespaceSerializer());
    return (keyGroup, key, value) -> {
      var in = new DataInputDeserializer(key, keyGroupBytes, key.length - keyGroupBytes);
      codec.read(in);
      table.put(keyGroup, split(table, keyGroup, key, in.getPosition()), value);
    };
  }

  /** The same for the end of each element, which one byte of delimiter follows. */
  private Loader listLoader(Schema schema, StateTable table) {
    var elements =
        Shape.LIST.rowSerializer(
            new RegisteredKeyValueStateBackendMetaInfo<>(schema.meta()).getStateSerializer());
    return (keyGroup, key, value) -> {
      var prefix = prefix(table, keyGroup, key, key.length);
      var in = new DataInputDeserializer();
      for (int start = 0; start < value.length; start = in.getPosition() + 1) {
        in.setBuffer(value, start, value.length - start);
        elements.deserialize(in);
        table.append(keyGroup, prefix, Arrays.copyOfRange(value, start, in.getPosition()));
      }
    };
  }

  private byte[] prefix(StateTable table, int keyGroup, byte[] key, int end) {
    return RowKeys.prefix(keyGroup, table.id, table.shape, key, keyGroupBytes, end);
  }

  private byte[] split(StateTable table, int keyGroup, byte[] key, int suffixStart) {
    return RowKeys.withSuffix(
        prefix(table, keyGroup, key, suffixStart), key, suffixStart, key.length);
  }
}
