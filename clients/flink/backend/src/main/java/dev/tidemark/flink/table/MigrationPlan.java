package dev.tidemark.flink.table;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.runtime.state.RegisteredKeyValueStateBackendMetaInfo;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.apache.flink.util.StateMigrationException;

/** Finds the serializers that a state goes on with, and rewrites the rows that they cannot read. */
final class MigrationPlan<N, V> {
  final RegisteredKeyValueStateBackendMetaInfo<N, V> result;
  private final List<Schema> outdated = new ArrayList<>();
  private boolean changesType;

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
      if (schema.isUnparsed()) {
        throw new StateMigrationException(
            "the job's classes could not read the state %s when its savepoint was restored. Savepoints keep it as it was: restore a canonical one with the classes that wrote it"
                .formatted(name));
      }
    }
    var namespaces =
        Serializers.forKeys(
            "namespace serializer of " + name,
            newNamespaces,
            schemas.stream().map(Schema::<N>namespaces).toList());
    var values = chooseValues(name, newValues, schemas);
    if (type == StateDescriptor.Type.MAP) {
      values = withOldMapKeys(name, newValues, values, schemas);
    }
    result = new RegisteredKeyValueStateBackendMetaInfo<>(type, name, namespaces, values);
  }

  /** Takes the first serializer that spares some rows their rewrite, and notes the others. */
  private TypeSerializer<V> chooseValues(
      String name, TypeSerializer<V> wanted, List<Schema> schemas) throws StateMigrationException {
    TypeSerializer<V> chosen = null;
    for (var schema : schemas) {
      var fit = schema.fit(wanted);
      if (fit.isIncompatible()) {
        throw new StateMigrationException(
            "the new serializer of the state %s (%s) is incompatible with the one that wrote it"
                .formatted(name, wanted));
      }
      var reader = Serializers.reader(wanted, fit);
      changesType |= reader == null;
      chosen = chosen == null ? reader : chosen;
      if (reader == null || !Serializers.areSame(chosen, reader)) {
        outdated.add(schema);
      }
    }
    return chosen == null ? wanted : chosen;
  }

  /** A map's keys are part of the rows' keys, so they stay as they are when its values migrate. */
  @SuppressWarnings("unchecked")
  private static <V> TypeSerializer<V> withOldMapKeys(
      String name, TypeSerializer<V> wanted, TypeSerializer<V> chosen, List<Schema> schemas)
      throws StateMigrationException {
    var keys =
        Serializers.forKeys(
            "serializer of the keys in the map " + name,
            ((MapSerializer<Object, ?>) wanted).getKeySerializer(),
            schemas.stream().map(Schema::mapKeys).toList());
    return (TypeSerializer<V>)
        new MapSerializer<>(keys, ((MapSerializer<?, ?>) chosen).getValueSerializer());
  }

  /** Whether some rows have another type or TTL, and are not just written in another way. */
  boolean changesType() {
    return changesType;
  }

  /** A crash meanwhile does no harm, since the next attempt opens the checkpoint again. */
  void carryOut(StateTable table, TtlTimeProvider clock) {
    for (var schema : outdated) {
      var converter = new RowConverter(schema, result.getStateSerializer(), table.hasTtl, clock);
      for (int keyGroup : schema.keyGroups()) {
        table
            .rows(keyGroup)
            .forEachOrdered(
                row -> table.writeThrough(keyGroup, row.key, converter.convert(row.value)));
      }
    }
  }
}
