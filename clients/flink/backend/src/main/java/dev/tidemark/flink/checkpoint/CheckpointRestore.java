package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Wire;
import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.config.Shards;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.store.SnapshotRows;
import dev.tidemark.flink.store.Store;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.Schema;
import dev.tidemark.flink.table.Serializers;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.memory.DataInputViewStreamWrapper;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.util.StateMigrationException;

/** Restores a subtask from the handles of a checkpoint or a native savepoint. */
public final class CheckpointRestore<K> {
  /** What one earlier subtask has left. */
  private record Source<K>(Metadata<K> metadata, Map<Wire.Partition, Long> snapshots) {}

  private final List<Source<K>> sources = new ArrayList<>();

  /** Only reads the handles. */
  public CheckpointRestore(List<KeyedStateHandle> handles, ClassLoader userCode)
      throws IOException {
    for (var any : handles) {
      if (!(any instanceof IncrementalRemoteKeyedStateHandle handle)) {
        throw Metadata.foreign();
      }
      Metadata<K> metadata;
      try (var in = new BufferedInputStream(handle.getMetaDataStateHandle().openInputStream())) {
        metadata = Metadata.read(new DataInputViewStreamWrapper(in), userCode);
      }
      var snapshots = new HashMap<Wire.Partition, Long>();
      for (var entry : handle.getPrivateState()) {
        var snapshot = SnapshotPath.parse(entry.getLocalPath());
        snapshots.put(snapshot.partition(), snapshot.id());
      }
      sources.add(new Source<>(metadata, snapshots));
    }
  }

  /** Whether it is a checkpoint of the job with these ids, and not a savepoint. */
  public boolean wasTakenBy(SnapshotIds ids) {
    return sources.stream().anyMatch(it -> it.metadata.owner().equals(ids));
  }

  /**
   * Opens the shards at their snapshots. Rows are copied only if their layout, the job's name, the
   * operator's id or their shard's key groups have changed. Returns the serializer of keys to go on
   * with.
   */
  public TypeSerializer<K> restore(TypeSerializer<K> newKeys, Store store, Catalog catalog)
      throws StateMigrationException {
    var keys =
        Serializers.forKeys(
            "key serializer",
            newKeys,
            sources.stream()
                .map(it -> it.metadata.serializers().getKeySerializerSnapshot())
                .toList());

    var snapshots = new HashMap<Wire.Partition, Long>();
    for (var source : sources) {
      store.cache.statesWithPieces.addAll(source.metadata.statesWithPieces());
      var inPlace =
          store.layout.parts().stream()
              .filter(part -> isInPlace(source, store, part.keyGroups().getStartKeyGroup()))
              .map(Shards.Part::partition)
              .collect(Collectors.toSet());
      source.snapshots.forEach(
          (partition, id) -> {
            if (inPlace.contains(partition.getTask())) {
              snapshots.put(partition, id);
            }
          });
    }
    store.open(snapshots);
    for (var source : sources) {
      var schemas =
          source.metadata.schemas().stream()
              .map(whole -> whole.within(store.layout.keyGroups()))
              .filter(schema -> schema.keyGroups().getNumberOfKeyGroups() > 0)
              .toList();
      schemas.forEach(catalog::restore);
      if (source.metadata.hasOldRows()) {
        copyOldRows(source, schemas, store, catalog);
      } else {
        copyMovedRows(source, schemas, store, catalog);
      }
    }
    return keys;
  }

  /** Whether the key group stays in its partition, together with the same others. */
  private boolean isInPlace(Source<K> source, Store store, int keyGroup) {
    var earlier = source.metadata.layout();
    return !source.metadata.hasOldRows()
        && source.metadata.names().equals(store.names)
        && earlier.keyGroups().contains(keyGroup)
        && earlier.partOf(keyGroup).equals(store.layout.partOf(keyGroup));
  }

  private void copyMovedRows(Source<K> source, List<Schema> schemas, Store store, Catalog catalog) {
    var earlier = source.metadata.layout();
    for (int keyGroup : earlier.keyGroups().getIntersection(store.layout.keyGroups())) {
      if (isInPlace(source, store, keyGroup)) {
        continue;
      }
      var tables =
          schemas.stream()
              .filter(schema -> schema.keyGroups().contains(keyGroup))
              .map(catalog::table)
              .collect(Collectors.toMap(table -> table.id, table -> table));
      var partition = source.metadata.names().partition(earlier.partOf(keyGroup).partition());
      var snapshot = new SnapshotRows(store.snapshots(), partition, source.snapshots);
      try (var rows = snapshot.keyGroup(keyGroup)) {
        rows.forEachRemaining(row -> tables.get(RowKeys.stateId(row.key)).copy(keyGroup, row));
      }
    }
  }

  /** It also empties the job's stores of states with a TTL, whose rows would stay for ever. */
  private void copyOldRows(Source<K> source, List<Schema> schemas, Store store, Catalog catalog) {
    var names = source.metadata.names();
    var unused = new ArrayList<Wire.Partition>();
    for (var schema : schemas) {
      var table = catalog.table(schema);
      for (int keyGroup : schema.keyGroups()) {
        var part = source.metadata.layout().partOf(keyGroup);
        var partition = OldRows.partition(names, schema, part.partition());
        var snapshot = new SnapshotRows(store.snapshots(), partition, source.snapshots);
        try (var rows = snapshot.scan(OldRows.range(keyGroup, table.id))) {
          rows.forEachRemaining(row -> OldRows.copy(keyGroup, row, table));
        }
        if (schema.hasTtl() && keyGroup == part.keyGroups().getStartKeyGroup()) {
          unused.add(partition);
        }
      }
    }
    if (names.equals(store.names)) {
      store.empty(unused);
    }
  }
}
