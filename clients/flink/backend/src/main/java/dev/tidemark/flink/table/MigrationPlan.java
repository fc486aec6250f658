package dev.tidemark.flink.table;

import dev.tidemark.flink.rows.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.RegisteredKeyValueStateBackendMetaInfo;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;
import org.apache.flink.runtime.state.ttl.TtlAwareSerializer;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.apache.flink.util.StateMigrationException;

/** Finds the serializers that a state goes on with, and rewrites the rows that they cannot read. */
public final class MigrationPlan<N, V> {
  private final TypeSerializer<N> namespaces;
  private final TypeSerializer<V> values;

  /** Each with the serializer that wrote it. */
  private final Map<Schema, TypeSerializer<V>> outdated = new IdentityHashMap<>();

  MigrationPlan(
      String name,
      StateDescriptor.Type type,
      TypeSerializer<N> newNamespaces,
      TypeSerializer<V> newValues,
      List<Schema> schemas)
      throws StateMigrationException {
    for (var schema : schemas) {
      var oldType =
          schema.meta().getOption(StateMetaInfoSnapshot.CommonOptionsKeys.KEYED_STATE_TYPE);
      if (!type.name().equals(oldType)) {
        throw new StateMigrationException(
            "the state %s was of the type %s, and cannot become %s".formatted(name, oldType, type));
      }
    }
    namespaces =
        keySerializer(
            "namespace serializer of " + name,
            newNamespaces,
            snapshots(schemas, StateMetaInfoSnapshot.CommonSerializerKeys.NAMESPACE_SERIALIZER));
    var chosen = newValues;
    for (var schema : schemas) {
      var old = new RegisteredKeyValueStateBackendMetaInfo<N, V>(schema.meta());
      var fit = old.updateStateSerializer(chosen);
      if (fit.isIncompatible()) {
        throw new StateMigrationException(
            "the new serializer of the state %s (%s) is incompatible with the one that wrote it"
                .formatted(name, newValues));
      } else if (fit.isCompatibleWithReconfiguredSerializer() && schema == schemas.get(0)) {
        chosen = fit.getReconfiguredSerializer();
      } else if (!readsAsItIs(chosen, fit)) {
        outdated.put(schema, old.getPreviousStateSerializer());
      }
    }
    values = chosen;
  }

  private static <T> boolean readsAsItIs(
      TypeSerializer<T> serializer, TypeSerializerSchemaCompatibility<T> fit) {
    return fit.isCompatibleAsIs()
        || (fit.isCompatibleWithReconfiguredSerializer()
            && fit.getReconfiguredSerializer().equals(serializer));
  }

  @SuppressWarnings("unchecked")
  static <T> List<TypeSerializerSnapshot<T>> snapshots(
      List<Schema> schemas, StateMetaInfoSnapshot.CommonSerializerKeys which) {
    return schemas.stream()
        .map(it -> (TypeSerializerSnapshot<T>) it.meta().getTypeSerializerSnapshot(which))
        .toList();
  }

  /**
   * For a part of rows' keys, which cannot be migrated: a serializer that writes the same bytes.
   */
  public static <T> TypeSerializer<T> keySerializer(
      String what, TypeSerializer<T> wanted, List<TypeSerializerSnapshot<T>> earlier)
      throws StateMigrationException {
    var chosen = wanted;
    for (var snapshot : earlier) {
      var fit = chosen.snapshotConfiguration().resolveSchemaCompatibility(snapshot);
      if (fit.isCompatibleWithReconfiguredSerializer()) {
        chosen = fit.getReconfiguredSerializer();
      } else if (!fit.isCompatibleAsIs()) {
        throw new StateMigrationException(
            "the new %s (%s) must be compatible with the old one, without a migration"
                .formatted(what, wanted));
      }
    }
    return chosen;
  }

  TypeSerializer<N> namespaces() {
    return namespaces;
  }

  TypeSerializer<V> values() {
    return values;
  }

  /** A crash meanwhile does no harm, since the next attempt opens the checkpoint again. */
  void carryOut(Function<Schema, StateTable> sources, StateTable target, TtlTimeProvider clock) {
    outdated.forEach(
        (schema, oldValues) -> {
          var source = sources.apply(schema);
          var converter = converter(target, oldValues, clock);
          for (int keyGroup : schema.keyGroups()) {
            // A state that gains or loses its TTL moves to another store.
            boolean moves = source.shard(keyGroup) != target.shard(keyGroup);
            source
                .rows(keyGroup)
                .forEachOrdered(
                    row -> {
                      var value = converter.apply(row.value);
                      source.put(keyGroup, row.key, moves ? null : value);
                      if (moves) {
                        target.copy(keyGroup, row.key, value);
                      }
                    });
          }
        });
  }

  private UnaryOperator<byte[]> converter(
      StateTable table, TypeSerializer<V> oldValues, TtlTimeProvider clock) {
    var shape = table.shape;
    var from = ttlAware(shape.rowSerializer(oldValues));
    var to = ttlAware(shape.rowSerializer(values));
    var codec = new Codec();
    var out = new DataOutputSerializer(128);
    return value -> {
      if (shape.isNull(value)) {
        return value;
      }
      try {
        out.clear();
        out.write(value, 0, shape.valueOffset());
        to.migrateValueFromPriorSerializer(
            from, () -> codec.readValue(shape, from, value), out, clock);
        return out.getCopyOfBuffer();
      } catch (IOException e) {
        throw new UncheckedIOException("could not migrate the state " + table.name, e);
      }
    };
  }

  @SuppressWarnings("unchecked")
  private static TtlAwareSerializer<Object, ?> ttlAware(TypeSerializer<Object> serializer) {
    return (TtlAwareSerializer<Object, ?>) TtlAwareSerializer.wrapTtlAwareSerializer(serializer);
  }
}
