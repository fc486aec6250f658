package dev.tidemark.flink.async;

import dev.tidemark.flink.table.Catalog;
import org.apache.flink.api.common.state.StateDescriptor.Type;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.ReducingStateDescriptor;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.api.common.state.v2.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.runtime.state.ttl.TtlStateFactory;
import org.apache.flink.runtime.state.v2.AbstractValueState;
import org.apache.flink.util.StateMigrationException;

/**
 * Makes a subtask's async states. Each is registered as the synchronous API would register it, so a
 * job keeps its state when it changes the API.
 *
 * <p>Flink's TTL wrappers for this API are not used. Their serializer differs from the synchronous
 * one, and some of their methods give wrong answers.
 */
public record AsyncStates<K>(
    Catalog catalog, RecordsInFlight<K> records, BatchExecutor executor, Overlap overlap) {
  public <N, V> State create(
      N defaultNamespace, TypeSerializer<N> namespaces, StateDescriptor<V> descriptor)
      throws StateMigrationException {
    var ttl = descriptor.getTtlConfig();
    if (ttl.getUpdateType() == StateTtlConfig.UpdateType.OnReadAndWrite) {
      throw new UnsupportedOperationException(
          "the state "
              + descriptor.getStateId()
              + " has a TTL with OnReadAndWrite, which async state does not offer");
    }
    var type = Type.valueOf(descriptor.getType().name());
    var state =
        catalog.registerState(
            descriptor.getStateId(), type, namespaces, stateSerializer(descriptor), ttl);
    overlap.noteState(descriptor.getStateId());
    var handler = new CallHandler<>(records, executor, overlap, state, defaultNamespace);
    var values = descriptor.getSerializer();
    return switch (descriptor.getType()) {
      case VALUE -> new AbstractValueState<K, N, V>(handler, values);
      case LIST -> new MergingListState<>(handler, descriptor.getStateId(), values);
      case MAP -> new PagingMapState<K, N, Object, V>(handler, values);
      case REDUCING ->
          new AtomicReducingState<>(
              handler, ((ReducingStateDescriptor<V>) descriptor).getReduceFunction(), values);
      case AGGREGATING ->
          new AtomicAggregatingState<>(
              handler,
              ((AggregatingStateDescriptor<?, V, ?>) descriptor).getAggregateFunction(),
              values);
    };
  }

  private static TypeSerializer<?> stateSerializer(StateDescriptor<?> descriptor) {
    TypeSerializer<?> row = descriptor.getSerializer();
    if (descriptor.getTtlConfig().isEnabled()) {
      row = new TtlStateFactory.TtlSerializer<>(LongSerializer.INSTANCE, row);
    }
    return switch (descriptor.getType()) {
      case LIST -> new ListSerializer<>(row);
      case MAP ->
          new MapSerializer<>(((MapStateDescriptor<?, ?>) descriptor).getUserKeySerializer(), row);
      default -> row;
    };
  }
}
