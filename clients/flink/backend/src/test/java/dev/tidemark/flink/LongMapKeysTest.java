package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.RecordPacker;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.v2.internal.InternalPartitionedState;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Maps whose keys are about as long as a row's key may be, or far longer. */
class LongMapKeysTest {
  private static final String LONG = "k".repeat(100_000);

  @AutoClose private final TestJob job = new TestJob();
  private final Map<String, String> expected = new HashMap<>();

  @BeforeEach
  void chooseEntries() {
    for (int less = 0; less < 32; less++) {
      expected.put("k".repeat(RecordPacker.MAX_KEY_BYTES - less), "near " + less);
    }
    expected.put(LONG + "a", "a");
    expected.put(LONG + "b", "b");
  }

  private static MapState<String, String> map(
      AbstractKeyedStateBackend<Integer> subtask, boolean hasTtl) throws Exception {
    var descriptor = new MapStateDescriptor<>("rows", String.class, String.class);
    if (hasTtl) {
      descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Sample.TTL).build());
    }
    subtask.setCurrentKey(1);
    return subtask.getPartitionedState("", StringSerializer.INSTANCE, descriptor);
  }

  private void check(MapState<String, String> map) throws Exception {
    var found = new HashMap<String, String>();
    map.entries().forEach(entry -> found.put(entry.getKey(), entry.getValue()));
    assertEquals(expected, found);
    for (var key : expected.keySet()) {
      assertTrue(map.contains(key));
      assertEquals(expected.get(key), map.get(key));
    }
    assertFalse(map.contains(LONG));
  }

  @Test
  void theyOutlastACopyAMigrationAndAVisitToRocksDb() throws Exception {
    expected.put(LONG + "null", null);
    var subtask = job.sync();
    var map = map(subtask, false);
    map.putAll(expected);
    map.put(LONG, "removed");
    map.remove(LONG);
    for (var entry : map.entries()) {
      entry.setValue(entry.getValue());
    }
    check(map);

    job.config.set(TidemarkOptions.SHARDS, 1);
    subtask = job.sync(job.checkpoint(subtask, 1));
    check(map(subtask, true));
    for (var backend : new String[] {"rocksdb", "tidemark"}) {
      job.config.setString("tidemark.sync", backend);
      subtask = job.sync(TestJob.canonicalSavepoint(subtask));
      check(map(subtask, true));
    }
    map(subtask, true).clear();
    assertTrue(map(subtask, true).isEmpty());
  }

  @Test
  void asyncStateHasThemToo() throws Exception {
    var subtask = job.async();
    org.apache.flink.api.common.state.v2.MapState<String, String> map =
        subtask.state(
            new org.apache.flink.api.common.state.v2.MapStateDescriptor<>(
                "rows", String.class, String.class));
    var found = new HashMap<String, String>();
    subtask.record(
        1,
        () -> {
          map.putAll(expected);
          map.keys().forEach(key -> found.put(key, map.contains(key) ? map.get(key) : "absent"));
        });
    subtask.drain();
    assertEquals(expected, found);
    check(map(job.sync(job.checkpoint(subtask.backend, 1)), false));
  }

  @Test
  @SuppressWarnings("unchecked")
  void asyncStateTakesALongNamespace() throws Exception {
    var subtask = job.async();
    var found = new HashMap<String, String>();
    for (int round = 1; round <= 2; round++) {
      var backend = subtask.backend;
      org.apache.flink.api.common.state.v2.MapState<String, String> map =
          backend.getOrCreateKeyedState(
              LONG,
              StringSerializer.INSTANCE,
              new org.apache.flink.api.common.state.v2.MapStateDescriptor<>(
                  "rows", String.class, String.class));
      ValueState<String> value =
          backend.getOrCreateKeyedState(
              LONG, StringSerializer.INSTANCE, new ValueStateDescriptor<>("value", String.class));
      boolean writes = round == 1;
      subtask.record(
          1,
          () -> {
            ((InternalPartitionedState<String>) map).setCurrentNamespace(LONG);
            ((InternalPartitionedState<String>) value).setCurrentNamespace(LONG);
            if (writes) {
              map.putAll(expected);
              value.update("value");
            }
            found.clear();
            map.keys().forEach(key -> found.put(key, map.get(key)));
            assertEquals("value", value.value());
          });
      subtask.drain();
      assertEquals(expected, found);
      subtask = job.async(job.checkpoint(backend, round));
    }
    assertEquals(
        List.of(Tuple2.of(1, LONG)),
        job.sync(job.checkpoint(subtask.backend, 3)).getKeysAndNamespaces("value").toList());
  }
}
