package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import dev.tidemark.flink.rows.Elements;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.streaming.api.operators.TimerHeapInternalTimer;
import org.apache.flink.streaming.api.operators.TimerSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What leaves the write-back cache, and when, and how much memory it takes. */
class WriteBackTest {
  private static final ValueStateDescriptor<byte[]> VALUE =
      new ValueStateDescriptor<>("value", byte[].class);
  private static final ListStateDescriptor<Long> LIST =
      new ListStateDescriptor<>("list", Long.class);
  private static final MapStateDescriptor<Long, Long> MAP =
      new MapStateDescriptor<>("map", Long.class, Long.class);

  @AutoClose private final TestJob job = new TestJob();
  @AutoClose private final Neighbours neighbours = new Neighbours();

  @BeforeEach
  void useOneShard() {
    job.config.set(TidemarkOptions.SHARDS, 1);
  }

  private static <S extends State> S state(
      AbstractKeyedStateBackend<Integer> subtask, int key, StateDescriptor<S, ?> descriptor)
      throws Exception {
    subtask.setCurrentKey(key);
    return subtask.getPartitionedState("", StringSerializer.INSTANCE, descriptor);
  }

  /** The keys and values that have reached the partitions since the checkpoint before. */
  static long writtenBytes(KeyedStateHandle checkpoint) {
    var handle = (IncrementalRemoteKeyedStateHandle) checkpoint;
    return handle.getCheckpointedSize() - handle.getMetaDataStateHandle().getStateSize();
  }

  @Test
  void onlyTheLastVersionBeforeACheckpointIsSent() throws Exception {
    var subtask = job.sync();
    var bytes = new byte[10_000];
    List<Long> last = List.of();
    for (long version = 0; version < 1000; version++) {
      bytes[(int) version] = 1;
      last = LongStream.range(version, version + 20).boxed().toList();
      state(subtask, 1, VALUE).update(bytes);
      state(subtask, 1, LIST).update(last);
      state(subtask, 1, MAP).put(version % 10, version);
    }
    var checkpoint = job.checkpoint(subtask, 1);
    assertTrue(writtenBytes(checkpoint) < 12_000, writtenBytes(checkpoint) + " bytes were sent");
    assertEquals(0, writtenBytes(job.checkpoint(subtask, 2)));

    var restored = job.sync(checkpoint);
    assertArrayEquals(bytes, state(restored, 1, VALUE).value());
    assertIterableEquals(last, state(restored, 1, LIST).get());
    assertEquals(999, state(restored, 1, MAP).get(9L));
  }

  @Test
  void aListThatLosesItsOldestElementAndGainsOneSendsOnlyItsEnds() throws Exception {
    var subtask = job.sync();
    state(subtask, 1, LIST).update(LongStream.range(0, 10_000).boxed().toList());
    subtask = job.sync(job.checkpoint(subtask, 1));
    var next = LongStream.range(1, 10_001).boxed().toList();
    state(subtask, 1, LIST).update(next);
    var checkpoint = job.checkpoint(subtask, 2);
    long bytes = writtenBytes(checkpoint);
    assertTrue(bytes < 2 * Elements.CHUNK_BYTES + 100, bytes + " bytes were sent");
    assertIterableEquals(next, state(job.sync(checkpoint), 1, LIST).get());
  }

  @Test
  void aListOfManyFlushesBecomesOneRowWhenItIsReplaced() throws Exception {
    var subtask = job.sync();
    for (long element = 1; element <= 5; element++) {
      state(subtask, 1, LIST).add(element);
      assertEquals(element, job.storedRows(job.checkpoint(subtask, element)));
    }
    state(subtask, 1, LIST).update(List.of(2L, 3L, 4L, 5L, 6L));
    assertEquals(1, job.storedRows(job.checkpoint(subtask, 6)));
  }

  @Test
  void aWindowThatEndsBeforeTheNextCheckpointSendsNothing() throws Exception {
    var subtask = job.sync();
    var timers =
        subtask.create(
            "timers", new TimerSerializer<>(IntSerializer.INSTANCE, StringSerializer.INSTANCE));
    for (int key = 0; key < 1000; key++) {
      assertNull(state(subtask, key, VALUE).value());
      state(subtask, key, VALUE).update(new byte[1]);
      state(subtask, key, LIST).add(1L);
      assertNull(state(subtask, key, MAP).get(1L));
      state(subtask, key, MAP).put(1L, 1L);
      timers.add(new TimerHeapInternalTimer<>(key, key, ""));
    }
    for (int key = 0; key < 1000; key++) {
      assertEquals(key, timers.poll().getKey());
      for (var descriptor : List.of(VALUE, LIST, MAP)) {
        state(subtask, key, descriptor).clear();
      }
    }
    assertEquals(0, writtenBytes(job.checkpoint(subtask, 1)));
  }

