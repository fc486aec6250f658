package dev.tidemark.flink.checkpoint;

import dev.tidemark.flink.cluster.SnapshotIds;
import dev.tidemark.flink.config.Shards;
import dev.tidemark.flink.store.Store;
import dev.tidemark.flink.store.StoreNames;
import dev.tidemark.flink.table.Catalog;
import dev.tidemark.flink.table.RestoredMeta;
import dev.tidemark.flink.table.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.KeyedBackendSerializationProxy;

/**
 * A handle's meta stream: all that a restore needs beside the snapshots. It is stored data.
 *
 * @param hasOldRows its snapshots have {@link OldRows}
 * @param owner those of the job whose checkpoint it is. None for a savepoint.
 */
record Metadata<K>(
    StoreNames names,
    Shards layout,
    boolean hasOldRows,
    Set<Integer> statesWithPieces,
    SnapshotIds owner,
    List<Schema> schemas,
    KeyedBackendSerializationProxy<K> serializers) {
  /** "TDMK". */
  private static final int MAGIC = 0x54444d4b;

  /** Also stands for the layout of rows. */
  private static final int VERSION = 3;

  private static final KeyGroupRange ALL_KEY_GROUPS =
      KeyGroupRange.of(0, KeyGroupRangeAssignment.UPPER_BOUND_MAX_PARALLELISM - 1);

  /** Call it on the task's thread. */
  static <K> Metadata<K> of(
      Store store, Catalog catalog, TypeSerializer<K> keys, SnapshotIds owner) {
    var schemas = catalog.names().stream().flatMap(name -> catalog.schemas(name).stream()).toList();
    var serializers =
        new KeyedBackendSerializationProxy<>(
            keys, schemas.stream().map(Schema::meta).map(RestoredMeta::toSave).toList(), false);
    return new Metadata<>(
        store.names,
        store.layout,
        false,
        Set.copyOf(store.cache.statesWithPieces),
        owner,
        schemas,
        serializers);
  }

  void write(DataOutputView out) throws IOException {
    out.writeInt(MAGIC);
    out.writeInt(VERSION);
    out.writeUTF(names.job());
    out.writeUTF(names.operator());
    write(layout.keyGroups(), out);
    out.writeInt(layout.groupsPerShard());
    out.writeInt(layout.sparePartition());
    out.writeInt(statesWithPieces.size());
    for (int stateId : statesWithPieces) {
      out.writeInt(stateId);
    }
    out.writeInt(owner.jobTag());
    serializers.write(out);
    for (var schema : schemas) {
      write(schema.keyGroups(), out);
      out.writeBoolean(schema.hasTtl());
      out.writeBoolean(schema.isUnparsed());
    }
  }

  private static void write(KeyGroupRange keyGroups, DataOutputView out) throws IOException {
    out.writeInt(keyGroups.getStartKeyGroup());
    out.writeInt(keyGroups.getEndKeyGroup());
  }

  private static KeyGroupRange readKeyGroups(DataInputView in) throws IOException {
    return KeyGroupRange.of(in.readInt(), in.readInt());
  }

  static <K> Metadata<K> read(DataInputView in, ClassLoader userCode) throws IOException {
    if (in.readInt() != MAGIC) {
      throw foreign();
    }
    int version = in.readInt();
    if (version < 1 || version > VERSION) {
      throw new IOException(
          "the checkpoint has version " + version + ", which needs a newer tidemark-flink jar");
    }
    var names = new StoreNames(in.readUTF(), in.readUTF());
    // Version 1 had only whole shards.
    var layout =
        version == 1
            ? new Shards(ALL_KEY_GROUPS, in.readInt(), 0)
            : new Shards(readKeyGroups(in), in.readInt(), in.readInt());
    boolean hasOldRows = version <= 2;
    var statesWithPieces = new TreeSet<Integer>();
    for (int left = in.readInt(); left > 0; left--) {
      if (hasOldRows) {
        // A store's id and its retention.
        in.skipBytesToRead(Integer.BYTES + Long.BYTES);
      } else {
        statesWithPieces.add(in.readInt());
      }
    }
    var owner = new SnapshotIds(in.readInt());
    var serializers = new KeyedBackendSerializationProxy<K>(userCode);
    var schemas = new ArrayList<Schema>();
    for (var meta : RestoredMeta.readAll(serializers, in, userCode)) {
      schemas.add(
          new Schema(readKeyGroups(in), meta, in.readBoolean(), version > 1 && in.readBoolean()));
    }
    return new Metadata<>(names, layout, hasOldRows, statesWithPieces, owner, schemas, serializers);
  }

  static IOException foreign() {
    return new IOException(
        "another state backend took this checkpoint or native savepoint. To move a job to Tidemark, take a canonical savepoint");
  }
}
