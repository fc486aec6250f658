package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** From Flink 2.2.2 and 2.3.1 on, PyFlink chooses the key of some reads by a call of its own. */
class StateAccessTest {
  @AutoClose private final TestJob job = new TestJob();
  private final SyncKeyedBackend<Integer> subtask = (SyncKeyedBackend<Integer>) job.sync();

  @Test
  void aReadUsesTheKeyThatWasSetForStateAccess() throws Exception {
    readsFollow(subtask::setCurrentKeyForStateAccess);
  }

  /** Our backend stands in for RocksDB's, which also keeps the serialized key. */
  @Test
  void soDoesOneThroughTheWrapperOfRocksDb() throws Exception {
    readsFollow(new RocksDbKeyedBackend<>(subtask)::setCurrentKeyForStateAccess);
  }

  private void readsFollow(Consumer<Integer> choose) throws Exception {
    var map =
        subtask.getPartitionedState(
            "",
            StringSerializer.INSTANCE,
            new MapStateDescriptor<>("map", String.class, String.class));
    for (int key : List.of(1, 2)) {
      subtask.setCurrentKey(key);
      map.put("entry", "of " + key);
    }
    var announced = new ArrayList<Integer>();
    subtask.registerKeySelectionListener(announced::add);
    choose.accept(1);
    assertEquals("of 1", map.get("entry"));
    choose.accept(3);
    assertTrue(map.isEmpty());
    assertEquals(List.of(), announced, "Flink tells no listener of such a key");
  }
}
