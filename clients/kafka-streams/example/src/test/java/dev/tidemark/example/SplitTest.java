package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.streams.TidemarkConfig;
import dev.tidemark.streams.TidemarkStores;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.StreamsConfig.InternalConfig;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.kstream.Suppressed;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;

/** What {@link GrowthTrialTest}'s pipeline does not have, and all that a split refuses. */
@SuppressWarnings("try")
class SplitTest extends JobsInProcess {
  private static final int KEYS = 40;

  @Test
  void aLeftJoinAndWindowsThatEmitOnCloseGiveEachResultOnce() throws Exception {
    var minute = Duration.ofMinutes(1);
    Shape shape =
        builder -> {
          var left = builder.<String, String>stream("left");
          var joined =
              left.leftJoin(
                  builder.<String, String>stream("right"),
                  (a, b) -> "joined " + a + " " + b,
                  JoinWindows.ofTimeDifferenceAndGrace(minute, minute.multipliedBy(10)));
          return left.groupBy((key, value) -> key)
              .windowedBy(TimeWindows.ofSizeWithNoGrace(minute))
              .emitStrategy(EmitStrategy.onWindowClose())
              .count(retainedForAnHour())
              .toStream((window, count) -> window.key())
              .mapValues(count -> "window " + count)
              .merge(joined);
        };
    Map<String, Object> settings =
        Map.of(InternalConfig.EMIT_INTERVAL_MS_KSTREAMS_OUTER_JOIN_SPURIOUS_RESULTS_FIX, 0L);
    cluster.create("left", 2, Map.of());
    cluster.create("right", 2, Map.of());
    sendEach("left", 2, KEYS, "first", 0);
    ChildProcess command;
    try (var job = start("joins", shape, settings)) {
      cluster.awaitAllOf("joins", List.of("left"));
      assertEquals("", obstacle("joins", "base"));
      sendEach("left", 2, KEYS, "second", 5);
      command = cluster.operate("split joins base joins2");
      command.await("joins has read all");
    }
    command.await("joins has stopped");
    grow("left", "right");
    command.result();
    sendEach("right", 4, KEYS / 2, "match", 0);
    sendEach("left", 4, KEYS, "third", 20);
    var expected = new ArrayList<String>();
    for (int key = 0; key < KEYS; key++) {
      expected.add("k" + key + "=joined first " + (key < KEYS / 2 ? "match" : null));
      expected.add("k" + key + "=joined second null");
      expected.addAll(List.of("k" + key + "=window 1", "k" + key + "=window 1"));
    }
    try (var job = start("joins2", shape, settings)) {
      var got = new ArrayList<>(outputs.get("joins"));
      Wait.until("all results", () -> got.size() + outputs.get("joins2").size() >= expected.size());
      cluster.awaitAllOf("joins2", List.of("left", "right"));
      got.addAll(outputs.get("joins2"));
      assertEquals(expected.stream().sorted().toList(), got.stream().sorted().toList());
    }
  }

