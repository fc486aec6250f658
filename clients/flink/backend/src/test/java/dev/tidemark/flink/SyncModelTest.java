package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.flink.config.TidemarkOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupedInternalPriorityQueue;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.internal.InternalListState;
import org.apache.flink.runtime.state.internal.InternalMapState;
import org.apache.flink.runtime.state.internal.InternalValueState;
import org.apache.flink.streaming.api.operators.TimerHeapInternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Makes random calls of sync states and timers, and compares each answer with a model. It spoils
 * every object that it has stored or read. Beside {@link Neighbours}, the write-back cache evicts
 * often, or always. Rounds end with a checkpoint or a savepoint, and lose what they write after
 * that.
 *
 * <p>For a longer run, set {@code -Dmodel.seed} and {@code -Dmodel.rounds}.
 */
class SyncModelTest {
  private static final long SEED = Long.getLong("model.seed", 1);
  private static final int ROUNDS = Integer.getInteger("model.rounds", 4);
  private static final int CALLS_PER_ROUND = 12_000;
  private static final int KEYS = 1000;
  private static final List<String> NAMESPACES = List.of("", "a");

  private record Place(int key, String namespace) {}

  /** An item is a number, which stands for an array that begins with it. */
  private static final class Model {
    final Map<Place, Integer> values = new HashMap<>();
    final Map<Place, List<Integer>> lists = new HashMap<>();
    final Map<Place, TreeMap<Integer, Integer>> maps = new HashMap<>();
    final TreeSet<Long> timers = new TreeSet<>();

    Model copy() {
      var copy = new Model();
      copy.values.putAll(values);
      lists.forEach((place, list) -> copy.lists.put(place, new ArrayList<>(list)));
      maps.forEach((place, map) -> copy.maps.put(place, new TreeMap<>(map)));
      copy.timers.addAll(timers);
      return copy;
    }

    List<Integer> list(Place place) {
      return lists.computeIfAbsent(place, absent -> new ArrayList<>());
    }

    TreeMap<Integer, Integer> map(Place place) {
      return maps.computeIfAbsent(place, absent -> new TreeMap<>());
    }
  }

  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final Neighbours neighbours = new Neighbours();
  private final List<int[]> stored = new ArrayList<>();
  private Model model = new Model();
  private Random random;
  private AbstractKeyedStateBackend<Integer> subtask;
  private InternalValueState<Integer, String, int[]> value;
  private InternalListState<Integer, String, int[]> list;
  private InternalMapState<Integer, String, Integer, int[]> map;
  private KeyGroupedInternalPriorityQueue<TimerHeapInternalTimer<Integer, String>> timers;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void syncStatesEqualAModelUnderRandomCalls(int neighbourCount) throws Exception {
    random = new Random(3 * SEED + neighbourCount);
    neighbours.add(neighbourCount);
    neighbours.join(job.config);
    open();
    for (int round = 1; round <= ROUNDS; round++) {
      call(CALLS_PER_ROUND / 2);
      job.checkpoint(subtask, 2 * round - 1);
      call(CALLS_PER_ROUND / 2);
      var handle =
          round % 4 == 3 ? TestJob.canonicalSavepoint(subtask) : job.checkpoint(subtask, 2 * round);
      var saved = model.copy();
      call(CALLS_PER_ROUND / 4);
      checkKeys();
      subtask.dispose();
      model = saved;
      open(handle);
    }
    checkAll();
  }

  private void open(KeyedStateHandle... handles) throws Exception {
    // With other shards, a restore copies the rows.
    job.config.set(TidemarkOptions.SHARDS, 1 + random.nextInt(2));
    subtask = job.sync(handles);
    value = state(new ValueStateDescriptor<>("value", int[].class));
    list = state(new ListStateDescriptor<>("list", int[].class));
    map = state(new MapStateDescriptor<>("map", Integer.class, int[].class));
    timers =
        subtask.create(
            "timers", new TimerSerializer<>(IntSerializer.INSTANCE, StringSerializer.INSTANCE));
  }

  @SuppressWarnings("unchecked")
  private <S> S state(StateDescriptor<?, ?> descriptor) throws Exception {
    return (S) subtask.getPartitionedState("", StringSerializer.INSTANCE, descriptor);
  }

  private Place goTo(Place place) {
    subtask.setCurrentKey(place.key);
    Stream.of(value, list, map).forEach(state -> state.setCurrentNamespace(place.namespace));
    return place;
  }

  private void call(int calls) throws Exception {
    Place place = null;
    for (int call = 0; call < calls; call++) {
      if (place == null || random.nextInt(3) == 0) {
        int key = (int) (KEYS * Math.pow(random.nextDouble(), 4));
        place = goTo(new Place(key, NAMESPACES.get(random.nextInt(NAMESPACES.size()))));
      }
      switch (random.nextInt(6)) {
        case 0 -> callValue(place);
        case 1, 2 -> callList(place);
        case 3, 4 -> callMap(place);
        default -> callTimers();
      }
      stored.forEach(it -> Arrays.fill(it, -1));
      stored.clear();
    }
  }

  private int[] object(int item) {
    var object = new int[1 + item % 40];
    Arrays.fill(object, item);
    stored.add(object);
    return object;
  }

  private List<int[]> objects(List<Integer> items) {
    return items.stream().map(this::object).toList();
  }

  private static Integer item(int[] object) {
    if (object == null) {
      return null;
    }
    int item = object[0];
    assertEquals(1 + item % 40, object.length);
    assertEquals(item, object[object.length - 1]);
    Arrays.fill(object, -1);
    return item;
  }

