package dev.tidemark.flink;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.streaming.api.operators.TimerHeapInternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;

/**
 * States and timers with the longest keys that 30b3ca48 took for each shape, and up to 4 bytes
 * less. A fixture has its rows, so {@link #write} must not change.
 */
final class LongestKeys {
  private static final int KEY = 7;

  // The longest namespaces.
  private static final int OF_VALUES = 16_372;
  private static final int OF_LISTS = 16_362;
  private static final int OF_SHORT_ENTRIES = 16_368;
  private static final int OF_LONG_ENTRIES = 16_242;
  private static final int OF_TIMERS = 16_362;

  private final AbstractKeyedStateBackend<Integer> subtask;
  private final KeyGroupedInternalPriorityQueue<TimerHeapInternalTimer<Integer, String>> timers;
  private final int moreBytes;

  /** All keys but those of lists get {@code moreBytes}. */
  LongestKeys(AbstractKeyedStateBackend<Integer> subtask, int moreBytes) {
    this.subtask = subtask;
    this.moreBytes = moreBytes;
    timers =
        subtask.create(
            "timers", new TimerSerializer<>(IntSerializer.INSTANCE, StringSerializer.INSTANCE));
  }

  private <S extends State> S state(int length, StateDescriptor<S, ?> descriptor) throws Exception {
    if (descriptor.getName().startsWith("expiring")) {
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Sample.TTL).build());
    }
    return subtask.getPartitionedState("n".repeat(length), StringSerializer.INSTANCE, descriptor);
  }

  /** Changes every state, unless {@code round} is 0. Returns them all as text. */
  private List<Object> visit(int round) throws Exception {
    subtask.setCurrentKey(KEY);
    var all = new ArrayList<Object>();
    for (int less = 0; less < 5; less++) {
      visit("plain ", less, round, all);
      visit("expiring ", less, round, all);
      if (round > 0) {
        var namespace = "n".repeat(OF_TIMERS + moreBytes - less);
        timers.add(new TimerHeapInternalTimer<>(10L * round + less, KEY, namespace));
        timers.remove(new TimerHeapInternalTimer<>(10L * (round - 2) + less, KEY, namespace));
      }
    }
    return all;
  }

  private void visit(String kind, int less, int round, List<Object> all) throws Exception {
    int more = moreBytes - less;
    var value = state(OF_VALUES + more, new ValueStateDescriptor<>(kind + "value", String.class));
    var list = state(OF_LISTS - less, new ListStateDescriptor<>(kind + "list", Integer.class));
    if (round > 0) {
      value.update(less == round ? null : (less + "/" + round).repeat(less == 0 ? 30_000 : 1));
      list.add(round);
    }
    all.add(value.value());
    Objects.requireNonNullElse(list.get(), List.of()).forEach(all::add);
    visitMap(kind + "map", OF_SHORT_ENTRIES + more, 1, round, all);
    visitMap(kind + "map of long keys", OF_LONG_ENTRIES + more, 20_000, round, all);
  }

  private void visitMap(String name, int length, int keyBytes, int round, List<Object> all)
      throws Exception {
    var map = state(length, new MapStateDescriptor<>(name, String.class, Integer.class));
    if (round > 0) {
      map.put(String.valueOf(round).repeat(keyBytes), length);
      map.remove(String.valueOf((round + 8) % 10).repeat(keyBytes));
    }
    var entries = new TreeSet<String>();
    for (var entry : map.entries()) {
      entries.add(entry.getKey() + "=" + entry.getValue() + "=" + map.get(entry.getKey()));
    }
    all.add(entries);
  }

  LongestKeys write(int round) throws Exception {
    visit(round);
    return this;
  }

  /** With each state's keys as the backend lists them, and the timers as they fire. */
  List<Object> read() throws Exception {
    var all = visit(0);
    for (var name : List.of("plain value", "expiring map", "plain map of long keys")) {
      try (var keys = subtask.getKeysAndNamespaces(name)) {
        all.add(new TreeSet<>(keys.map(Object::toString).toList()));
      }
    }
    var fired = new ArrayList<TimerHeapInternalTimer<Integer, String>>();
    while (!timers.isEmpty()) {
      fired.add(timers.poll());
    }
    fired.forEach(timers::add);
    all.addAll(fired);
    return all;
  }
}
