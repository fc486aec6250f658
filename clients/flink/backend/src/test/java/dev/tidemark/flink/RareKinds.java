package dev.tidemark.flink;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ReducingStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;

/**
 * What a {@link Sample} lacks: reducing and aggregating states, large values, long lists, long map
 * keys, and ten lengths of TTL. Fixtures have its rows, so {@link #write} must not change.
 */
final class RareKinds {
  private static final int KEYS = 8;

  private final AbstractKeyedStateBackend<Integer> subtask;
  private int states;

  RareKinds(AbstractKeyedStateBackend<Integer> subtask) {
    this.subtask = subtask;
  }

  private static final class Joins implements AggregateFunction<Integer, String, String> {
    private static final long serialVersionUID = 1;

    @Override
    public String createAccumulator() {
      return "";
    }

    @Override
    public String add(Integer number, String joined) {
      return joined + number;
    }

    @Override
    public String getResult(String joined) {
      return joined;
    }

    @Override
    public String merge(String one, String other) {
      return one + other;
    }
  }

  /** Of each key's states, the first five have no TTL, and each later one has a longer one. */
  private <S extends State> S state(StateDescriptor<S, ?> descriptor) throws Exception {
    if (++states > 5) {
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofDays(states)).build());
    }
    return subtask.getPartitionedState("", StringSerializer.INSTANCE, descriptor);
  }

  /** Changes every state, unless {@code round} is 0. Returns them all as text. */
  private List<Object> visit(int round) throws Exception {
    var all = new ArrayList<Object>();
    for (int key = 0; key < KEYS; key++) {
      int keyGroup = KeyGroupRangeAssignment.assignToKeyGroup(key, TestJob.KEY_GROUPS);
      if (subtask.getKeyGroupRange().contains(keyGroup)) {
        subtask.setCurrentKey(key);
        states = 0;
        for (var kind : List.of("lasting ", "brief ", "long-lived ")) {
          visit(kind, key, round, all);
        }
      }
    }
    return all;
  }

  private void visit(String kind, int key, int round, List<Object> all) throws Exception {
    var sum = state(new ReducingStateDescriptor<>(kind + "sum", Integer::sum, Integer.class));
    var joined = state(new AggregatingStateDescriptor<>(kind + "text", new Joins(), String.class));
    var large = state(new ValueStateDescriptor<>(kind + "large value", String.class));
    var list = state(new ListStateDescriptor<>(kind + "long list", Integer.class));
    var map = state(new MapStateDescriptor<>(kind + "long keys", String.class, Integer.class));
    if (round > 0) {
      sum.add(key + round);
      joined.add(key + round);
      large.update((key + "/" + round).repeat(key == 1 ? 50_000 : 1));
      list.addAll(IntStream.range(round, key == 2 ? 2500 : 5).boxed().toList());
      map.put("k".repeat(key == 3 ? 20_000 : 1) + round, key);
    }
    var entries = new TreeSet<String>();
    map.entries().forEach(entry -> entries.add(entry.getKey() + "=" + entry.getValue()));
    all.add(kind + sum.get() + " " + joined.get() + " " + large.value() + entries);
    Objects.requireNonNullElse(list.get(), List.of()).forEach(all::add);
  }

  RareKinds write(int round) throws Exception {
    visit(round);
    return this;
  }

  List<Object> read() throws Exception {
    return visit(0);
  }
}
