package dev.tidemark.flink.table;

import dev.tidemark.flink.internals.VersionedCalls;
import dev.tidemark.flink.rows.Shape;
import org.apache.flink.api.common.typeutils.CompositeTypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.RegisteredKeyValueStateBackendMetaInfo;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;
import org.apache.flink.runtime.state.ttl.TtlStateFactory;

/**
 * The serializers that wrote a state's rows in some key groups. Subtasks migrate a state only when
 * they register it, so after a rescale one subtask may have several schemas of it.
 *
 * @param hasTtl each value starts with the time of its write
 * @param isUnparsed the rows are pieces of a savepoint's entries that could not be read. Only
 *     another savepoint can use them.
 */
public record Schema(
    KeyGroupRange keyGroups, StateMetaInfoSnapshot meta, boolean hasTtl, boolean isUnparsed) {
  public static Schema of(KeyGroupRange keyGroups, StateMetaInfoSnapshot meta) {
    var state = stateSerializer(meta);
    TypeSerializerSnapshot<?> row =
        switch (Shape.of(meta)) {
          case LIST -> nested(state, 0);
          case MAP -> nested(state, 1);
          default -> state;
        };
    boolean hasTtl =
        row instanceof TtlStateFactory.TtlSerializerSnapshot
            || VersionedCalls.isWrapperWithTtl(row);
    return new Schema(keyGroups, meta, hasTtl, false);
  }

  /** That of its key groups among {@code others}, which may be none. */
  public Schema within(KeyGroupRange others) {
    return new Schema(keyGroups.getIntersection(others), meta, hasTtl, isUnparsed);
  }

  public Schema asUnparsed() {
    return new Schema(keyGroups, meta, hasTtl, true);
  }

  private static TypeSerializerSnapshot<?> stateSerializer(StateMetaInfoSnapshot meta) {
    return meta.getTypeSerializerSnapshot(
        StateMetaInfoSnapshot.CommonSerializerKeys.VALUE_SERIALIZER);
  }

  /** Of the whole state's serializer, or of a queue's elements. */
  @SuppressWarnings("unchecked")
  <V> TypeSerializerSnapshot<V> values() {
    return (TypeSerializerSnapshot<V>) stateSerializer(meta);
  }

  /** Whether the whole state's new serializer reads its rows, with or without a TTL. */
  <V> TypeSerializerSchemaCompatibility<V> fit(TypeSerializer<V> wanted) {
    if (Shape.of(meta) != Shape.VALUE
        || hasTtl == wanted instanceof TtlStateFactory.TtlSerializer) {
      return new RegisteredKeyValueStateBackendMetaInfo<Object, V>(meta)
          .updateStateSerializer(wanted);
    }
    // Flink would take a value that is a list or a map for a state with a TTL in each element.
    return VersionedCalls.fitAcrossTtl(wanted.snapshotConfiguration(), values());
  }

  /**
   * A list has its elements' serializer; a map its keys' and values'; a TTL its time's and value's.
   */
  private static TypeSerializerSnapshot<?> nested(TypeSerializerSnapshot<?> outer, int index) {
    return ((CompositeTypeSerializerSnapshot<?, ?>) outer).getNestedSerializerSnapshots()[index];
  }

  /** Null for a queue. */
  @SuppressWarnings("unchecked")
  <N> TypeSerializerSnapshot<N> namespaces() {
    return (TypeSerializerSnapshot<N>)
        meta.getTypeSerializerSnapshot(
            StateMetaInfoSnapshot.CommonSerializerKeys.NAMESPACE_SERIALIZER);
  }

  @SuppressWarnings("unchecked")
  TypeSerializerSnapshot<Object> mapKeys() {
    return (TypeSerializerSnapshot<Object>) nested(stateSerializer(meta), 0);
  }

  /**
   * Equal for schemas with the very same serializers. It restores none, so their classes may be
   * gone.
   */
  Object fingerprint() {
    return meta instanceof RestoredMeta restored ? restored.original : meta;
  }

  public <N> TypeSerializer<N> namespaceSerializer() {
    return new RegisteredKeyValueStateBackendMetaInfo<N, Object>(meta).getNamespaceSerializer();
  }
}
