package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.tidemark.client.DevCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with a trimmed changelog starts on a cluster that has had no owner of its store. */
class FirstImportTest {
  /** It ends as a window's does, with a time and a number. */
  private static final String KEY =
      new String(ByteBuffer.allocate(12).putLong(17).array(), StandardCharsets.UTF_8);

  private final String job = DevCluster.newJob();
  private final String out = job + "-out";
  private final TopicPartition changelog = new TopicPartition(job + "-a-count-changelog", 0);
  private boolean hasWindows;

  /** Runs the job until it has counted one more record. Returns why it has stopped, or null. */
  private Throwable count(Properties props, boolean sends) {
    var builder = new StreamsBuilder();
    var keys = builder.<String, String>stream(job).groupByKey();
    var counts =
        hasWindows
            ? keys.windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofDays(1)))
                .count(Materialized.as("a-count"))
                .toStream((window, count) -> window.key())
            : keys.count(Materialized.as("a-count")).toStream();
    counts.mapValues(count -> count.toString()).to(out);
    props.put("topic.cleanup.policy", "compact,delete");
    // A thread that dies does not leave its group.
    props.put("session.timeout.ms", 6000);
    int before = Broker.committed(out).size();
    try (var instance = new Instance(builder.build(), props)) {
      if (sends) {
        Broker.PRODUCER.send(new ProducerRecord<>(job, KEY, ""));
      }
      DevCluster.await(
          "a count", () -> instance.death != null || Broker.committed(out).size() > before);
      return instance.death;
    }
  }

  private void trim(long below) throws Exception {
    var records = Map.of(changelog, RecordsToDelete.beforeOffset(below));
    Broker.ADMIN.deleteRecords(records).all().get();
  }

  @Test
  void itDoesAfterAnImportThatTookItsKeysForWindows() throws Exception {
    Broker.create(1, job, out);
    assertNull(count(Instance.onRocksDb(job, Map.of()), true));
    assertNull(count(Instance.onRocksDb(job, Map.of()), true));
    trim(1);
    Commands.run("import " + job + " --store a-count", 0, "a-count.window");
    assertNull(count(Instance.onTidemark(job, Map.of()), true));
    assertEquals("3", Broker.committed(out).get(2).value());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theImportThatItsErrorNamesLetsItGoOnWithAnEmptyChangelog(boolean windows) throws Exception {
    hasWindows = windows;
    Broker.create(1, job, out);
    try (var lost = new DevCluster("--nodes=1", "--", "--threads=2")) {
      var props = Instance.onRocksDb(job, Map.of());
      assertNull(count(Tidemark.configure(props, lost.nodes().get(0)), true));
    }
    var ends = Broker.ADMIN.listOffsets(Map.of(changelog, OffsetSpec.latest()));
    trim(ends.partitionResult(changelog).get().offset());
    var stop = count(Instance.onTidemark(job, Map.of()), true);
    UnsupportedSettingsTest.assertSays("never had the store", stop);
    while (!stop.getMessage().contains("`tidemark ")) {
      stop = stop.getCause();
    }
    Commands.run(stop.getMessage().split("`tidemark ")[1].split("`")[0], 0, "");
    assertNull(count(Instance.onTidemark(job, Map.of()), false));
  }
}
