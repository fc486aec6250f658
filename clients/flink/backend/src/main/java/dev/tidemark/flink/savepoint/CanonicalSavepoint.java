package dev.tidemark.flink.savepoint;

import dev.tidemark.flink.store.SnapshotRows;
import dev.tidemark.flink.store.SnapshotSet;
import dev.tidemark.flink.store.Store;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.JoinedSchema;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.CompositeKeySerializationUtils;
import org.apache.flink.runtime.state.FullSnapshotResources;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyValueStateIterator;
import org.apache.flink.runtime.state.StreamCompressionDecorator;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;

/** What Flink writes a canonical savepoint from: snapshots that last until it has read them. */
public final class CanonicalSavepoint<K> implements FullSnapshotResources<K> {
  private final Store store;
  private final TypeSerializer<K> keys;
  private final int keyGroupBytes;
  private final StreamCompressionDecorator compression;
  private final Map<StateTable, JoinedSchema> tables = new LinkedHashMap<>();
  private final SnapshotSet snapshots;

  /** Call it on the task's thread. */
  public CanonicalSavepoint(
      Store store,
      Catalog catalog,
      TypeSerializer<K> keys,
      int maxParallelism,
      StreamCompressionDecorator compression,
      long snapshotId) {
    this.store = store;
    this.keys = keys.duplicate();
    this.compression = compression;
    keyGroupBytes =
        CompositeKeySerializationUtils.computeRequiredBytesInKeyGroupPrefix(maxParallelism);
    for (var name : catalog.names()) {
      var schemas = catalog.schemas(name);
      tables.put(catalog.table(schemas.get(0)), new JoinedSchema(schemas));
    }
    snapshots = new SnapshotSet(store.shards(), snapshotId);
  }

  @Override
  public KeyValueStateIterator createKVStateIterator() throws IOException {
    snapshots.await();
    var ids = snapshots.ids();
    return new CanonicalEntries(
        tables,
        getKeyGroupRange(),
        keyGroupBytes,
        keyGroup ->
            new SnapshotRows(store.snapshots(), store.shard(keyGroup).id, ids).keyGroup(keyGroup));
  }

  @Override
  public List<StateMetaInfoSnapshot> getMetaInfoSnapshots() {
    return tables.values().stream().map(JoinedSchema::meta).toList();
  }

  @Override
  public KeyGroupRange getKeyGroupRange() {
    return store.layout.keyGroups();
  }

  @Override
  public TypeSerializer<K> getKeySerializer() {
    return keys;
  }

  @Override
  public StreamCompressionDecorator getStreamCompressionDecorator() {
    return compression;
  }

  @Override
  public void release() {
    snapshots.release();
  }
}