  /** Many are equal, as in a list of counts. */
  private int next() {
    return random.nextInt(random.nextBoolean() ? 2 : 1_000_000);
  }

  /** Now and then more than a page of a map, and seldom more than the cache loads of a list. */
  private List<Integer> several() {
    int most = random.nextInt(1000) == 0 ? 9000 : random.nextInt(50) == 0 ? 400 : 4;
    return Stream.generate(this::next).limit(random.nextInt(most)).toList();
  }

  private void callValue(Place place) throws Exception {
    switch (random.nextInt(5)) {
      case 0 -> {
        model.values.remove(place);
        value.clear();
      }
      case 1, 2 -> {
        model.values.put(place, next());
        value.update(object(model.values.get(place)));
      }
      default -> assertEquals(model.values.get(place), item(value.value()));
    }
  }

  private void callList(Place place) throws Exception {
    var expected = model.list(place);
    var items = several();
    switch (random.nextInt(13)) {
      case 10, 11, 12 -> {
        int dropped = random.nextInt(1 + (random.nextInt(4) == 0 ? expected.size() : 1));
        expected.subList(0, Math.min(dropped, expected.size())).clear();
        expected.addAll(items);
        if (!expected.isEmpty() && random.nextInt(4) == 0) {
          expected.set(random.nextInt(expected.size()), next());
        }
        list.update(objects(expected));
      }
      case 0 -> {
        expected.clear();
        list.clear();
      }
      case 1 -> {
        expected.clear();
        expected.addAll(items);
        list.update(objects(items));
      }
      case 2, 3 -> {
        expected.addAll(items);
        list.addAll(objects(items));
      }
      case 4, 5 -> {
        expected.addAll(items);
        for (var object : objects(items)) {
          list.add(object);
        }
      }
      case 6 -> {
        var source = new Place(place.key, place.namespace.isEmpty() ? "a" : "");
        expected.addAll(model.list(source));
        model.list(source).clear();
        list.mergeNamespaces(place.namespace, List.of(source.namespace));
      }
      default -> checkList(place);
    }
  }

  private void checkList(Place place) throws Exception {
    var elements = list.get();
    var items = new ArrayList<Integer>();
    if (elements != null) {
      elements.forEach(it -> items.add(item(it)));
    }
    assertEquals(model.list(place), items);
    assertEquals(items.isEmpty(), elements == null);
  }

  private void callMap(Place place) throws Exception {
    var expected = model.map(place);
    int key = random.nextInt(random.nextBoolean() ? 6 : 400);
    switch (random.nextInt(15)) {
      case 0 -> {
        if (random.nextInt(4) == 0) {
          expected.clear();
          map.clear();
        }
      }
      case 1, 2, 3 -> {
        expected.remove(key);
        map.remove(key);
      }
      case 4 -> {
        var entries = new HashMap<Integer, int[]>();
        for (int item : several()) {
          expected.put(key, item);
          entries.put(key++, object(item));
        }
        map.putAll(entries);
      }
      case 5, 6 -> assertEquals(expected.get(key), item(map.get(key)));
      case 7 -> assertEquals(expected.containsKey(key), map.contains(key));
      case 8 -> assertEquals(expected.isEmpty(), map.isEmpty());
      case 9 -> checkMap(place);
      case 10 -> changeWhileIterating(expected);
      default -> {
        expected.put(key, next());
        map.put(key, object(expected.get(key)));
      }
    }
  }

  private void checkMap(Place place) throws Exception {
    var entries = new ArrayList<Map.Entry<Integer, Integer>>();
    map.entries().forEach(it -> entries.add(Map.entry(it.getKey(), item(it.getValue()))));
    assertEquals(List.copyOf(model.map(place).entrySet()), entries);
  }

  private void changeWhileIterating(TreeMap<Integer, Integer> expected) throws Exception {
    var entries = map.iterator();
    for (int key : expected.keySet().stream().limit(random.nextInt(300)).toList()) {
      var entry = entries.next();
      assertEquals(key, entry.getKey());
      if (random.nextInt(8) == 0) {
        expected.remove(key);
        entries.remove();
      } else if (random.nextInt(8) == 0) {
        expected.put(key, next());
        entry.setValue(object(expected.get(key)));
      }
    }
  }

  private void callTimers() {
    for (int calls = 0; calls < 8; calls++) {
      long time = random.nextInt(40_000);
      switch (random.nextInt(8)) {
        case 0 -> assertEquals(timer(model.timers.pollFirst()), timers.poll());
        case 1, 2 -> {
          model.timers.remove(time);
          timers.remove(timer(time));
        }
        default -> {
          model.timers.add(time);
          timers.add(timer(time));
        }
      }
    }
  }

  /** They have two keys, so that a key group gets more timers than its head holds. */
  private static TimerHeapInternalTimer<Integer, String> timer(Long time) {
    return time == null ? null : new TimerHeapInternalTimer<>(time, time % 8 == 0 ? 1 : 0, "");
  }

  private void checkKeys() {
    assertEquals(
        model.values.keySet(),
        subtask
            .<String>getKeysAndNamespaces("value")
            .map(it -> new Place(it.f0, it.f1))
            .collect(Collectors.toSet()));
    assertEquals(model.timers.size(), timers.size());
  }

  private void checkAll() throws Exception {
    checkKeys();
    for (int key = 0; key < KEYS; key++) {
      for (var namespace : NAMESPACES) {
        var place = goTo(new Place(key, namespace));
        assertEquals(model.values.get(place), item(value.value()));
        checkList(place);
        checkMap(place);
      }
    }
    model.timers.forEach(time -> assertEquals(timer(time), timers.poll()));
  }
}
