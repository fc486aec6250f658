package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.v2.MapState;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.core.state.StateFutureUtils;
import org.apache.flink.runtime.state.v2.internal.InternalValueState;
import org.apache.flink.streaming.api.operators.AsyncTimerServices;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.InternalTimerServiceImpl;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.runtime.tasks.TestProcessingTimeService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers fire as on RocksDB, though a record of their key is in flight and every read misses. */
class AsyncTimersTest implements Triggerable<Integer, String> {
  private static final int KEY = 5;

  @AutoClose private final TestJob job = new TestJob();
  private final TestProcessingTimeService clock = new TestProcessingTimeService();
  private final List<Long> fired = new ArrayList<>();
  private AsyncSubtask subtask;
  private InternalValueState<Integer, String, Integer> value;
  private InternalTimerServiceImpl<Integer, String> timers;
  private int reads;
  private int sum;
  private Runnable timerBody;

  @BeforeEach
  void restore() throws Exception {
    var first = job.sync();
    new Sample(first).write(1);
    subtask = job.async(job.checkpoint(first, 1));
    value = subtask.state(new ValueStateDescriptor<>("plain value", Integer.class));
    timers = AsyncTimerServices.start(subtask.backend, subtask.controller, clock, this);
  }

  private void afterAMiss(Runnable callback) {
    value.setCurrentNamespace("unread " + reads++);
    value.asyncValue().thenAccept(none -> callback.run());
  }

  @Override
  public void onEventTime(InternalTimer<Integer, String> timer) {
    fired.add(timer.getTimestamp());
    if (timer.getTimestamp() == 1) {
      readInAChain(10_000);
    } else if (timer.getTimestamp() == 5) {
      value.update(1);
      sumInAChain(10_000, () -> {});
      value.clear();
    } else if (timer.getTimestamp() == 6) {
      value.update(1);
      sumInAChain(
          300,
          () -> {
            sumInAChain(300, () -> {});
            value.clear();
          });
    } else if (timer.getTimestamp() == 7) {
      timerBody.run();
    } else if (timer.getTimestamp() == 10) {
      afterAMiss(
          () -> {
            timers.registerEventTimeTimer("", 15);
            timers.deleteEventTimeTimer("", 20);
          });
    }
  }

  @Override
  public void onProcessingTime(InternalTimer<Integer, String> timer) {
    fired.add(timer.getTimestamp());
  }

  private StateFuture<Void> readInAChain(int links) {
    if (links == 0) {
      timers.registerEventTimeTimer("", 2);
      return StateFutureUtils.completedVoidFuture();
    }
    return value.asyncValue().thenCompose(none -> readInAChain(links - 1));
  }

