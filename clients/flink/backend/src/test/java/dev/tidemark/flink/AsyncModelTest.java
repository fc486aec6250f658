package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.v2.ListStateDescriptor;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.ReducingStateDescriptor;
import org.apache.flink.api.common.state.v2.StateDescriptor;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.state.v2.StateIterator;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.v2.internal.InternalAggregatingState;
import org.apache.flink.runtime.state.v2.internal.InternalListState;
import org.apache.flink.runtime.state.v2.internal.InternalMapState;
import org.apache.flink.runtime.state.v2.internal.InternalReducingState;
import org.apache.flink.runtime.state.v2.internal.InternalValueState;
import org.apache.flink.util.function.ThrowingConsumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Makes random calls of every async state without waiting for their results, and compares each with
 * a model that applies them one after the other. Each round restores a checkpoint, so reads miss.
 * Beside {@link Neighbours}, the write-back cache evicts while reads are under way.
 */
class AsyncModelTest {
  private static final long TTL_MS = 25;
  private static final long ROUND_MS = 10;
  private static final List<String> NAMESPACES = List.of("", "a", "b");

  private record Stamped(int value, long writtenMs) {}

  /** The model of one key and namespace. A single value is a list of at most one. */
  private static final class Cell {
    final List<Stamped> value = new ArrayList<>();
    final List<Stamped> sum = new ArrayList<>();
    final List<Stamped> count = new ArrayList<>();
    final List<Stamped> list = new ArrayList<>();
    final SortedMap<Integer, Stamped> map = new TreeMap<>();

    void expire(long writtenUpToMs) {
      Stream.of(value, sum, count, list, map.values())
          .forEach(all -> all.removeIf(it -> it.writtenMs <= writtenUpToMs));
    }
  }

  private static final class Count implements AggregateFunction<String, Integer, Integer> {
    @Override
    public Integer createAccumulator() {
      return 0;
    }

    @Override
    public Integer add(String value, Integer count) {
      return count + 1;
    }

    @Override
    public Integer getResult(Integer count) {
      return count;
    }

    @Override
    public Integer merge(Integer left, Integer right) {
      return left + right;
    }
  }

  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final Neighbours neighbours = new Neighbours();
  private final Map<String, Cell> cells = new HashMap<>();
  private Random random;
  private InternalValueState<Integer, String, Integer> value;
  private InternalReducingState<Integer, String, Integer> sum;
  private InternalAggregatingState<Integer, String, String, Integer, Integer> count;
  private InternalListState<Integer, String, Integer> list;
  private InternalMapState<Integer, String, Integer, Integer> map;
  private int unanswered;
  private int answeredLater;

  @ParameterizedTest
  @CsvSource({"1, false, 0", "2, true, 0", "3, false, 1", "4, true, 2"})
  void asyncStatesEqualAModelUnderRandomCalls(long seed, boolean hasTtl, int neighbourCount)
      throws Exception {
    neighbours.add(neighbourCount);
    neighbours.join(job.config);
    var input = new Random(seed);
    var restored = new KeyedStateHandle[0];
    for (int round = 1; round <= 12; round++) {
      var subtask = job.async(restored);
      register(subtask, hasTtl);
      long nowMs = job.clock.addAndGet(ROUND_MS);
      cells.values().forEach(cell -> cell.expire(hasTtl ? nowMs - TTL_MS : 0));
      for (int record = 0; record < 600; record++) {
        int key = input.nextInt(1 + input.nextInt(100));
        var own = new Random(input.nextLong());
        subtask.record(key, () -> process(key, own));
      }
      subtask.drain();
      assertNull(subtask.reportedFailure);
      assertEquals(0, unanswered);
      restored = new KeyedStateHandle[] {job.checkpoint(subtask.backend, round)};
      subtask.backend.dispose();
    }
    assertTrue(answeredLater > 1000, "only " + answeredLater + " reads went to a node");
  }

