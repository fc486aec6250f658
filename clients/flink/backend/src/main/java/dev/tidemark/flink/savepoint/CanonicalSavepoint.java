package dev.tidemark.flink.savepoint;

import dev.tidemark.client.Snapshots;
import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.store.SnapshotSet;
import dev.tidemark.flink.store.Stores;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.StateTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.CompositeKeySerializationUtils;
import org.apache.flink.runtime.state.FullSnapshotResources;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyValueStateIterator;
import org.apache.flink.runtime.state.StreamCompressionDecorator;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;

/** What Flink writes a canonical savepoint from: snapshots that last until it has read them. */
public final class CanonicalSavepoint<K> implements FullSnapshotResources<K> {
  private final Stores stores;
  private final TypeSerializer<K> keys;
  private final int keyGroupBytes;
  private final StreamCompressionDecorator compression;
  private final List<StateMetaInfoSnapshot> metas = new ArrayList<>();
  private final List<StateTable> tables = new ArrayList<>();
  private final SnapshotSet snapshots;

  /** Call it on the task's thread. */
  public CanonicalSavepoint(
      Stores stores,
      Catalog catalog,
      TypeSerializer<K> keys,
      int maxParallelism,
      StreamCompressionDecorator compression,
      long snapshotId) {
    this.stores = stores;
    this.keys = keys.duplicate();
    this.compression = compression;
    keyGroupBytes =
        CompositeKeySerializationUtils.computeRequiredBytesInKeyGroupPrefix(maxParallelism);
    for (var name : catalog.names()) {
      var schemas = catalog.schemas(name);
      if (!schemas.stream().allMatch(schemas.get(0)::reads)) {
        throw new IllegalStateException(
            "only a part of the state "
                + name
                + " is migrated to its new serializer, which a canonical savepoint cannot express. Register the state in open(), and restart the job");
      }
      metas.add(schemas.get(0).meta());
      tables.add(catalog.table(schemas.get(0)));
    }
    snapshots = new SnapshotSet(stores.shards(), snapshotId);
  }

  @Override
  public KeyValueStateIterator createKVStateIterator() throws IOException {
    snapshots.await();
    var ids = snapshots.ids();
    return new CanonicalEntries(
        tables,
        getKeyGroupRange(),
        keyGroupBytes,
        (table, keyGroup) -> {
          var partition = table.shard(keyGroup).id;
          var rows =
              stores
                  .snapshots()
                  .scan(
                      partition,
                      ids.getOrDefault(partition, Snapshots.EMPTY),
                      RowKeys.range(keyGroup, table.id));
          return table.ttl().getCleanupStrategies().inFullSnapshot()
              ? rows.filter(row -> !table.hasExpired(row.value))
              : rows;
        });
  }

  @Override
  public List<StateMetaInfoSnapshot> getMetaInfoSnapshots() {
    return metas;
  }

  @Override
  public KeyGroupRange getKeyGroupRange() {
    return stores.layout.keyGroups();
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
