package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.TreeSet;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.streaming.api.operators.TimerHeapInternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TimerModelTest {
  @AutoClose private final TestJob job = new TestJob();

  @Test
  void timersFireInOrderThoughMostAreOnlyInTheStore() throws Exception {
    var random = new Random(1);
    var model = new TreeSet<Long>();
    var restored = new KeyedStateHandle[0];
    for (int round = 1; round <= 4; round++) {
      var subtask = job.sync(restored);
      var timers =
          subtask.create(
              "timers", new TimerSerializer<>(IntSerializer.INSTANCE, StringSerializer.INSTANCE));
      for (int step = 0; step < 60_000; step++) {
        long time = random.nextInt(-40_000, 40_000);
        int choice = round == 4 ? 0 : random.nextInt(8);
        if (choice == 0) {
          assertEquals(timer(model.pollFirst()), timers.poll());
        } else if (choice == 1) {
          timers.remove(timer(time));
          model.remove(time);
        } else {
          boolean saysFirst = timers.add(timer(time));
          assertTrue(!model.add(time) || model.first() != time || saysFirst);
        }
        assertEquals(timer(model.ceiling(Long.MIN_VALUE)), timers.peek());
      }
      assertEquals(model.size(), timers.size());
      restored = new KeyedStateHandle[] {job.checkpoint(subtask, round)};
    }
  }

  /** There are only three keys, so each key group has more timers than its head. */
  private static TimerHeapInternalTimer<Integer, String> timer(Long time) {
    return time == null ? null : new TimerHeapInternalTimer<>(time, Math.floorMod(time, 3), "");
  }
}
