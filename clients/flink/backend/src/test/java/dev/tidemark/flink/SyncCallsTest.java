package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.RecordPacker;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.streaming.api.operators.TimerHeapInternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What Flink's own operators expect of sync state, beyond its suites. */
class SyncCallsTest {
  @AutoClose private final TestJob job = new TestJob();
  private final AbstractKeyedStateBackend<Integer> subtask = job.sync();
  private MapState<String, String> map;

  @BeforeEach
  void register() throws Exception {
    subtask.setCurrentKey(1);
    map =
        subtask.getPartitionedState(
            "",
            StringSerializer.INSTANCE,
            new MapStateDescriptor<>("map", String.class, String.class));
  }

  @Test
  void aRemovedEntryKeepsItsValue() throws Exception {
    map.put("key", "value");
    var entries = map.iterator();
    var entry = entries.next();
    entries.remove();
    assertEquals("value", entry.getValue());
    assertTrue(map.isEmpty());
    assertThrows(IllegalStateException.class, () -> entry.setValue("late"));
  }

  @Test
  void aListWhoseKeyIsTooLongFailsWithItsNameAndWritesNothing() throws Exception {
    var list =
        subtask.getPartitionedState(
            "x".repeat(RecordPacker.MAX_KEY_BYTES),
            StringSerializer.INSTANCE,
            new ListStateDescriptor<>("amounts", Integer.class));
    TestJob.assertFails("the state amounts", () -> list.addAll(List.of(1, 2)));
    assertNull(list.get());
  }

  @Test
  void aKeyIsListedOnceWithTheKeyGroupThatItIsStoredIn() throws Exception {
    map.put("one", "");
    map.put("other", "");
    var keys = ((SyncKeyedBackend<Integer>) subtask).getKeysAndKeyGroups(List.of("map"), "");
    assertEquals(List.of(Tuple2.of(1, subtask.getCurrentKeyGroupIndex())), keys.toList());
  }

  /** As in PyFlink. */
  @Test
  void anotherThreadWritesStateWhileTheTaskFiresTimers() throws Exception {
    int entries = 100_000;
    var timers =
        subtask.create(
            "timers", new TimerSerializer<>(IntSerializer.INSTANCE, StringSerializer.INSTANCE));
    var writes =
        new FutureTask<Void>(
            () -> {
              for (int entry = 0; entry < entries; entry++) {
                subtask.setCurrentKey(1);
                map.put("key " + entry, "");
              }
              return null;
            });
    new Thread(writes).start();
    for (long time = 0; !writes.isDone(); time++) {
      timers.add(new TimerHeapInternalTimer<>(time, 1, "of timers"));
      assertEquals(time, timers.poll().getTimestamp());
    }
    writes.get();
    job.checkpoint(subtask, 1);
    assertEquals(entries, StreamSupport.stream(map.keys().spliterator(), false).count());
  }
}