  @Test
  void aRowOfBothIsFoundInEitherHalfAndARowOfOneIsScannedOnce() throws Exception {
    Shape shape =
        builder -> {
          for (String name : List.of("seen", "timers")) {
            var supplier = TidemarkStores.persistentKeyValueStore(name);
            builder.addStateStore(
                Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()));
          }
          return builder.<String, String>stream("in.named").process(Timers::new, "seen", "timers");
        };
    Map<String, Object> settings = Map.of(TidemarkConfig.SPLIT_RULES, "seen=both,timers=one");
    cluster.create("in.named", 2, Map.of());
    sendEach("in.named", 2, KEYS, key -> "copied-" + key, 0);
    runUntil("named", shape, settings, KEYS);
    assertEquals("", obstacle("named", "base"));
    // The split follows these puts, and the deletes of the timers before them.
    sendEach("in.named", 2, KEYS, Timers.FIRE, 1);
    sendEach("in.named", 2, KEYS, key -> "followed-" + key, 1);
    runUntil("named", shape, settings, 3 * KEYS);
    splitStopped("named");
    for (String id : List.of("copied-", "followed-", "new-")) {
      sendEach("in.named", 4, KEYS, key -> id + key, 2);
    }
    sendEach("in.named", 4, KEYS, Timers.FIRE, 3);
    runUntil("named2", shape, settings, 7 * KEYS);
    var expected =
        IntStream.range(0, KEYS)
            .boxed()
            .flatMap(it -> Stream.of("followed-" + it + "=fired", "new-" + it + "=fired"));
    assertEquals(expected.sorted().toList(), outputs.get("named2").stream().sorted().toList());
  }

  /** Sets one timer for each id, which does not tell its record's key. */
  private static final class Timers extends ContextualProcessor<String, String, String, String> {
    static final String FIRE = "fire";

    @Override
    public void process(Record<String, String> record) {
      KeyValueStore<String, String> seen = context().getStateStore("seen");
      KeyValueStore<String, String> timers = context().getStateStore("timers");
      if (record.value().equals(FIRE)) {
        try (var due = timers.all()) {
          due.forEachRemaining(
              timer -> {
                timers.delete(timer.key);
                context().forward(record.withKey(timer.key).withValue("fired"));
              });
        }
      } else if (seen.putIfAbsent(record.value(), "") == null) {
        timers.put(record.value(), "");
      }
    }
  }

  @Test
  void aLateRecordJoinsItsWindowWithinTheGraceAndIsDroppedBeyondIt() throws Exception {
    Shape shape =
        builder ->
            builder.<String, String>stream("in.late")
                .groupByKey(Grouped.with(Serdes.String(), Serdes.String()))
                .windowedBy(
                    TimeWindows.ofSizeAndGrace(Duration.ofMinutes(1), Duration.ofMinutes(5)))
                .count(retainedForAnHour())
                .suppress(Suppressed.untilWindowCloses(Suppressed.BufferConfig.unbounded()))
                .toStream(
                    (it, count) -> it.key() + "@" + (it.window().start() - START_MS) / MINUTE_MS);
    cluster.create("in.late", 2, Map.of());
    List.of(0, 7, 10).forEach(minute -> sendEach("in.late", 2, KEYS, "", minute));
    runUntil("late", shape, Map.of(), 3 * KEYS);
    assertEquals("", obstacle("late", "base"));
    splitStopped("late");
    // Minute 0 has closed and been emitted, minute 2 has closed empty, and minute 7 is still open.
    List.of(10, 0, 2, 7, 20).forEach(minute -> sendEach("in.late", 4, KEYS, "", minute));
    runUntil("late2", shape, Map.of(), 8 * KEYS);
    var expected =
        IntStream.range(0, KEYS)
            .boxed()
            .flatMap(key -> Stream.of("@0=1", "@7=2", "@10=2").map(it -> "k" + key + it));
    var got = Stream.of("late", "late2").flatMap(it -> outputs.get(it).stream());
    assertEquals(expected.sorted().toList(), got.sorted().toList());
  }

  /** From the snapshot "base", into the job's name with a 2 after it. */
  private static void splitStopped(String job) throws Exception {
    grow("in." + job);
    cluster.operate("split %s base %<s2".formatted(job)).result();
  }

  @Test
  void aJobWhoseInputsHaveGrownFirstKeepsTheSubscriptionsThatWereInFlight() throws Exception {
    var isSlow = new AtomicBoolean(true);
    var slow =
        Serdes.serdeFrom(
            new StringSerializer(),
            (topic, bytes) -> {
              Wait.pause(Duration.ofMillis(isSlow.get() ? 1000 : 0));
              return bytes == null ? null : new String(bytes, StandardCharsets.UTF_8);
            });
    Shape shape =
        builder -> {
          var accounts =
              builder.<String, String>stream("accounts").toTable(Materialized.with(null, slow));
          var cards = builder.<String, String>table("cards");
          return cards.join(accounts, account -> account, (account, risk) -> risk).toStream();
        };
    Map<String, Object> settings =
        Map.of(StreamsConfig.NUM_STREAM_THREADS_CONFIG, 4, "max.poll.records", 1);
    cluster.create("cards", 2, Map.of());
    cluster.create("accounts", 2, Map.of());
    sendEach("accounts", 2, KEYS, "low", 0);
    try (var job = start("early", shape, settings)) {
      cluster.awaitAllOf("early", List.of("accounts"));
      sendEach("cards", 2, 2 * KEYS, number -> "k" + number * 7 % KEYS, 1);
      cluster.awaitAllOf("early", List.of("cards"));
    }
    isSlow.set(false);
    grow("cards", "accounts");
    var said = cluster.operate("snapshot create early base").result();
    assertTrue(said.contains("with the records in flight"), said);
    cluster.operate("split early base early2").result();
    try (var job = start("early2", shape, Map.of())) {
      for (String risk : List.of("low", "high")) {
        var due = IntStream.range(0, 2 * KEYS).mapToObj(it -> "k" + it + "=" + risk).toList();
        var lacking = due.stream().filter(it -> !outputs.get("early").contains(it)).toList();
        assertFalse(lacking.isEmpty());
        Wait.until("each card's risk", () -> outputs.get("early2").containsAll(lacking));
        sendEach("accounts", 4, KEYS, "high", 2);
      }
    }
  }

  @Test
  void whatAJobHasReadFromTheNewPartitionsIsNotReadAgain() throws Exception {
    IntFunction<Shape> withLinkOf =
        partitions ->
            builder ->
                builder.stream("in.sturdy")
                    .repartition(Repartitioned.numberOfPartitions(partitions))
                    .groupByKey()
                    .count(Materialized.as("counts"))
                    .toStream();
    startCounting("sturdy", withLinkOf.apply(2), Map.of()).close();
    grow("in.sturdy");
    sendEach("in.sturdy", 4, KEYS, "", 1);
    try (var job = start("sturdy", withLinkOf.apply(2), Map.of())) {
      cluster.awaitAllOf("sturdy", List.of("in.sturdy"));
      Wait.until("both counts", () -> outputs.get("sturdy").size() >= 2 * KEYS);
    }
    cluster.operate("split sturdy base sturdy2").result();
    var offsets = cluster.committedOffsets("sturdy2");
    cluster
        .ends("in.sturdy")
        .forEach(
            (index, end) -> assertEquals(end, offsets.get(new TopicPartition("in.sturdy", index))));
    sendEach("in.sturdy", 4, KEYS, "", 2);
    try (var job = start("sturdy2", withLinkOf.apply(4), Map.of())) {
      var due = IntStream.range(0, KEYS).mapToObj(key -> "k" + key + "=3").toList();
      Wait.until("the third counts", () -> outputs.get("sturdy2").containsAll(due));
    }
    assertFalse(outputs.get("sturdy2").stream().anyMatch(it -> it.endsWith("=4")));
  }

  /** Kafka takes no more than 1 MiB of offsets in one request. */
  @Test
  void theNewJobGetsMoreOffsetsThanFitOneRequest() throws Exception {
    int partitions = 140;
    cluster.create("many", partitions, Map.of());
    Shape shape =
        builder -> {
          builder.stream("many").foreach((key, value) -> {});
          return count(builder, "in.wide");
        };
    startCounting("wide", shape, Map.of()).close();
    var offset = new OffsetAndMetadata(0, "x".repeat(4000));
    var all = IntStream.range(0, partitions).mapToObj(it -> new TopicPartition("many", it));
    commit("wide", all.collect(Collectors.toMap(it -> it, it -> offset)));
    growTo("many", 2 * partitions);
    splitStopped("wide");
    var offsets = cluster.admin.listConsumerGroupOffsets("wide2").partitionsToOffsetAndMetadata();
    assertEquals(2 * partitions, Collections.frequency(offsets.get().values(), offset));
  }

  /** Each partition takes several transactions, and each command is killed after one more. */
  @Test
  void aCommandGoesOnInTheMiddleOfAPartition() throws Exception {
    int keys = 600;
    String large = "x".repeat(100_000);
    Shape shape =
        builder ->
            builder.<String, String>stream("in.large")
                .groupByKey()
                .reduce((all, next) -> all + next, Materialized.as("texts"))
                .toStream()
                .mapValues(String::length);
    cluster.create("in.large", 2, Map.of());
    sendEach("in.large", 2, keys, large, 0);
    runUntil("large", shape, Map.of(), keys);
    assertEquals("", obstacle("large", "base"));
    grow("in.large");
    for (int kill = 0; kill < 2; kill++) {
      var before = stepsOf("large2");
      var killed = cluster.operate("split large base large2");
      Wait.until("a step", () -> !stepsOf("large2").equals(before) || !killed.isAlive());
      killed.kill();
    }
    cluster.operate("split large base large2").result();
    sendEach("in.large", 4, keys, "y", 1);
    runUntil("large2", shape, Map.of(), 2 * keys);
    var expected = IntStream.range(0, keys).mapToObj(it -> "k" + it + "=" + (large.length() + 1));
    assertEquals(expected.sorted().toList(), outputs.get("large2").stream().sorted().toList());
  }

  private static Map<TopicPartition, OffsetAndMetadata> stepsOf(String job) throws Exception {
    var steps = cluster.admin.listConsumerGroupOffsets(job + "-tidemark-import");
    return steps.partitionsToOffsetAndMetadata().get();
  }

  @Test
  void sharesThatRunOnOrWakeAfterTheSwitchWriteNothing() throws Exception {
    var shape = counting("frozen");
    ChildProcess first;
    try (var job = startCounting("frozen", shape, Map.of())) {
      var other = cluster.operate("split frozen base frozen2 --share 2/2");
      other.await("this waits for the first share");
      first = cluster.operate("split frozen base frozen2 --share 1/2");
      for (var share : List.of(first, other)) {
        share.await("divided 1 of 1");
        share.await("this share follows");
      }
      first.signal("STOP");
      sendEach("in.frozen", 2, KEYS, "", 1);
      cluster.awaitAllOf("frozen", List.of("in.frozen"));
    }
    var second = cluster.operate("split frozen base frozen2");
    second.await("frozen has stopped");
    grow("in.frozen");
    second.result();
    try (var job = start("frozen2", shape, Map.of())) {
      assertCounts("frozen2", "in.frozen", 3);
      first.signal("CONT");
      Wait.until("the first command to end", () -> !first.isAlive());
      assertTrue(cluster.operate("split frozen base frozen2").result().contains("has the state"));
    }
    cluster.operate("verify frozen2").result();
    // From its changelog alone, as on RocksDB.
    cluster.operateOnNodes("drop frozen2 --yes").result();
    try (var job = start("frozen2", shape, Map.of())) {
      assertCounts("frozen2", "in.frozen", 4);
    }
  }

  @Test
  void anUnreadRecordInTheWrongHalfStopsItUntilTheOperatorHasDealtWithThat() throws Exception {
    var shape = counting("hasty");
    startCounting("hasty", shape, Map.of()).close();
    sendEach("in.hasty", 2, KEYS, "", 1);
    grow("in.hasty");
    assertRefused("split hasty base hasty2", "belong in another of its 4 partitions");
    assertEquals(Map.of(), cluster.committedOffsets("hasty2"));
    for (var end : cluster.ends("in.hasty").entrySet()) {
      var partition = new TopicPartition("in.hasty", end.getKey());
      commit("hasty", Map.of(partition, new OffsetAndMetadata(end.getValue())));
    }
    cluster.operate("split hasty base hasty2").result();
    try (var job = start("hasty2", shape, Map.of())) {
      assertCounts("hasty2", "in.hasty", 2);
    }
  }

  @Test
  void aStoreOfTheJobsOwnNeedsARuleThatFitsItsRows() throws Exception {
    var supplier = TidemarkStores.persistentKeyValueStore("own");
    Shape shape =
        builder ->
            builder.stream("in.own").groupByKey().count(Materialized.as(supplier)).toStream();
    startCounting("own", shape, Map.of()).close();
    assertChangesNothing("own", "base", "only the job knows where the rows of own belong");
    sendEach("in.own", 2, KEYS, "", 1);
    runUntil("own", shape, Map.of(TidemarkConfig.SPLIT_RULES, "own=key[1:]"), 2 * KEYS);
    assertEquals("", obstacle("own", "wrong"));
    assertChangesNothing("own", "wrong", "default partitioner would not have sent there");
    sendEach("in.own", 2, KEYS, "", 2);
    runUntil("own", shape, Map.of(TidemarkConfig.SPLIT_RULES, " own = KEY "), 3 * KEYS);
    assertChangesNothing("own", "wrong", "other stores, topics or rules");
    assertEquals("", obstacle("own", "right"));
    assertRefused("split own right own", "exists");
    cluster.operate("clone own right own-clone").result();
    assertRefused("split own right own-clone", "exists");
    var command = cluster.operate("split own right own2");
    command.await("own has stopped");
    command.kill();
    assertRefused("clone own right own2", "exists");
  }

  @Test
  void aJobWithoutTransactionsIsRefused() throws Exception {
    Map<String, Object> settings =
        Map.of(
            StreamsConfig.PROCESSING_GUARANTEE_CONFIG,
            StreamsConfig.AT_LEAST_ONCE,
            StreamsConfig.COMMIT_INTERVAL_MS_CONFIG,
            100);
    startCounting("least", counting("least"), settings).close();
    assertChangesNothing("least", "base", "exactly_once_v2");
  }

  private static Shape counting(String id) {
    return builder -> count(builder, "in." + id);
  }

  /** With two partitions, one record of each key, and the snapshot "base". */
  private AutoCloseable startCounting(String id, Shape shape, Map<String, Object> settings)
      throws Exception {
    cluster.create("in." + id, 2, Map.of());
    sendEach("in." + id, 2, KEYS, "", 0);
    var job = start(id, shape, settings);
    cluster.awaitAllOf(id, List.of("in." + id));
    assertEquals("", obstacle(id, "base"));
    return job;
  }

  /** After one more record of each key. */
  private void assertCounts(String job, String input, int count) throws Exception {
    outputs.get(job).clear();
    sendEach(input, 4, KEYS, "", 2);
    Wait.until(job + " to count", () -> outputs.get(job).size() >= KEYS);
    cluster.awaitAllOf(job, List.of(input));
    var expected = IntStream.range(0, KEYS).mapToObj(key -> "k" + key + "=" + count);
    assertEquals(expected.sorted().toList(), outputs.get(job).stream().sorted().toList());
  }

  private static void assertChangesNothing(String job, String snapshot, String why)
      throws Exception {
    assertRefused("split %s %s halves".formatted(job, snapshot), why);
    var topics = cluster.admin.listTopics().names().get();
    assertFalse(topics.stream().anyMatch(it -> it.startsWith("halves")), topics::toString);
  }

  private static void sendEach(String topic, int partitions, int keys, String value, int minute) {
    sendEach(topic, partitions, keys, number -> value, minute);
  }

  /** As a producer would that knows of so many {@code partitions}. */
  private static void sendEach(
      String topic, int partitions, int keys, IntFunction<String> values, int minute) {
    for (int number = 0; number < keys; number++) {
      String key = "k" + number;
      int hash = Utils.toPositive(Utils.murmur2(key.getBytes(StandardCharsets.UTF_8)));
      long time = START_MS + minute * MINUTE_MS;
      producer.send(
          new ProducerRecord<>(topic, hash % partitions, time, key, values.apply(number)));
    }
    producer.flush();
  }

  private static void grow(String... topics) throws Exception {
    for (String topic : topics) {
      growTo(topic, 4);
    }
  }

  private static void growTo(String topic, int count) throws Exception {
    cluster.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(count))).all().get();
    Wait.until(topic + " to grow", () -> cluster.ends(topic).size() == count);
  }
}
