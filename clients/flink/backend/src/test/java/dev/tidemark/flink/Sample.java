package dev.tidemark.flink;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.streaming.api.operators.TimerHeapInternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;

/** States of each shape, with and without a TTL, and timers, through the synchronous API. */
final class Sample {
  static final int KEYS = 200;
  static final Duration TTL = Duration.ofHours(1);
  private static final List<String> NAMESPACES = List.of("", "\0\1");

  private final AbstractKeyedStateBackend<Integer> subtask;
  private final KeyGroupedInternalPriorityQueue<TimerHeapInternalTimer<Integer, String>> timers;

  Sample(AbstractKeyedStateBackend<Integer> subtask) {
    this.subtask = subtask;
    timers =
        subtask.create(
            "timers", new TimerSerializer<>(IntSerializer.INSTANCE, StringSerializer.INSTANCE));
  }

  private <S extends State> S state(String namespace, StateDescriptor<S, ?> descriptor)
      throws Exception {
    if (descriptor.getName().startsWith("expiring")) {
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(TTL).build());
    }
    return subtask.getPartitionedState(namespace, StringSerializer.INSTANCE, descriptor);
  }

  private interface Visitor {
    void visit(
        int key,
        String namespace,
        ValueState<Integer> value,
        ListState<String> list,
        MapState<Integer, String> map)
        throws Exception;
  }

  private void forEach(Visitor visitor) throws Exception {
    for (int key = 0; key < KEYS; key++) {
      if (!subtask
          .getKeyGroupRange()
          .contains(KeyGroupRangeAssignment.assignToKeyGroup(key, TestJob.KEY_GROUPS))) {
        continue;
      }
      subtask.setCurrentKey(key);
      for (var namespace : NAMESPACES) {
        for (var kind : List.of("plain", "expiring")) {
          visitor.visit(
              key,
              namespace,
              state(namespace, new ValueStateDescriptor<>(kind + " value", Integer.class)),
              state(namespace, new ListStateDescriptor<>(kind + " list", String.class)),
              state(
                  namespace, new MapStateDescriptor<>(kind + " map", Integer.class, String.class)));
        }
      }
    }
  }

  /** Changes every state of every key of the subtask. */
  Sample write(int round) throws Exception {
    forEach(
        (key, namespace, value, list, map) -> {
          value.update(key % 7 == round ? null : key + round);
          list.addAll(List.of("a,b", key + "/" + round));
          map.put(round, key % 3 == 0 ? null : namespace + key);
          map.remove(round - 2);
          timers.add(new TimerHeapInternalTimer<>(key - 100L * round, key, namespace));
        });
    return this;
  }

  /** All of it as text, by key. */
  SortedMap<Integer, String> read() throws Exception {
    var all = new TreeMap<Integer, String>();
    forEach(
        (key, namespace, value, list, map) -> {
          var items = new ArrayList<Object>();
          items.add(value.value());
          Objects.requireNonNullElse(list.get(), List.of()).forEach(items::add);
          map.entries().forEach(entry -> items.add(entry.getKey() + "=" + entry.getValue()));
          all.merge(key, items.toString(), String::concat);
        });
    try (var iterator = timers.iterator()) {
      iterator.forEachRemaining(
          timer -> all.merge(timer.getKey(), timer.toString(), String::concat));
    }
    return all;
  }
}
