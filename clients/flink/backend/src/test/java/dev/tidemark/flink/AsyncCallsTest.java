package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.AggregatingState;
import org.apache.flink.api.common.state.v2.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.v2.ListState;
import org.apache.flink.api.common.state.v2.ListStateDescriptor;
import org.apache.flink.api.common.state.v2.MapState;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.ReducingState;
import org.apache.flink.api.common.state.v2.ReducingStateDescriptor;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.state.v2.StateIterator;
import org.apache.flink.core.state.StateFutureUtils;
import org.apache.flink.util.function.ThrowingConsumer;
import org.apache.flink.util.function.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call has the same effect whether it hits the cache or misses. */
class AsyncCallsTest {
  private static final int KEY = 5;
  private static final List<Integer> ALL = IntStream.range(0, 10_000).boxed().toList();

  @AutoClose private final TestJob job = new TestJob();
  private final List<Integer> seen = new ArrayList<>();
  private AsyncSubtask subtask;
  private MapState<Integer, Integer> map;

  /** Each entry names the next. */
  @BeforeEach
  void restoreAMapOfManyPages() throws Exception {
    var descriptor = new MapStateDescriptor<>("map", Integer.class, Integer.class);
    subtask = job.async();
    map = subtask.state(descriptor);
    run(() -> ALL.forEach(key -> map.put(key, key + 1)));
    subtask = job.async(job.checkpoint(subtask.backend, 1));
    map = subtask.state(descriptor);
  }

  private void run(ThrowingRunnable<Exception> record) {
    subtask.record(KEY, record);
    subtask.drain();
    assertNull(subtask.reportedFailure);
  }

  private void see(StateIterator<Integer> items) {
    items.onNext((ThrowingConsumer<Integer, Exception>) seen::add);
  }

  @Test
  void anIteratorDoesNotShowAClearThatFollowsItsCall() {
    run(
        () -> {
          map.asyncKeys().thenAccept(this::see);
          map.asyncClear();
        });
    assertIterableEquals(ALL, seen);
    run(() -> assertTrue(map.isEmpty()));
  }

  @Test
  void anIteratorDoesNotMeetTheEntriesThatItMoves() {
    ThrowingConsumer<Integer, Exception> move =
        key -> {
          seen.add(key);
          map.asyncRemove(key);
          map.asyncPut(key % ALL.size() + ALL.size(), 0);
        };
    run(() -> map.asyncKeys().thenAccept(keys -> keys.onNext(move)));
    assertIterableEquals(ALL, seen);
  }

  @Test
  void aBlockingIteratorWritesThrough() {
    run(
        () -> {
          var entries = map.iterator();
          entries.next().setValue(7);
          while (entries.hasNext()) {
            entries.next();
            entries.remove();
          }
          assertIterableEquals(List.of(7), map.values());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockingPutStoresNullAndAnAsyncOneRemoves(boolean hasTtl) throws Exception {
    var descriptor = new MapStateDescriptor<>("set", Integer.class, Void.class);
    if (hasTtl) {
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofDays(1)).build());
    }
    MapState<Integer, Void> set = subtask.state(descriptor);
    run(
        () -> {
          set.put(1, null);
          set.putAll(Collections.singletonMap(2, null));
          assertTrue(set.contains(1));
          set.asyncPut(1, null);
          assertIterableEquals(List.of(2), set.keys());
        });
  }

  @Test
  void aSecondPassHasAllEntriesAgain() {
    run(
        () ->
            map.asyncKeys()
                .thenAccept(
                    keys -> {
                      see(keys);
                      seen.clear();
                      see(keys);
                    }));
    assertIterableEquals(ALL, seen);
  }

  @Test
  void aLongChainOfCachedReadsDoesNotOverflowTheStack() {
    run(() -> ALL.forEach(key -> map.put(key, key + 1)));
    run(() -> follow(0));
    assertIterableEquals(ALL, seen);
  }

  private StateFuture<Void> follow(int key) {
    return map.asyncGet(key)
        .thenCompose(
            next -> {
              if (next == null) {
                return StateFutureUtils.completedVoidFuture();
              }
              seen.add(key);
              map.asyncRemove(key);
              return follow(next);
            });
  }

  @Test
  void aListIsReadWhenGetIsCalled() throws Exception {
    ListState<Integer> list = subtask.state(new ListStateDescriptor<>("list", Integer.class));
    run(
        () -> {
          list.addAll(List.of(1, 2));
          var batch = list.get();
          list.clear();
          assertIterableEquals(List.of(1, 2), batch);
          assertNull(list.get());
        });
  }

  private static final class Sum implements AggregateFunction<int[], Integer, Integer> {
    private static final long serialVersionUID = 1;

    @Override
    public Integer createAccumulator() {
      return 0;
    }

    @Override
    public Integer add(int[] value, Integer sum) {
      return sum + value[0];
    }

    @Override
    public Integer getResult(Integer sum) {
      return sum;
    }

    @Override
    public Integer merge(Integer left, Integer right) {
      return left + right;
    }
  }

  @Test
  void anAddTakesItsValueAsItIsAtTheCall() throws Exception {
    ReducingState<int[]> last =
        subtask.state(new ReducingStateDescriptor<>("last", (old, next) -> next, int[].class));
    AggregatingState<int[], Integer> sum =
        subtask.state(new AggregatingStateDescriptor<>("sum", new Sum(), Integer.class));
    run(
        () -> {
          int[] reused = {1};
          last.asyncAdd(reused);
          sum.asyncAdd(reused);
          reused[0] = 2;
        });
    run(() -> assertEquals(List.of(1, 1), List.of(last.get()[0], sum.get())));
  }

  /** With {@code FIRST_STATE_ORDER}, a record takes its key only in its first call. */
  @Test
  void aCustomOperatorsSecondCallDoesNotOvertakeItsFirst() throws Exception {
    job.subtaskDescription = "Custom" + SuiteBackend.SUBTASK;
    subtask = job.async(job.checkpoint(subtask.backend, 2));
    map = subtask.state(new MapStateDescriptor<>("map", Integer.class, Integer.class));
    subtask.withKey(
        KEY,
        () -> {
          map.asyncPut(1, 7);
          map.asyncGet(1).thenAccept(seen::add);
        });
    subtask.drain();
    assertEquals(List.of(7), seen);
  }
}
