package dev.tidemark.flink.savepoint;

import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RestoredMeta;
import dev.tidemark.flink.table.Schema;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.memory.DataInputViewStreamWrapper;
import org.apache.flink.runtime.state.CompositeKeySerializationUtils;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupsStateHandle;
import org.apache.flink.runtime.state.KeyedBackendSerializationProxy;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.StateSerializerProvider;
import org.apache.flink.runtime.state.restore.FullSnapshotRestoreOperation;
import org.apache.flink.runtime.state.restore.SavepointRestoreResult;
import org.apache.flink.util.StateMigrationException;

/** Writes the entries of a canonical savepoint into an empty store. */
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
        load(parts.next(), (KeyGroupsStateHandle) handle, userCode);
      }
    }
    return keys.currentSchemaSerializer();
  }

  private void load(SavepointRestoreResult part, KeyGroupsStateHandle handle, ClassLoader userCode)
      throws IOException, StateMigrationException {
    try (var groups = part.getRestoredKeyGroups()) {
      var loaders = new ArrayList<StateLoader>();
      for (var meta : states(handle, userCode)) {
        var schema = Schema.of(handle.getKeyGroupRange(), meta);
        loaders.add(
            new StateLoader(
                schema, catalog.table(schema), keys.currentSchemaSerializer(), keyGroupBytes));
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
      loaders.forEach(loader -> catalog.restore(loader.schema()));
    }
  }

  private static List<RestoredMeta> states(KeyGroupsStateHandle handle, ClassLoader userCode)
      throws IOException {
    try (var in =
        new DataInputViewStreamWrapper(new BufferedInputStream(handle.openInputStream()))) {
      return RestoredMeta.readAll(new KeyedBackendSerializationProxy<>(userCode), in, userCode);
    }
  }
}
