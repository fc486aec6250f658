package dev.tidemark.streams;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static java.time.Instant.ofEpochSecond;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Another service reads the stores of a job that has stopped. */
class TidemarkReaderTest {
  private static final String JOB = DevCluster.newJob();
  private static final int PARTITIONS = 3;
  private static final Serde<String> TEXT = Serdes.String();
  private static final List<String> KEYS =
      IntStream.range(10, 40).mapToObj(at -> "k" + at).toList();
  private static TidemarkReader reader;

  /** Each key gets the records KEY-1, KEY-2 and KEY-30, at those seconds. */
  @BeforeAll
  static void runTheJob() {
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(JOB + "-in");
    var keys = input.groupByKey();
    keys.reduce((old, value) -> value, Materialized.as("last"));
    keys.windowedBy(TimeWindows.ofSizeAndGrace(ofSeconds(10), ofDays(1)))
        .emitStrategy(EmitStrategy.onWindowClose())
        .count(Materialized.as("counts"));
    keys.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofSeconds(5), ofDays(1)))
        .count(Materialized.as("visits"));
    input.to(JOB + "-seen");
    Broker.create(PARTITIONS, JOB + "-in");
    Broker.create(1, JOB + "-seen");
    for (long second : List.of(1, 2, 30)) {
      KEYS.forEach(
          key ->
              Broker.PRODUCER.send(
                  new ProducerRecord<>(JOB + "-in", null, 1000 * second, key, key + "-" + second)));
    }
    try (var instance = new Instance(builder.build(), Instance.onTidemark(JOB, Map.of()))) {
      instance.await("the input", () -> Broker.committed(JOB + "-seen").size() == 3 * KEYS.size());
      instance.await(
          "the nodes",
          () -> instance.total("applied-offset") == instance.total("committed-offset"));
    }
    reader = new TidemarkReader(Instance.onTidemark(JOB, Map.of()));
  }

  @AfterAll
  static void close() {
    reader.close();
  }

  @Test
  void keysAreFoundInTheirPartitions() {
    var last = reader.keyValueStore("last", PARTITIONS, TEXT, TEXT);
    assertEquals(KEYS.stream().map(key -> key + "-30").toList(), last.getAll(KEYS));
    assertEquals(Arrays.asList("k11-30", null, "k11-30"), last.getAll(List.of("k11", "k", "k11")));
    assertNull(last.get("absent"));
    var partitions = IntStream.range(0, PARTITIONS).mapToObj(last::inPartition);
    assertEquals(1, partitions.filter(one -> one.get("k12") != null).count());
  }

  @Test
  void aRangeHasTheRowsOfAllPartitionsAndIncludesItsEnds() {
    var last = reader.keyValueStore("last", PARTITIONS, TEXT, TEXT);
    assertEquals(KEYS, last.range(null, null).map(row -> row.key).sorted().toList());
    assertEquals(
        KEYS.subList(2, 11), last.range("k12", "k20").map(row -> row.key).sorted().toList());
  }

  @Test
  void windowsAndSessionsComeInTheOrderOfTime() {
    var counts = reader.windowStore("counts", PARTITIONS, TEXT, Serdes.Long());
    var early = KeyValue.pair(ofEpochSecond(0), 2L);
    var late = KeyValue.pair(ofEpochSecond(30), 1L);
    assertEquals(List.of(early, late), counts.fetch("k15", early.key, late.key).toList());
    assertEquals(
        List.of(late, early), counts.backwardFetch("k16", Instant.MIN, Instant.MAX).toList());
    assertEquals(List.of(), counts.fetch("k15", late.key, early.key).toList());
    var visits = reader.sessionStore("visits", PARTITIONS, TEXT, Serdes.Long());
    var shown =
        visits
            .backwardFetch("k17")
            .map(it -> it.key.start() + ".." + it.key.end() + ": " + it.value);
    assertEquals(List.of("30000..30000: 1", "1000..2000: 2"), shown.toList());
  }

  @Test
  void aWrongKindOrNumberOfPartitionsIsRefused() {
    var few =
        assertThrows(StreamsException.class, () -> reader.keyValueStore("last", 2, TEXT, TEXT));
    assertTrue(few.getMessage().contains("more partitions than 2"), few.getMessage());
    assertThrows(
        InvalidStateStoreException.class, () -> reader.keyValueStore("last", 4, TEXT, TEXT));
    assertThrows(InvalidStateStoreException.class, () -> reader.windowStore("last", 3, TEXT, TEXT));
  }

  @Test
  void aReadOfAnOffsetThatDoesNotComeFails() {
    Map<String, Object> impatient = Map.of(TidemarkConfig.REQUEST_TIMEOUT_MS, 5000);
    try (var other = new TidemarkReader(Instance.onTidemark(JOB, impatient))) {
      var last = other.keyValueStore("last", PARTITIONS, TEXT, TEXT).atLeast(Map.of(1, 1000L));
      assertNull(last.inPartition(0).get("absent"));
      assertThrows(InvalidStateStoreException.class, () -> last.inPartition(1).get("absent"));
      var chained = last.atLeast(Map.of(0, 0L, 1, 0L)).inPartition(1);
      assertThrows(InvalidStateStoreException.class, () -> chained.get("absent"));
    }
  }
}
