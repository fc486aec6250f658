package dev.tidemark.flink.table;

import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.store.StoreNames;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.ListSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.MapSerializerSnapshot;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.RegisteredKeyValueStateBackendMetaInfo;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;
import org.apache.flink.runtime.state.ttl.TtlAwareSerializerSnapshot;
import org.apache.flink.runtime.state.ttl.TtlStateFactory;

/**
 * The serializers that wrote a state's rows in some key groups. Subtasks migrate a state only when
 * they register it, so after a rescale one subtask may have several schemas of it.
 *
 * @param hasTtl each value starts with the time of its write, and the state has a store of its own
 */
public record Schema(KeyGroupRange keyGroups, StateMetaInfoSnapshot meta, boolean hasTtl) {
  public static Schema of(KeyGroupRange keyGroups, StateMetaInfoSnapshot meta) {
    var state = stateSerializer(meta);
    TypeSerializerSnapshot<?> row =
        switch (Shape.of(meta)) {
          case LIST -> ((ListSerializerSnapshot<?>) state).getElementSerializerSnapshot();
          case MAP -> ((MapSerializerSnapshot<?, ?>) state).getValueSerializerSnapshot();
          default -> state;
        };
    boolean hasTtl =
        row instanceof TtlStateFactory.TtlSerializerSnapshot
            || (row instanceof TtlAwareSerializerSnapshot<?> aware && aware.isTtlEnabled());
    return new Schema(keyGroups, meta, hasTtl);
  }

  private static TypeSerializerSnapshot<?> stateSerializer(StateMetaInfoSnapshot meta) {
    return meta.getTypeSerializerSnapshot(
        StateMetaInfoSnapshot.CommonSerializerKeys.VALUE_SERIALIZER);
  }

  public int storeId() {
    return hasTtl ? RowKeys.stateId(meta.getName()) : StoreNames.MAIN;
  }

  /** Whether its serializer reads the rows of {@code other} as they are. */
  @SuppressWarnings("unchecked")
  public boolean reads(Schema other) {
    var own = (TypeSerializerSnapshot<Object>) stateSerializer(meta);
    return this == other
        || own.resolveSchemaCompatibility(
                (TypeSerializerSnapshot<Object>) stateSerializer(other.meta))
            .isCompatibleAsIs();
  }

  public <N> TypeSerializer<N> namespaceSerializer() {
    return new RegisteredKeyValueStateBackendMetaInfo<N, Object>(meta).getNamespaceSerializer();
  }
}
