package dev.tidemark.example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose second task is far behind its first, which has no store. */
@SuppressWarnings("try")
class RecordsInFlightTest extends JobsInProcess {
  private static final int RECORDS = 600;
  private static final int KEYS = 5;

  private static final Map<String, Object> SETTINGS =
      Map.of(
          "max.poll.records",
          10,
          StreamsConfig.NUM_STREAM_THREADS_CONFIG,
          2,
          StreamsConfig.REPARTITION_PURGE_INTERVAL_MS_CONFIG,
          0);

  /** While it is set, each record behind the repartition topic takes 50 ms. */
  private volatile boolean isSlow = true;

  private volatile int processed;

  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void eachSnapshotOfARunningJobGivesItsCloneEveryRecordOnce(String protocol) throws Exception {
    String id = "busy." + protocol;
    createInput(id);
    try (var job = start(id, shape(id), with("group.protocol", protocol))) {
      for (int round = 0; round < 2; round++) {
        sendAll(id, round * RECORDS);
        awaitBothTasks(id, (round + 1) * RECORDS);
        takeWithRecordsInFlight(id, "round" + round);
      }
    }
    isSlow = false;
    for (int round = 0; round < 2; round++) {
      String clone = "clone" + round + "." + protocol;
      cluster.operate("clone %s round%d %s".formatted(id, round, clone)).result();
      assertHasAll(clone, id, 2 * RECORDS);
    }
  }

  @Test
  void theyOutlastAStopABackupARestoreAndAFirstClone() throws Exception {
    createInput("kept");
    sendAll("kept", 0);
    try (var job = start("kept", shape("kept"), SETTINGS)) {
      awaitBothTasks("kept", RECORDS);
    }
    isSlow = false;
    takeWithRecordsInFlight("kept", "stopped");
    var url = ProcessGroup.createBucket(cluster.storage, "backups");
    cluster.operateOnNodes("backup kept stopped --to " + url).result();
    cluster.operate("restore kept stopped --yes").result();
    cluster.operate("verify kept").result();
    cluster.operateOnNodes("snapshot delete kept stopped --yes").result();
    assertFalse(cluster.operateOnNodes("snapshot list kept").resultAllowing(3).contains("stopped"));
    cluster.operate("clone kept stopped kept2 --from " + url).result();
    cluster.operate("clone kept stopped kept2 --from " + url).result();
    assertHasAll("kept2", "kept", RECORDS);
    cluster.operate("clone kept2 origin kept3").result();
    assertHasAll("kept3", "kept", RECORDS);
  }

  @Test
  void aFrozenCommandLeavesNoJobPausedAndGivesNoCutThatHasMoved() throws Exception {
    createInput("woken");
    sendAll("woken", 0);
    sendAll("woken", RECORDS);
    try (var job = start("woken", shape("woken"), SETTINGS)) {
      awaitBothTasks("woken", 2 * RECORDS);
      assertTrue(obstacleWithoutPause().contains("on their way through"));
      var command = cluster.operate("snapshot create woken late --timeout 2m");
      Wait.until("a pause", this::standsStill);
      command.signal("STOP");
      sendAll("woken", 2 * RECORDS);
      awaitBothTasks("woken", 3 * RECORDS);
      command.signal("CONT");
      command.result();
    }
    isSlow = false;
    cluster.operate("clone woken late woken2").result();
    assertHasAll("woken2", "woken", 3 * RECORDS);
  }

  private String obstacleWithoutPause() throws Exception {
    return cluster.operate("snapshot create woken unpaused --no-pause").result();
  }

  private boolean standsStill() {
    int before = processed;
    Wait.pause(Duration.ofMillis(500));
    return processed == before;
  }

  private static Map<String, Object> with(String name, Object value) {
    var settings = new TreeMap<>(SETTINGS);
    settings.put(name, value);
    return settings;
  }

  private static void createInput(String id) throws Exception {
    cluster.create("in." + id, 1, Map.of());
  }

  /** Each has its number as its time and in a header. Every other has no value. */
  private static void sendAll(String id, int first) {
    for (int number = first; number < first + RECORDS; number++) {
      var value = number % 2 == 0 ? null : "";
      var record =
          new ProducerRecord<>("in." + id, 0, START_MS + number, "k" + number % KEYS, value);
      record.headers().add("none", null).add("number", ("" + number).getBytes(UTF_8));
      producer.send(record);
    }
    producer.flush();
  }

  /** Until the first task has committed all its input, and the second has committed some. */
  private static void awaitBothTasks(String id, long records) throws Exception {
    Wait.until(
        id + " to commit",
        () -> {
          var offsets = cluster.committedOffsets(id);
          return offsets.getOrDefault(new TopicPartition("in." + id, 0), 0L) == records
              && offsets.getOrDefault(new TopicPartition(id + "-link-repartition", 0), 0L) > 0;
        });
  }

  private static void takeWithRecordsInFlight(String id, String name) throws Exception {
    String said =
        cluster.operate("snapshot create %s %s --timeout 2m".formatted(id, name)).result();
    assertTrue(said.contains("with the records in flight"), said);
  }

  /** Each key's value lists all its records, in their order. */
  private Shape shape(String input) {
    return builder ->
        builder.<String, String>stream("in." + input)
            .repartition(Repartitioned.as("link"))
            .processValues(Describer::new)
            .groupByKey()
            .reduce((all, next) -> all + next, Materialized.as("lists"))
            .toStream();
  }

  private final class Describer extends ContextualFixedKeyProcessor<String, String, String> {
    @Override
    public void process(FixedKeyRecord<String, String> record) {
      if (isSlow) {
        Wait.pause(Duration.ofMillis(50));
      }
      processed++;
      var headers = List.of(record.headers().toArray());
      String number = new String(headers.get(1).value(), UTF_8);
      boolean isWhole =
          headers.get(0).value() == null
              && record.timestamp() == START_MS + Integer.parseInt(number)
              && (record.value() == null) == (Integer.parseInt(number) % 2 == 0);
      context().forward(record.withValue(isWhole ? number + " " : "changed "));
    }
  }

  private void assertHasAll(String clone, String input, int records) throws Exception {
    var expected = new TreeMap<String, String>();
    IntStream.range(0, records)
        .forEach(it -> expected.merge("k" + it % KEYS, it + " ", String::concat));
    var got = new TreeMap<String, String>();
    try (var job = start(clone, shape(input), SETTINGS)) {
      Wait.until(
          clone + " to emit the last record",
          () -> outputs.get(clone).stream().anyMatch(it -> it.endsWith(" " + (records - 1) + " ")));
    }
    outputs.get(clone).forEach(it -> got.put(it.split("=")[0], it.split("=")[1]));
    assertEquals(expected, got);
  }
}
