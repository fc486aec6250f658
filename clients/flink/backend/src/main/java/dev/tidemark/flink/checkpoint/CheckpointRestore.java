package dev.tidemark.flink.checkpoint;

import dev.tidemark.client.Snapshots;
import dev.tidemark.client.Wire;
import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.config.Shards;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.store.StoreNames;
import dev.tidemark.flink.store.Stores;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.Schema;
import dev.tidemark.flink.table.Serializers;
import dev.tidemark.flink.table.StateTable;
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
   * Opens the stores at their snapshots. Rows are copied only if the job's name, the operator's id
   * or their shard's key groups have changed. Returns the serializer of keys to go on with.
   */
  public TypeSerializer<K> restore(TypeSerializer<K> newKeys, Stores stores, Catalog catalog)
      throws StateMigrationException {
    var keys =
        Serializers.forKeys(
            "key serializer",
            newKeys,
            sources.stream()
                .map(it -> it.metadata.serializers().getKeySerializerSnapshot())
                .toList());
    var retentionsMs = new HashMap<>(Map.of(StoreNames.MAIN, 0L));
    var snapshots = new HashMap<Wire.Partition, Long>();
    for (var source : sources) {
      source
          .metadata
          .retentionsMs()
          .forEach((storeId, ms) -> retentionsMs.merge(storeId, ms, CheckpointRestore::longer));
      var inPlace =
          stores.layout.parts().stream()
              .filter(part -> isInPlace(source, stores, part.keyGroups().getStartKeyGroup()))
              .map(Shards.Part::partition)
              .collect(Collectors.toSet());
      source.snapshots.forEach(
          (partition, id) -> {
            if (inPlace.contains(partition.getTask())) {
              snapshots.put(partition, id);
            }
          });
    }
    stores.open(retentionsMs, snapshots);
    for (var source : sources) {
      for (var whole : source.metadata.schemas()) {
        var schema = whole.within(stores.layout.keyGroups());
        if (schema.keyGroups().getNumberOfKeyGroups() > 0) {
          catalog.restore(schema);
        }
        for (int keyGroup : schema.keyGroups()) {
          if (!isInPlace(source, stores, keyGroup)) {
            copy(source, schema, keyGroup, stores.snapshots(), catalog.table(schema));
          }
        }
      }
    }
    return keys;
  }

  /** Subtasks differ if only some have registered a state since its TTL changed. 0 is for ever. */
  private static long longer(long oneMs, long otherMs) {
    return oneMs == 0 || otherMs == 0 ? 0 : Math.max(oneMs, otherMs);
  }

  /** Whether the key group stays in its partition, together with the same others. */
  private boolean isInPlace(Source<K> source, Stores stores, int keyGroup) {
    var earlier = source.metadata.layout();
    return source.metadata.names().equals(stores.names)
        && earlier.keyGroups().contains(keyGroup)
        && earlier.partOf(keyGroup).equals(stores.layout.partOf(keyGroup));
  }

  private void copy(
      Source<K> source, Schema schema, int keyGroup, Snapshots snapshots, StateTable table) {
    var part = source.metadata.layout().partOf(keyGroup);
    var partition = source.metadata.names().partition(schema.storeId(), part.partition());
    long snapshot = source.snapshots.getOrDefault(partition, Snapshots.EMPTY);
    try (var rows = snapshots.scan(partition, snapshot, RowKeys.range(keyGroup, table.id))) {
      rows.forEachRemaining(row -> table.copy(keyGroup, row.key, row.value));
    }
  }
}
