package dev.tidemark.flink.comparison;

import java.io.Serializable;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.KeyedStateStore;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.streaming.api.datastream.KeyedStream;

/** The calls by which the compared job uses state. This class makes the synchronous ones. */
class StateApi implements Serializable {
  private static final long serialVersionUID = 1;

  boolean isAsync() {
    return false;
  }

  <T, K> KeyedStream<T, K> enable(KeyedStream<T, K> keyed) {
    return keyed;
  }

  /** {@code ttl} is null for none. */
  void updateCount(
      RuntimeContext task,
      TypeSerializer<Long> counts,
      StateTtlConfig ttl,
      UnaryOperator<Long> next)
      throws Exception {
    var descriptor = new ValueStateDescriptor<>("count", counts);
    if (ttl != null) {
      descriptor.enableTimeToLive(ttl);
    }
    var count = task.getState(descriptor);
    count.update(next.apply(count.value()));
  }

  /** Returns the result before this one. */
  String replaceLast(KeyedStateStore window, String result) throws Exception {
    var last = window.getState(new ValueStateDescriptor<>("last", Types.STRING));
    var before = last.value();
    last.update(result);
    return before;
  }

  @Override
  public String toString() {
    return isAsync() ? "async" : "sync";
  }
}