  @Test
  void aHotValueStaysWhileColdOnesPassThrough() throws Exception {
    neighbours.join(job.config);
    var subtask = job.sync();
    for (int key = 1; key <= 10_000; key++) {
      state(subtask, key, VALUE).update(new byte[1000]);
      state(subtask, 0, VALUE).update(new byte[100_000]);
      assertTrue(job.gauge("heapBytes") <= Settings.MIN_MEMORY_BYTES / 4);
    }
    long bytes = writtenBytes(job.checkpoint(subtask, 1));
    assertTrue(bytes < 11_000_000, bytes + " bytes were sent");
  }

  @Test
  void itShrinksWhileNoRowIsUsedAgainAndGrowsOnceTheyAre() throws Exception {
    long smallBytes = 2 << 20;
    var subtask = job.sync();
    for (int key = 0; key < 100 || job.gauge("heapBytes") > smallBytes; key++) {
      assertTrue(key < 5000);
      state(subtask, key, VALUE).update(new byte[50_000]);
    }
    for (int write = 0; job.gauge("heapBytes") < 3 * smallBytes; write++) {
      assertTrue(write < 50_000);
      state(subtask, write % 150, VALUE).update(new byte[50_000]);
    }
  }

  /** Flink does not go on with records until the barrier's flush has ended. */
  @Test
  void mostRowsAreFlushedBeforeTheBarrierThoughTheyAllFit() throws Exception {
    var subtask = job.sync();
    for (long entry = 0; entry < 40_000; entry++) {
      state(subtask, (int) entry % 100, MAP).put(entry, entry);
    }
    assertTrue(job.gauge("dirtyRows") < 33_000);
    job.checkpoint(subtask, 1);
    assertEquals(0, job.gauge("dirtyRows"));
  }

  @Test
  void anIdleSubtaskGivesWayAtItsCheckpointsAndOneThatEndsAtOnce() throws Exception {
    long allBytes = Settings.MIN_MEMORY_BYTES / 4;
    neighbours.add(1);
    var idle = neighbours.jobs.get(0);
    neighbours.join(job.config);
    var subtask = job.sync();
    for (int checkpoint = 1; checkpoint <= 4; checkpoint++) {
      Neighbours.fill(subtask);
      assertTrue(job.gauge("heapBytes") + idle.gauge("heapBytes") <= allBytes);
      idle.checkpoint(neighbours.subtasks.get(0), checkpoint);
    }
    assertEquals(allBytes * 7 / 16, job.gauge("heapBytes"));
    idle.end();
    Neighbours.fill(subtask);
    assertEquals(allBytes * 7 / 8, job.gauge("heapBytes"));
  }

  @Test
  void writesWaitInAFileWhileObjectStorageIsAway() throws Exception {
    try (var dev = new DevCluster("--nodes=1", "--", "--threads=2", "--lease=60s")) {
      neighbours.join(job.config).set(TidemarkOptions.NODES, dev.nodes());
      var subtask = job.sync();
      int keys = 500;
      dev.signalStorage("STOP");
      for (int key = 0; key < keys; key++) {
        state(subtask, key, VALUE).update(new byte[50_000 + key]);
      }
      assertTrue(job.gauge("tailBytes") > Settings.MIN_MEMORY_BYTES);
      for (int key = 0; key < keys; key++) {
        assertEquals(50_000 + key, state(subtask, key, VALUE).value().length);
      }
      dev.signalStorage("CONT");
      assertEquals(keys, job.storedRows(job.checkpoint(subtask, 1)));
      job.end();
    }
  }

  /** The rows that it loses are those of earlier calls, which the job takes for written. */
  @Test
  void aFlushThatStopsHalfWayFailsTheTaskAndAllLaterCheckpoints() throws Exception {
    try (var dev = new DevCluster("--nodes=1", "--", "--threads=2", "--lease=60s")) {
      neighbours.join(job.config).set(TidemarkOptions.NODES, dev.nodes());
      job.config.set(TidemarkOptions.TAIL_FILE, MemorySize.ZERO);
      var subtask = job.sync();
      var value = state(subtask, 0, VALUE);
      dev.signalStorage("STOP");
      // The first write that has to wait for the tail gives up.
      Thread.currentThread().interrupt();
      var caught =
          assertThrows(
              RuntimeException.class,
              () -> {
                for (int key = 0; key < 1000; key++) {
                  subtask.setCurrentKey(key);
                  value.update(new byte[100_000]);
                }
              });
      Thread.interrupted();
      dev.signalStorage("CONT");
      assertEquals(List.of(caught), job.taskFailures);
      TestJob.assertFails("an earlier call", value::value);
      TestJob.assertFails("an earlier call", () -> job.checkpoint(subtask, 1));
      job.end();
    }
  }
}
