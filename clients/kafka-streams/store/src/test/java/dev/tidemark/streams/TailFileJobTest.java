package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.SpillFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job counts its keys in large rows, which wait in the temporary file while storage is away. */
class TailFileJobTest {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int VALUE_BYTES = 16 << 10;
  private static final int KEYS = 3 * MEMORY_BYTES / VALUE_BYTES;

  @TempDir Path stateDir;

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";

  /** A node takes writes only while it has its lease. */
  private final DevCluster dev = new DevCluster("--nodes=1", "--", "--threads=2", "--lease=5m");

  private final Hooks hooks = new Hooks();
  private final Map<String, Integer> counts = new ConcurrentHashMap<>();

  @BeforeEach
  void count() {
    Broker.create(1, in, out);
    hooks.process =
        (store, record) -> {
          var old = store.get(record.key());
          int count = old == null ? 1 : ByteBuffer.wrap(old).getInt() + 1;
          store.put(record.key(), ByteBuffer.allocate(VALUE_BYTES).putInt(count).array());
          counts.put(record.key(), count);
        };
  }

  @AfterEach
  void stop() {
    dev.close();
  }

  private Instance start(String guarantee) {
    var settings = new HashMap<String, Object>(Map.of("processing.guarantee", guarantee));
    settings.put(TidemarkConfig.MEMORY_BYTES, MEMORY_BYTES);
    settings.put("state.dir", stateDir.toString());
    var props = Tidemark.configure(Instance.onRocksDb(job, settings), dev.nodes().get(0));
    return new Instance(hooks.topology(in, out), props);
  }

  private void sendEachKey() {
    for (int key = 0; key < KEYS; key++) {
      Broker.PRODUCER.send(new ProducerRecord<>(in, "k" + key, "v"));
    }
  }

  private void awaitRounds(Instance instance, int rounds) {
    instance.await("the output", () -> Broker.committed(out).size() >= rounds * KEYS);
    assertEquals(List.of(rounds), counts.values().stream().distinct().toList());
  }

  private void fillFile(Instance instance) {
    instance.await("the start", () -> hooks.starts.get() > 0);
    dev.signalStorage("STOP");
    sendEachKey();
    awaitRounds(instance, 1);
    assertTrue(instance.total("worker-file-bytes") > MEMORY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void byDefaultItWritesAndReadsSeveralTimesItsMemory(String guarantee) {
    try (var instance = start(guarantee)) {
      fillFile(instance);
      sendEachKey();
      awaitRounds(instance, 2);
      dev.signalStorage("CONT");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void ifTheDiskLosesTheFileTheTaskStartsAgainAndCountsOnce() throws IOException {
    try (var instance = start("exactly_once_v2")) {
      fillFile(instance);
      var folder = stateDir.resolve(job);
      SpillFiles.erase(folder);
      sendEachKey();
      instance.await("the file's end", () -> SpillFiles.in(folder).isEmpty());
      dev.signalStorage("CONT");
      awaitRounds(instance, 2);
      assertTrue(hooks.starts.get() > 1);
    }
  }
}
