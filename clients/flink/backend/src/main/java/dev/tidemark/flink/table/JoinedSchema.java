package dev.tidemark.flink.table;

import dev.tidemark.client.Row;
import dev.tidemark.flink.rows.Shape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.flink.runtime.state.RegisteredKeyValueStateBackendMetaInfo;
import org.apache.flink.runtime.state.RegisteredPriorityQueueStateBackendMetaInfo;
import org.apache.flink.runtime.state.metainfo.StateMetaInfoSnapshot;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.apache.flink.util.FlinkRuntimeException;
import org.apache.flink.util.StateMigrationException;

/**
 * One schema for all of a state's rows, since a canonical savepoint cannot have more. A state has
 * several after a scale-in, until the job registers it.
 */
public final class JoinedSchema {
  private final Map<Integer, RowConverter> convertersByKeyGroup = new HashMap<>();
  private StateMetaInfoSnapshot meta;

  /** Throws if they differ in their type, since nothing tells which is the newer. */
  public JoinedSchema(List<Schema> schemas) {
    meta = RestoredMeta.toSave(schemas.get(0).meta());
    var distinct =
        List.copyOf(
            schemas.stream()
                .collect(Collectors.toMap(Schema::fingerprint, it -> it, (first, same) -> first))
                .values());
    if (distinct.size() == 1) {
      return;
    }
    try {
      if (Shape.of(meta) == Shape.QUEUE) {
        joinQueues(distinct);
      } else {
        joinStates(distinct, schemas);
      }
    } catch (StateMigrationException e) {
      throw new FlinkRuntimeException(
          "only a part of the state "
              + meta.getName()
              + " is migrated to its new serializer, which a canonical savepoint cannot express. Register the state in open(), and restart the job",
          e);
    }
  }

  private void joinQueues(List<Schema> distinct) throws StateMigrationException {
    var snapshots = distinct.stream().map(Schema::values).toList();
    for (var snapshot : snapshots) {
      var timers =
          Serializers.forKeys("serializer of timers", snapshot.restoreSerializer(), snapshots);
      meta = new RegisteredPriorityQueueStateBackendMetaInfo<>(meta.getName(), timers).snapshot();
    }
  }

  /** The job's own serializers are unknown, so those of each schema must do in their place. */
  private void joinStates(List<Schema> distinct, List<Schema> all) throws StateMigrationException {
    RegisteredKeyValueStateBackendMetaInfo<Object, Object> joined = null;
    for (var schema : distinct) {
      var own = new RegisteredKeyValueStateBackendMetaInfo<>(schema.meta());
      var plan =
          new MigrationPlan<>(
              own.getName(),
              own.getStateType(),
              own.getNamespaceSerializer(),
              own.getStateSerializer(),
              all);
      if (plan.changesType()) {
        throw new StateMigrationException("its rows differ in their type or TTL");
      }
      joined = plan.result;
    }
    meta = joined.snapshot();
    for (var schema : all) {
      var converter =
          new RowConverter(
              schema, joined.getStateSerializer(), schema.hasTtl(), TtlTimeProvider.DEFAULT);
      schema.keyGroups().forEach(keyGroup -> convertersByKeyGroup.put(keyGroup, converter));
    }
  }

  public StateMetaInfoSnapshot meta() {
    return meta;
  }

  /** The row as {@link #meta} describes it. Its value is null if it has become none. */
  public Row convert(int keyGroup, Row row) {
    var converter = convertersByKeyGroup.get(keyGroup);
    return converter == null ? row : row.withValue(converter.convert(row.value));
  }
}
