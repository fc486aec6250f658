package dev.tidemark.flink.comparison;

import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.KeyedStateStore;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.streaming.api.datastream.KeyedStream;

/** Flink 2 has two. */
final class StateApis {
  private StateApis() {}

  static List<StateApi> all() {
    return List.of(new StateApi(), new Async());
  }

  private static final class Async extends StateApi {
    private static final long serialVersionUID = 1;

    @Override
    boolean isAsync() {
      return true;
    }

    @Override
    <T, K> KeyedStream<T, K> enable(KeyedStream<T, K> keyed) {
      return keyed.enableAsyncState();
    }

    @Override
    void updateCount(
        RuntimeContext task,
        TypeSerializer<Long> counts,
        StateTtlConfig ttl,
        UnaryOperator<Long> next) {
      var descriptor = new ValueStateDescriptor<>("count", counts);
      if (ttl != null) {
        descriptor.enableTimeToLive(ttl);
      }
      var count = task.getState(descriptor);
      count.asyncValue().thenAccept(old -> count.asyncUpdate(next.apply(old)));
    }

    @Override
    String replaceLast(KeyedStateStore window, String result) {
      var last = window.getValueState(new ValueStateDescriptor<>("last", Types.STRING));
      var before = last.value();
      last.update(result);
      return before;
    }
  }
}