  private void register(AsyncSubtask subtask, boolean hasTtl) throws Exception {
    List<StateDescriptor<?>> all =
        List.of(
            new ValueStateDescriptor<>("value", Integer.class),
            new ReducingStateDescriptor<>("sum", Integer::sum, Integer.class),
            new AggregatingStateDescriptor<>("count", new Count(), Integer.class),
            new ListStateDescriptor<>("list", Integer.class),
            new MapStateDescriptor<>("map", Integer.class, Integer.class));
    if (hasTtl) {
      all.forEach(
          it -> it.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofMillis(TTL_MS)).build()));
    }
    value = subtask.state(all.get(0));
    sum = subtask.state(all.get(1));
    count = subtask.state(all.get(2));
    list = subtask.state(all.get(3));
    map = subtask.state(all.get(4));
  }

  private Cell cell(int key, String namespace) {
    return cells.computeIfAbsent(key + "/" + namespace, name -> new Cell());
  }

  private void process(int key, Random own) {
    random = own;

    int namespace = 0;
    for (int calls = 1 + random.nextInt(12); calls > 0; calls--) {
      namespace = random.nextInt(4) == 0 ? random.nextInt(NAMESPACES.size()) : namespace;
      var name = NAMESPACES.get(namespace);
      Stream.of(value, sum, count, list, map).forEach(state -> state.setCurrentNamespace(name));
      switch (random.nextInt(4)) {
        case 0 -> callValue(cell(key, name).value);
        case 1 -> callList(key, name);
        case 2 -> callMap(cell(key, name).map);
        default -> callFolding(cell(key, name));
      }
    }
  }

  private Stamped next() {
    return new Stamped(random.nextInt(1000), job.clock.get());
  }

  /** Now and then more than a page. */
  private List<Stamped> several() {
    return Stream.generate(this::next)
        .limit(random.nextInt(random.nextInt(20) == 0 ? 700 : 4))
        .toList();
  }

  private static List<Integer> values(Collection<Stamped> all) {
    return all.stream().map(Stamped::value).toList();
  }

  private static Integer only(List<Stamped> model) {
    return model.isEmpty() ? null : model.get(0).value;
  }

  private <T> void expect(T expected, StateFuture<T> actual) {
    int before = unanswered++;
    actual.thenAccept(
        result -> {
          assertEquals(expected, result);
          unanswered--;
        });
    answeredLater += unanswered - before;
  }

  private <T> void expectAll(Collection<T> expected, StateFuture<StateIterator<T>> actual) {
    var items = new ArrayList<T>();
    ThrowingConsumer<T, Exception> collect = items::add;
    expect(
        List.copyOf(expected),
        actual.thenCompose(iterator -> iterator.onNext(collect)).thenApply(end -> items));
  }

  private void callValue(List<Stamped> model) {
    int choice = random.nextInt(8);
    if (choice < 3) {
      expect(only(model), value.asyncValue());
    } else if (choice == 3) {
      assertEquals(only(model), value.value());
    } else if (choice == 4) {
      model.clear();
      value.asyncClear();
    } else {
      model.clear();
      model.add(next());
      value.asyncUpdate(only(model));
    }
  }

  private void callFolding(Cell model) {
    expect(only(model.sum), sum.asyncGet());
    expect(only(model.count), count.asyncGet());
    int amount = random.nextInt(1000);
    sum.asyncAdd(amount);
    add(model.sum, amount);
    count.asyncAdd("one");
    add(model.count, 1);
  }

  private void add(List<Stamped> model, int amount) {
    int before = model.isEmpty() ? 0 : model.remove(0).value;
    model.add(new Stamped(before + amount, job.clock.get()));
  }

  private void callList(int key, String namespace) {
    var model = cell(key, namespace).list;
    var elements = several();
    switch (random.nextInt(10)) {
      case 0 -> {
        model.clear();
        list.asyncClear();
      }
      case 1 -> {
        model.clear();
        model.addAll(elements);
        list.asyncUpdate(values(elements));
      }
      case 2 -> {
        model.addAll(elements);
        list.asyncAddAll(values(elements));
      }
      case 3 -> {
        model.addAll(elements);
        values(elements).forEach(random.nextBoolean() ? list::asyncAdd : list::add);
      }
      case 4 -> {
        var sources = NAMESPACES.stream().filter(it -> !it.equals(namespace)).toList();
        for (var source : sources) {
          model.addAll(cell(key, source).list);
          cell(key, source).list.clear();
        }
        list.asyncMergeNamespaces(namespace, sources);
      }
      case 5 -> Assertions.assertIterableEquals(model.isEmpty() ? null : values(model), list.get());
      default -> expectAll(values(model), list.asyncGet());
    }
  }

  private void callMap(SortedMap<Integer, Stamped> model) {
    int key = random.nextInt(8);
    var present = new TreeMap<Integer, Integer>();
    model.forEach((mapKey, stamped) -> present.put(mapKey, stamped.value));
    int choice = random.nextInt(12);

    switch (choice) {
      case 0 -> {
        model.clear();
        map.asyncClear();
      }
      case 1 -> {
        model.remove(key);
        map.asyncRemove(key);
      }
      case 2 -> {
        var entries = new HashMap<Integer, Integer>();
        for (var element : several()) {
          model.put(key, element);
          entries.put(key++, element.value);
        }
        map.asyncPutAll(entries);
      }
      case 3 -> expect(present.get(key), map.asyncGet(key));
      case 4 -> expect(present.containsKey(key), map.asyncContains(key));
      case 5 -> expect(present.isEmpty(), map.asyncIsEmpty());
      case 6 -> assertEquals(present.isEmpty(), map.isEmpty());
      case 7 -> expectAll(present.entrySet(), map.asyncEntries());
      case 8 -> expectAll(present.keySet(), map.asyncKeys());
      case 9 -> expectAll(present.values(), map.asyncValues());
      default -> {
        model.put(key, next());
        map.asyncPut(key, model.get(key).value);
      }
    }
  }
}
