package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.v2.ListState;
import org.apache.flink.api.common.state.v2.ListStateDescriptor;
import org.apache.flink.api.common.state.v2.MapState;
import org.apache.flink.api.common.state.v2.MapStateDescriptor;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The heap that reads take does not grow with the size of the state. */
class LargeRowsTest {
  private static final int MIB = 1 << 20;

  @AutoClose private final TestJob job = new TestJob();

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void assertPagesThrough(int entries, Iterable<Map.Entry<Integer, byte[]>> map) {
    long before = heapBytes();
    var iterator = map.iterator();
    assertEquals(0, iterator.next().getKey());
    long takenMib = (heapBytes() - before) / MIB;
    assertTrue(takenMib < entries / 2, takenMib + " MiB");
    for (int key = 1; key < entries; key++) {
      assertEquals(key, iterator.next().getKey());
    }
    assertFalse(iterator.hasNext());
  }

  @Test
  void aSyncMapIsReadAFewMegabytesAtATime() throws Exception {
    var subtask = job.sync();
    subtask.setCurrentKey(1);
    var map =
        subtask.getPartitionedState(
            "",
            StringSerializer.INSTANCE,
            new org.apache.flink.api.common.state.MapStateDescriptor<>(
                "map", Integer.class, byte[].class));
    for (int key = 0; key < 40; key++) {
      map.put(key, new byte[MIB]);
    }
    job.checkpoint(subtask, 1);
    assertPagesThrough(40, map.entries());
  }

  @Test
  void soIsAnAsyncMap() throws Exception {
    var subtask = job.async();
    MapState<Integer, byte[]> map =
        subtask.state(new MapStateDescriptor<>("map", Integer.class, byte[].class));
    subtask.record(1, () -> IntStream.range(0, 40).forEach(key -> map.put(key, new byte[MIB])));
    job.checkpoint(subtask.backend, 1);
    subtask.record(1, () -> assertPagesThrough(40, map.entries()));
  }

  @Test
  void iteratorsThatAreNotReadKeepOnlySoManyOverwrittenRows() throws Exception {
    var subtask = job.async();
    MapState<Integer, byte[]> map =
        subtask.state(new MapStateDescriptor<>("map", Integer.class, byte[].class));
    subtask.record(
        1,
        () -> {
          IntStream.range(0, 30).forEach(key -> map.put(key, new byte[MIB]));
          var unread = IntStream.range(0, 20).mapToObj(at -> map.keys().iterator()).toList();
          long before = heapBytes();
          map.clear();
          assertTrue(heapBytes() - before < Runtime.getRuntime().maxMemory() / 4);
          TestJob.assertFails(
              "Finish the iteration",
              () -> unread.forEach(keys -> keys.forEachRemaining(key -> {})));
        });
  }

  @Test
  void readsInFlightStopWhileNoCallbackTakesTheirAnswers() throws Exception {
    int keys = 96;
    var descriptor = new ValueStateDescriptor<>("value", byte[].class);
    var first = job.async();
    ValueState<byte[]> written = first.state(descriptor);
    for (int key = 0; key < keys; key++) {
      first.record(key, () -> written.update(new byte[2 * MIB]));
    }
    var restored = job.async(job.checkpoint(first.backend, 1));
    first.backend.dispose();
    ValueState<byte[]> value = restored.state(descriptor);
    var readMib = new AtomicInteger();

    long before = heapBytes();
    for (int key = 0; key < keys; key++) {
      restored.record(
          key, () -> value.asyncValue().thenAccept(it -> readMib.addAndGet(it.length / MIB)));
    }
    // Time for the nodes to send all that they are asked for.
    Thread.sleep(2000);
    long takenMib = (heapBytes() - before) / MIB;
    restored.drain();
    assertEquals(2 * keys, readMib.get());
    assertTrue(takenMib < keys, takenMib + " MiB");
  }

  @Test
  void asyncStateReadsAndReplacesValuesInPieces() throws Exception {
    var large = "x".repeat(9 * MIB);
    var first = job.async();
    var valueName = new ValueStateDescriptor<>("value", String.class);
    var listName = new ListStateDescriptor<>("list", String.class);
    var mapName = new MapStateDescriptor<>("map", Integer.class, String.class);
    first.record(
        1,
        () -> {
          first.<ValueState<String>>state(valueName).update(large);
          first.<ListState<String>>state(listName).addAll(List.of("small", large, "last"));
          first.<MapState<Integer, String>>state(mapName).putAll(Map.of(1, large, 2, "", 3, large));
        });

    var subtask = job.async(job.checkpoint(first.backend, 1));
    first.backend.dispose();
    ValueState<String> value = subtask.state(valueName);
    ListState<String> list = subtask.state(listName);
    MapState<Integer, String> map = subtask.state(mapName);
    var found = new ArrayList<String>();
    subtask.record(1, () -> value.asyncValue().thenAccept(found::add));
    subtask.record(1, () -> map.asyncGet(1).thenAccept(found::add));
    subtask.record(
        1,
        () -> {
          list.get().forEach(found::add);
          // It shows the map as it was at the call, though its last entry is on a later page.
          var earlier = map.values().iterator();
          map.put(3, "y".repeat(9 * MIB));
          map.clear();
          earlier.forEachRemaining(found::add);
          value.clear();
          list.clear();
        });
    subtask.drain();
    assertTrue(List.of(large, large, "small", large, "last", large, "", large).equals(found));
    assertEquals(0, job.storedRows(job.checkpoint(subtask.backend, 2)));
  }
}