  @Test
  void aTimersLongChainOfReadsEndsBeforeTheNextTimer() {
    subtask.record(KEY, () -> List.of(1, 3).forEach(it -> timers.registerEventTimeTimer("", it)));
    subtask.controller.processNonRecord(() -> timers.advanceWatermark(Long.MAX_VALUE), null);
    assertEquals(List.of(1L, 2L, 3L), fired);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimersCallbackAddsAndDeletesTimersThatAreDue(boolean isRecordInFlight) {
    subtask.record(
        KEY, () -> List.of(10, 20, 30).forEach(it -> timers.registerEventTimeTimer("", it)));
    if (isRecordInFlight) {
      subtask.record(KEY, () -> afterAMiss(() -> {}));
    }
    subtask.controller.processNonRecord(() -> timers.advanceWatermark(Long.MAX_VALUE), null);
    assertEquals(List.of(10L, 15L, 30L), fired);
  }

  @Test
  void aProcessingTimeTimerDoesNotFireAfterARecordHasDeletedIt() throws Exception {
    subtask.record(KEY, () -> timers.registerProcessingTimeTimer("", 10));
    subtask.record(
        KEY,
        () ->
            afterAMiss(
                () -> {
                  timers.deleteProcessingTimeTimer("", 10);
                  timers.registerProcessingTimeTimer("", 20);
                }));
    for (long now : List.of(10L, 20L)) {
      clock.setCurrentTime(now);
      subtask.drain();
    }
    assertEquals(List.of(20L), fired);
  }

  private void sumInAChain(int links, Runnable last) {
    if (links == 0) {
      last.run();
    } else {
      value
          .asyncValue()
          .thenApply(it -> sum += it == null ? 0 : it)
          .thenAccept(it -> sumInAChain(links - 1, last));
    }
  }

  @Test
  void aTimersLongChainOfReadsEndsBeforeTheCallThatFollowsIt() {
    subtask.record(KEY, () -> timers.registerEventTimeTimer("", 5));
    subtask.controller.processNonRecord(() -> timers.advanceWatermark(Long.MAX_VALUE), null);
    assertEquals(10_000, sum);
  }

  @Test
  void noLinkIsPutOffWhileTheStackHasRoom() {
    subtask.record(KEY, () -> timers.registerEventTimeTimer("", 6));
    subtask.controller.processNonRecord(() -> timers.advanceWatermark(Long.MAX_VALUE), null);
    assertEquals(600, sum);
  }

  private void inATimer(Runnable body) {
    timerBody = body;
    subtask.record(KEY, () -> timers.registerEventTimeTimer("", 7));
    subtask.controller.processNonRecord(() -> timers.advanceWatermark(Long.MAX_VALUE), null);
  }

  /** Each link has code after its call, so none can be put off unseen. */
  private void descend(int links, List<Integer> returned) {
    if (links > 0) {
      value.asyncValue().thenAccept(none -> descend(links - 1, returned));
    }
    returned.add(links);
  }

  @Test
  void noLinkOfAChainThatOutgrowsTheStackIsReordered() {
    var returned = new ArrayList<Integer>();
    inATimer(() -> descend(100_000, returned));
    assertIterableEquals(IntStream.rangeClosed(0, 100_000).boxed().toList(), returned);
  }

  @Test
  void theEndOfALongChainHasTheTasksMailboxAndThreadLocals() {
    var local = new ThreadLocal<String>();
    local.set("first");
    Runnable last =
        () -> {
          subtask.runMail();
          local.set(local.get() + " last");
        };
    inATimer(() -> sumInAChain(10_000, last));
    subtask.runMail();
    assertEquals("first last", local.get());
  }

  @Test
  void whatTheEndOfALongChainThrowsReachesItsStart() {
    Runnable chain = () -> sumInAChain(10_000, () -> Integer.parseInt("no number"));
    inATimer(() -> assertThrows(NumberFormatException.class, chain::run));
    assertEquals(List.of(7L), fired);
  }

  @Test
  void anIteratorDoesNotShowWhatTheEndOfALongChainWrites() throws Exception {
    MapState<Integer, Integer> map =
        subtask.state(new MapStateDescriptor<>("long map", Integer.class, Integer.class));
    var keys = IntStream.range(0, 5_000).boxed().toList();
    var seen = new ArrayList<Integer>();
    inATimer(
        () -> {
          keys.forEach(it -> map.put(it, it));
          var values = map.values().iterator();
          sumInAChain(10_000, () -> map.put(4_999, -1));
          values.forEachRemaining(seen::add);
        });
    assertIterableEquals(keys, seen);
  }

  private void descendUnder(Lock lock, int links) {
    lock.lock();
    try {
      if (links > 0) {
        value.asyncValue().thenAccept(none -> descendUnder(lock, links - 1));
      }
    } finally {
      lock.unlock();
    }
  }

  /** The overflow is in docs/known-issues.md. */
  @Test
  void aChainThatOutgrowsTheStackUnderALockOverflowsAndDoesNotHang() {
    assertTimeoutPreemptively(
        DevCluster.LIMIT,
        () -> {
          // This thread must own the mailbox.
          job.end();
          restore();
          inATimer(
              () ->
                  assertThrows(
                      StackOverflowError.class, () -> descendUnder(new ReentrantLock(), 100_000)));
        });
    assertEquals(List.of(7L), fired);
  }

  private StateFuture<Void> returnThrough(int links, Set<Thread> threads) {
    return links == 0
        ? StateFutureUtils.completedVoidFuture()
        : value
            .asyncValue()
            .thenCompose(
                none ->
                    returnThrough(links - 1, threads)
                        .thenAccept(done -> threads.add(Thread.currentThread())));
  }

  @Test
  void theWayBackFromALongChainStartsFewThreads() {
    var threads = new HashSet<Thread>();
    inATimer(() -> returnThrough(10_000, threads));
    assertTrue(threads.size() < 100, threads.size() + " threads");
  }
}
