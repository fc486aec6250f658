package dev.tidemark.flink.table;

import dev.tidemark.flink.rows.RowKeys;
import dev.tidemark.flink.rows.Shape;
import dev.tidemark.flink.store.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.RegisteredPriorityQueueStateBackendMetaInfo;
import org.apache.flink.runtime.state.RegisteredStateMetaInfoBase;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;
import org.apache.flink.util.StateMigrationException;

/** A subtask's states: those that the job has registered, and those that it has only restored. */
public final class Catalog {
  private record Registered(RegisteredStateMetaInfoBase meta, StateTable table) {}

  /** A state's table, and the serializers that read it, which Flink may have reconfigured. */
  public record KeyedState<N, V>(
      StateTable table, TypeSerializer<N> namespaces, TypeSerializer<V> values) {}

  /** The same for timers. */
  public record Queue<T>(StateTable table, TypeSerializer<T> elements) {}

  private final Store store;
  private final TtlTimeProvider clock;
  private final Map<Integer, String> namesById = new TreeMap<>();
  private final Map<String, List<Schema>> restored = new HashMap<>();
  private final Map<String, Registered> registered = new HashMap<>();

  public Catalog(Store store, TtlTimeProvider clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Notes that some key groups have rows of this schema. */
  public void restore(Schema schema) {
    claimId(schema.meta().getName());
    restored.computeIfAbsent(schema.meta().getName(), name -> new ArrayList<>()).add(schema);
  }

  private void claimId(String name) {
    var other = namesById.putIfAbsent(RowKeys.stateId(name), name);
    if (other != null && !other.equals(name)) {
      throw new IllegalArgumentException(
          "the states %s and %s have the same hash: rename one".formatted(name, other));
    }
  }

  public Collection<String> names() {
    return namesById.values();
  }

  /** None for an unknown state. */
  public List<Schema> schemas(String name) {
    var state = registered.get(name);
    return state == null ? restored.getOrDefault(name, List.of()) : List.of(schema(state.meta));
  }

  private Schema schema(RegisteredStateMetaInfoBase meta) {
    return Schema.of(store.layout.keyGroups(), meta.snapshot());
  }

  /** The table that has the rows of one of {@link #schemas}. */
  public StateTable table(Schema schema) {
    var state = registered.get(schema.meta().getName());
    return state != null
        ? state.table
        : new StateTable(schema, store, StateTtlConfig.DISABLED, clock);
  }

  /** Checks the serializers against those of the state's rows, and migrates the rows if need be. */
  public <N, V> KeyedState<N, V> registerState(
      String name,
      StateDescriptor.Type type,
      TypeSerializer<N> namespaces,
      TypeSerializer<V> values,
      StateTtlConfig ttl)
      throws StateMigrationException {
    var plan = new MigrationPlan<>(name, type, namespaces, values, schemas(name));
    claimId(name);
    try {
      var table = register(plan.result, ttl);
      plan.carryOut(table, clock);
      // Reads hide what has expired, so the retention only frees the space.
      boolean cleansUp =
          table.hasTtl && ttl.isEnabled() && ttl.getCleanupStrategies().inRocksdbCompactFilter();
      store.setRetention(table.id, cleansUp ? ttl.getTimeToLive().toMillis() : 0);
      return new KeyedState<>(
          table, plan.result.getNamespaceSerializer(), plan.result.getStateSerializer());
    } catch (RuntimeException | Error e) {
      store.fail(e);
      throw e;
    }
  }

  /** Timers are keys, so they cannot be migrated. */
  public <T> Queue<T> registerQueue(String name, TypeSerializer<T> elements)
      throws StateMigrationException {
    for (var schema : schemas(name)) {
      if (Shape.of(schema.meta()) != Shape.QUEUE) {
        throw new StateMigrationException(
            name + " was a state, and cannot become a queue of timers");
      }
    }
    var serializer =
        Serializers.forKeys(
            "priority queue serializer of " + name,
            elements,
            schemas(name).stream().map(Schema::<T>values).toList());
    claimId(name);
    var meta = new RegisteredPriorityQueueStateBackendMetaInfo<>(name, serializer);
    return new Queue<>(register(meta, StateTtlConfig.DISABLED), serializer);
  }

  private StateTable register(RegisteredStateMetaInfoBase meta, StateTtlConfig ttl) {
    store.check();
    var table = new StateTable(schema(meta), store, ttl, clock);
    restored.remove(meta.getName());
    registered.put(meta.getName(), new Registered(meta, table));
    return table;
  }
}
