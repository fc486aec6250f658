package dev.tidemark.example;

import static org.apache.kafka.streams.StreamsConfig.AT_LEAST_ONCE;
import static org.apache.kafka.streams.StreamsConfig.COMMIT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.streams.StreamsConfig.PROCESSING_GUARANTEE_CONFIG;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real job declares its topology, and by that its clone is exact or refused. */
@SuppressWarnings("try")
class CloneCutTest extends JobsInProcess {
  @Test
  void aCloneEmitsNoWindowAgainBehindARepartitionTopic() throws Exception {
    Shape shape =
        builder ->
            builder.<String, String>stream("in.final")
                .groupBy((key, value) -> key)
                .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(1)))
                .emitStrategy(EmitStrategy.onWindowClose())
                .count(retainedForAnHour())
                .toStream((window, count) -> window.key());
    create("in.final", "first", "second");
    try (var job = start("final", shape, Map.of())) {
      awaitOutput("final", "first=1");
    }
    assertEquals("", obstacle("final", "before"));
    cluster.operate("clone final before final2").result();
    send("in.final", "third", 2);
    try (var clone = start("final2", shape, Map.of())) {
      assertEquals(List.of("second=1"), awaitOutput("final2", "second=1"));
    }
  }

  @Test
  void withoutTransactionsOnlyRowsThatGoWithTheirOffsetsAreCloned() throws Exception {
    Shape shape = builder -> count(builder, "in.least");
    Map<String, Object> settings =
        Map.of(PROCESSING_GUARANTEE_CONFIG, AT_LEAST_ONCE, COMMIT_INTERVAL_MS_CONFIG, 600_000);
    create("in.least", "card");
    try (var job = start("least", shape, settings)) {
      awaitOutput("least", "card=1");
    }
    send("in.least", "card", 1);
    assertEquals("", obstacle("least", "stopped"));
    cluster.operate("clone least stopped least2").result();
    try (var clone = start("least2", shape, settings)) {
      assertEquals(List.of("card=2"), awaitOutput("least2", "card=2"));
    }

    // As if that run had crashed before its commit.
    var first = cluster.admin.listConsumerGroupOffsets("least").partitionsToOffsetAndMetadata();
    commit("least2", first.get());
    assertObstacle("least2", "input that it had not committed");
  }

  @Test
  void aLocalStoreIsAnObstacleWhateverElseHasItsNameOrItsRows() throws Exception {
    var local = Stores.persistentKeyValueStore("alerts-sent");
    Shape shape =
        builder -> count(builder, "in.local").groupByKey().count(Materialized.as(local)).toStream();
    create("in.local", "card");
    runUntil("local", shape, Map.of(), 1);
    commit("local-alerts", Map.of(new TopicPartition("in.local", 0), new OffsetAndMetadata(1)));
    assertObstacle("local", "the store alerts-sent stays local");
    cluster.operate("import local --store alerts-sent").result();
    assertTrue(obstacle("local", "imported").contains("the store alerts-sent stays local"));
  }

  @Test
  void soIsATableWhoseChangelogIsItsSource() throws Exception {
    Shape shape =
        builder ->
            count(builder, "in.table")
                .leftJoin(builder.table("limits", Materialized.as("limits")), (n, limit) -> limit);
    create("limits", "card");
    create("in.table", "card");
    runUntil("table", shape, Map.of(StreamsConfig.TOPOLOGY_OPTIMIZATION_CONFIG, "all"), 2);
    assertObstacle("table", "has limits as its changelog");
  }

  @Test
  void soIsARecordInATopicThatTheJobBothWritesAndReads() throws Exception {
    Shape shape =
        builder -> {
          builder.stream("in.loop").to("through");
          return count(builder, "through");
        };
    create("through");
    create("in.loop", "card");
    runUntil("loop", shape, Map.of(), 2);
    assertEquals("", obstacle("loop", "drained"));
    send("through", "card", 1);
    assertObstacle("loop", "on their way through through");
    assertRefused("clone loop drained loop2", "would get those records twice");
  }

  @Test
  void soIsALaterRecordOfAGlobalTableThatTheJobWrites() throws Exception {
    Shape shape =
        builder -> {
          builder.globalTable("blocked");
          builder.globalTable("rates");
          var counts = count(builder, "in.global");
          counts.mapValues(count -> "" + count).to("blocked");
          return counts;
        };
    create("blocked");
    create("rates");
    create("in.global", "card");
    runUntil("global", shape, Map.of(), 1);
    assertEquals("", obstacle("global", "before"));
    send("rates", "euro", 1);
    cluster.operate("clone global before global2").result();
    assertEquals(Map.of(0, 1L), cluster.offsets("global2"));
    send("blocked", "card", 1);
    assertRefused("clone global before global3", "reads blocked and may write it");
    cluster.admin.deleteTopics(List.of("blocked")).all().get();
    assertRefused("clone global before global3", "blocked was made anew");
  }

  /** Expected to fail with the second protocol: see docs/known-issues.md. */
  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void norIsSuchAJobClonedWhileItRuns(String protocol) throws Exception {
    String id = "running." + protocol;
    Shape shape =
        builder -> {
          builder.globalTable("blocked." + id);
          var counts = count(builder, "in." + id);
          counts.mapValues(count -> "" + count).to("blocked." + id);
          return counts;
        };
    create("blocked." + id);
    create("in." + id, "card");
    try (var job = start(id, shape, Map.of("group.protocol", protocol))) {
      cluster.await(id, 1);
      assertEquals("", obstacle(id, "before"));
      String command = "clone %s before clone.%<s".formatted(id);
      if (protocol.equals("streams")) {
        String said = cluster.operate(command).result();
        assertTrue(said.contains("is ready to start"), said);
      } else {
        String said = cluster.operate(command + " --timeout 10s").resultAllowing(4);
        assertTrue(said.contains("may still write"), said);
      }
    }
  }

  @Test
  void neitherARestoreNorARebuildChangesWhatAJobHasDeclared() throws Exception {
    cluster.create("in.mended", 2, Map.of());
    send("in.mended", "card", 0);
    create("added", "note");
    runUntil("mended", builder -> count(builder, "in.mended"), Map.of(), 1);
    assertEquals("", obstacle("mended", "before"));
    Shape grown =
        builder -> {
          count(builder, "in.mended");
          return builder.stream("added");
        };
    runUntil("mended", grown, Map.of(), 2);
    cluster.operateOnNodes("restore mended before --yes").result();
    cluster.operate("rebuild mended/counts/0").result();
    assertEquals("", obstacle("mended", "after"));
    cluster.operate("clone mended after mended2").result();
    var offsets = cluster.admin.listConsumerGroupOffsets("mended2").partitionsToOffsetAndMetadata();
    assertTrue(offsets.get().containsKey(new TopicPartition("added", 0)));
  }

  @Test
  void aTopicThatAPatternHasMatchedSinceHasNoPosition() throws Exception {
    Shape shape =
        builder ->
            builder.stream(Pattern.compile("events.*"))
                .groupByKey()
                .count(Materialized.as("counts"))
                .toStream();
    create("events1", "card");
    runUntil("matching", shape, Map.of(), 1);
    assertEquals("", obstacle("matching", "before"));
    cluster.operate("clone matching before matching2").result();
    create("events2", "card");
    commit("matching", Map.of(new TopicPartition("events2", 0), new OffsetAndMetadata(1)));
    assertRefused("clone matching before matching3", "reads events2 by now");
  }

  @Test
  void aFormerInputIsLeftOut() throws Exception {
    Shape shape = builder -> count(builder, "in.former");
    create("in.former", "card");
    create("notes", "note");
    runUntil("former", builder -> count(builder, "in.former", "notes"), Map.of(), 2);
    send("in.former", "card", 1);
    runUntil("former", shape, Map.of(), 3);
    send("notes", "note", 1);
    var trim = Map.of(new TopicPartition("notes", 0), RecordsToDelete.beforeOffset(2));
    cluster.admin.deleteRecords(trim).all().get();
    assertEquals("", obstacle("former", "before"));
    cluster.operate("clone former before former2").result();
    assertEquals(Map.of(0, 2L), cluster.offsets("former2"));
  }

  @Test
  void aRowOfTheTimeZeroStaysSoInACloneThatIsReplayed() throws Exception {
    Shape shape = builder -> count(builder, "in.zero");
    create("in.zero");
    producer.send(new ProducerRecord<>("in.zero", 0, 0L, "card", "")).get();
    runUntil("zero", shape, Map.of(), 1);
    assertEquals("", obstacle("zero", "before"));
    cluster.operate("clone zero before zero2").result();
    cluster.operate("verify zero2").result();
    cluster.operateOnNodes("drop zero2 --yes --snapshots delete").result();
    send("in.zero", "other", 0);
    runUntil("zero2", shape, Map.of(), 2);
    cluster.operate("verify zero2").result();
  }

  @Test
  void aTaskThatHasLeftItsGroupGivesNoSnapshotWithANewerOwnersOffsets() throws Exception {
    var freezer = new Freezer();
    Shape shape = builder -> count(builder, "in.frozen").process(freezer::processor);
    create("in.frozen", "first");
    Map<String, Object> own = Map.of("bootstrap.servers", cluster.kafka, "transactional.id", "new");
    Map<String, Object> slowToNotice =
        Map.of(
            "heartbeat.interval.ms",
            10_000,
            "session.timeout.ms",
            45_000,
            COMMIT_INTERVAL_MS_CONFIG,
            300_000,
            "producer.transaction.timeout.ms",
            600_000);
    try (var newer = new KafkaProducer<>(own, new StringSerializer(), new StringSerializer());
        var job = start("frozen", shape, slowToNotice)) {
      newer.initTransactions();
      cluster.await("frozen", 1);
      freezer.isDue = true;
      freezer.frozen.get(2, TimeUnit.MINUTES);
      // As an instance on RocksDB would take the task over, and count a second record.
      var all = new RemoveMembersFromConsumerGroupOptions();
      cluster.admin.removeMembersFromConsumerGroup("frozen", all).all().get();
      send("in.frozen", "second", 1);
      newer.beginTransaction();
      newer.send(new ProducerRecord<>("frozen-counts-changelog", "second", "12345678")).get();
      commit("frozen", Map.of(new TopicPartition("in.frozen", 0), new OffsetAndMetadata(2)));
      var command = cluster.operate("snapshot create frozen woken --timeout 2m");
      // For the request to reach the task.
      Wait.pause(Duration.ofSeconds(2));
      freezer.woken.complete(null);
      // A process that was frozen whole would not have seen that record by now either.
      Wait.pause(Duration.ofSeconds(1));
      newer.commitTransaction();
      command.result();
    }
    var rows = cluster.operateOnNodes("scan frozen/counts --snapshot woken").result();
    assertTrue(rows.contains("second"), rows);
  }

  /** A process that {@code isFrozenWhole} has seen neither its removal nor the newer record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWithoutTransactionsThatFrozeAfterACommit(boolean isFrozenWhole) throws Exception {
    String id = "stalled." + isFrozenWhole;
    String input = "in." + id;
    var freezer = new Freezer();
    freezer.isDue = true;
    var settings = new HashMap<String, Object>();
    settings.put("main.consumer.interceptor.classes", List.of(CommitFreezer.class));
    settings.put("main.consumer.freezer", freezer);
    settings.put(PROCESSING_GUARANTEE_CONFIG, AT_LEAST_ONCE);
    settings.put(COMMIT_INTERVAL_MS_CONFIG, 100);
    if (isFrozenWhole) {
      settings.putAll(Map.of("heartbeat.interval.ms", 10_000, "session.timeout.ms", 45_000));
    }
    create(input, "first");
    Map<String, Object> own = Map.of("bootstrap.servers", cluster.kafka, "transactional.id", id);
    try (var newer = new KafkaProducer<>(own, new StringSerializer(), new StringSerializer());
        var job = start(id, builder -> count(builder, input), settings)) {
      newer.initTransactions();
      freezer.frozen.get(2, TimeUnit.MINUTES);
      var all = new RemoveMembersFromConsumerGroupOptions();
      cluster.admin.removeMembersFromConsumerGroup(id, all).all().get();
      send(input, "second", 1);
      newer.beginTransaction();
      var row = new ProducerRecord<>(id + "-counts-changelog", "second", "12345678");
      (isFrozenWhole ? newer : producer).send(row).get();
      commit(id, Map.of(new TopicPartition(input, 0), new OffsetAndMetadata(2)));
      var command = cluster.operate("snapshot create " + id + " woken --timeout 2m");
      // For the request to reach the task.
      Wait.pause(Duration.ofSeconds(2));
      freezer.woken.complete(null);
      Wait.pause(Duration.ofSeconds(1));
      newer.commitTransaction();
      command.result();
    }
    var rows = cluster.operateOnNodes("scan " + id + "/counts --snapshot woken").result();
    assertTrue(rows.contains("second"), rows);
  }

  /** Holds a stream thread just after a commit. */
  public static final class CommitFreezer implements ConsumerInterceptor<byte[], byte[]> {
    private Freezer freezer;

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
      freezer.hold();
    }

    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      return records;
    }

    @Override
    public void configure(Map<String, ?> settings) {
      freezer = (Freezer) settings.get("freezer");
    }

    @Override
    public void close() {}
  }

  /** Holds a stream thread between two records. */
  private static final class Freezer {
    final CompletableFuture<Void> frozen = new CompletableFuture<>();
    final CompletableFuture<Void> woken = new CompletableFuture<>();
    volatile boolean isDue;

    Processor<String, Long, String, Long> processor() {
      return new ContextualProcessor<>() {
        @Override
        public void init(ProcessorContext<String, Long> context) {
          super.init(context);
          context.schedule(Duration.ofMillis(10), PunctuationType.WALL_CLOCK_TIME, now -> hold());
        }

        @Override
        public void process(Record<String, Long> record) {
          context().commit();
        }
      };
    }

    private void hold() {
      if (isDue) {
        frozen.complete(null);
        woken.completeOnTimeout(null, 2, TimeUnit.MINUTES).join();
      }
    }
  }
}
