package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StreamsVersion;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No change of a job's configuration takes a store to or from Tidemark with the wrong rows. */
class StoreMovesTest {
  private final String job = DevCluster.newJob();
  private final String rows = job + "-rows";
  private final String out = job + "-out";
  private final Map<String, Object> settings = new HashMap<>();
  private StreamThreadExceptionResponse onDeath = StreamThreadExceptionResponse.SHUTDOWN_CLIENT;

  @BeforeEach
  void createTopics() {
    Broker.create(1, job, rows, out);
    settings.putAll(Map.of("processing.guarantee", "at_least_once", "commit.interval.ms", 100));
    useNewDisk();
  }

  private void useNewDisk() {
    settings.put("state.dir", Instance.onRocksDb(job, Map.of()).get("state.dir"));
  }

  private Instance counting(boolean isLogged, Properties props) {
    var builder = new StreamsBuilder();
    var store = Materialized.<String, Long, KeyValueStore<Bytes, byte[]>>as("s");
    var counts =
        builder.<String, String>stream(job)
            .groupByKey()
            .count(isLogged ? store : store.withLoggingDisabled());
    counts.toStream().mapValues(count -> "" + count).to(out);
    return new Instance(builder.build(), props, onDeath);
  }

  private Instance joining(boolean isOptimized, Properties props) {
    props.put("topology.optimization", isOptimized ? "all" : "none");
    var builder = new StreamsBuilder();
    var table = builder.<String, String>table(rows, Materialized.as("s"));
    builder.<String, String>stream(job).leftJoin(table, (event, row) -> "" + row).to(out);
    return new Instance(builder.build(props), props);
  }

  private Properties on(String engine) {
    return engine.equals("RocksDB")
        ? Instance.onRocksDb(job, settings)
        : Instance.onTidemark(job, settings);
  }

  private void setRow(String value) {
    Broker.PRODUCER.send(new ProducerRecord<>(rows, 0, 1L, "k", value));
    Broker.PRODUCER.flush();
  }

  /** Gives the instance's answer to one record, and stops it. */
  private String ask(Instance instance) {
    try (instance) {
      int earlier = Broker.committed(out).size();
      Broker.PRODUCER.send(new ProducerRecord<>(job, "k", ""));
      instance.await("the answer", () -> Broker.committed(out).size() > earlier);
      return Broker.committed(out).get(earlier).value();
    }
  }

  private static void assertStops(String why, Instance instance) {
    try (instance) {
      DevCluster.await(
          "a stop or a start",
          () -> instance.death != null || instance.streams.state() == KafkaStreams.State.RUNNING);
      assertNotNull(instance.death, "the job runs");
      UnsupportedSettingsTest.assertSays(why, instance.death);
    }
  }

  @ParameterizedTest
  @CsvSource({"RocksDB,classic", "RocksDB,streams", "Tidemark,classic"})
  void toTurnLoggingOnStopsTheJobAndKeepsTheRows(String before, String protocol) {
    assumeTrue(protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol());
    settings.put("group.protocol", protocol);
    assertEquals("1", ask(counting(false, on(before))));
    assertStops("without the rows in", counting(true, on("Tidemark")));
    assertStops("without the rows in", counting(true, on("Tidemark")));
    assertEquals("2", ask(counting(false, on("Tidemark"))));
  }

  @Test
  void soDoesToTurnItOff() {
    assertEquals("1", ask(counting(true, on("Tidemark"))));
    assertStops("rows that it has in Tidemark", counting(false, on("Tidemark")));
    assertEquals("2", ask(counting(true, on("Tidemark"))));
  }

  @Test
  void soDoesToOptimizeATableThatIsInTidemark() {
    setRow("row");
    assertEquals("row", ask(joining(false, on("Tidemark"))));
    assertStops("rows that it has in Tidemark", joining(true, on("Tidemark")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void anInstanceWithANewDiskStopsTooUntilTheRowsAreGivenUp(String guarantee) throws Exception {
    settings.put("processing.guarantee", guarantee);
    var oldDisk = on("Tidemark");
    assertEquals("1", ask(counting(false, oldDisk)));
    useNewDisk();
    assertStops("The store s had no changelog of its own", counting(true, on("Tidemark")));
    assertEquals("2", ask(counting(false, oldDisk)));
    setOffsetsToCurrent();
    assertEquals("1", ask(counting(true, on("Tidemark"))));
    assertEquals("2", ask(counting(true, on("Tidemark"))));
  }

  private void setOffsetsToCurrent() throws Exception {
    var offsets =
        new HashMap<>(
            Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get());
    offsets.replaceAll((input, at) -> new OffsetAndMetadata(at.offset()));
    Broker.ADMIN.alterConsumerGroupOffsets(job, offsets).all().get();
  }

  /** Streams adds a thread to tell the group, and that one is refused too. */
  @ParameterizedTest
  @CsvSource({"classic,1", "classic,2", "streams,1"})
  void aRefusalEndsAnInstanceWhoseHandlerWouldStopTheWholeJob(String protocol, int threads)
      throws Exception {
    assumeTrue(protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol());
    settings.put("group.protocol", protocol);
    assertEquals("1", ask(counting(false, on("Tidemark"))));
    settings.put("num.stream.threads", threads);
    onDeath = StreamThreadExceptionResponse.SHUTDOWN_APPLICATION;
    try (var instance = counting(true, on("Tidemark"))) {
      DevCluster.await("the end", () -> instance.streams.state() == KafkaStreams.State.ERROR);
      UnsupportedSettingsTest.assertSays("without the rows in", instance.death);
    }
    assertFalse(Broker.ADMIN.listTopics().names().get().contains(job + "-s-changelog"));
  }

  /** Expected to fail: see docs/known-issues.md. RocksDB has left no record of the store. */
  @Test
  void anInstanceWithANewDiskKeepsTheRowsOfAStoreWhoseLoggingIsTurnedOn() {
    assertEquals("1", ask(counting(false, on("RocksDB"))));
    useNewDisk();
    var count = ask(counting(true, on("Tidemark")));
    var failure = assertThrows(AssertionError.class, () -> assertEquals("2", count));
    UnsupportedSettingsTest.assertSays("but was: <1>", failure);
  }

  @Test
  void aTableThatWasOptimizedOnAnEarlierReleaseStillStarts() throws Exception {
    setRow("row");
    assertEquals("row", ask(joining(false, on("Tidemark"))));
    // That release has committed no ends of changelogs.
    setOffsetsToCurrent();
    assertEquals("row", ask(joining(true, on("Tidemark"))));
  }

  @Test
  void aJobMayGainATableOfAStreamThatItAlreadyReads() {
    assertEquals("1", ask(counting(true, on("Tidemark"))));
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job);
    input
        .groupByKey()
        .count(Materialized.as("s"))
        .toStream()
        .mapValues(count -> "" + count)
        .to(out);
    input.toTable(Materialized.as("new"));
    assertEquals("2", ask(new Instance(builder.build(), on("Tidemark"))));
  }

  /** Kafka refuses to describe a topic without that right, even if there is no such topic. */
  public static final class NoRightToChangelogs extends DefaultKafkaClientSupplier {
    @Override
    public Admin getAdmin(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getAdmin(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("describeTopics")
              && args[0] instanceof List<?> topics
              && topics.toString().endsWith("-changelog]")) {
            var refused = new KafkaFutureImpl<TopicDescription>();
            refused.completeExceptionally(new TopicAuthorizationException("on purpose"));
            return new DescribeTopicsResult(null, Map.of((String) topics.get(0), refused)) {};
          }
          return forward(method, args);
        }
      }.as(Admin.class);
    }
  }

  @Test
  void aStoreWithLoggingOffNeedsNoRightToAChangelog() {
    settings.put("default.client.supplier", NoRightToChangelogs.class);
    assertEquals("1", ask(counting(false, on("Tidemark"))));
  }

  @Test
  void aTableThatLosesItsOptimizationWaitsForAResetEvenOnANewDisk() throws Exception {
    setRow("row");
    assertEquals("row", ask(joining(true, on("RocksDB"))));
    useNewDisk();
    assertStops("would start empty", joining(false, on("Tidemark")));
    var start = Map.of(new TopicPartition(rows, 0), new OffsetAndMetadata(0));
    Broker.ADMIN.alterConsumerGroupOffsets(job, start).all().get();
    assertEquals("row", ask(joining(false, on("Tidemark"))));
  }

  @Test
  void aTableDoesNotGoBackToAChangelogThatItHasLeft() {
    setRow("old");
    assertEquals("old", ask(joining(false, on("RocksDB"))));
    setRow("new");
    assertEquals("new", ask(joining(true, on("Tidemark"))));
    assertStops("without the rows in", joining(false, on("Tidemark")));
    useNewDisk();
    assertStops("The store s had no changelog of its own", joining(false, on("Tidemark")));
    assertEquals("new", ask(joining(true, on("Tidemark"))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"exactly_once_v2", "at_least_once"})
  void aRowThatWasDeletedOnTidemarkIsNotBackOnRocksDb(String guarantee) throws Exception {
    settings.put("processing.guarantee", guarantee);
    setRow("row");
    assertEquals("row", ask(joining(false, on("RocksDB"))));
    setRow(null);
    assertEquals("null", ask(joining(false, on("Tidemark"))));
    // Log compaction too would remove both records.
    trimChangelog();
    assertEquals("null", ask(joining(false, on("RocksDB"))));
  }

  @ParameterizedTest
  @CsvSource({
    "at_least_once, RocksDB",
    "exactly_once_v2, RocksDB",
    "at_least_once, Tidemark",
    "exactly_once_v2, Tidemark"
  })
  void anExportGivesAJobTheRowsThatItsChangelogWasTrimmedOf(String guarantee, String engine)
      throws Exception {
    settings.put("processing.guarantee", guarantee);
    assertEquals("1", ask(counting(true, on("Tidemark"))));
    trimChangelog();
    Commands.run("export " + job, 0, "logged 1 row:");
    assertEquals("2", ask(counting(true, on(engine))));
  }

  /** Expected to fail: see docs/known-issues.md. Nothing of ours runs in that restore. */
  @Test
  void aJobGoesBackToRocksDbWithTheRowsThatItsChangelogWasTrimmedOf() throws Exception {
    assertEquals("1", ask(counting(true, on("Tidemark"))));
    trimChangelog();
    var count = ask(counting(true, on("RocksDB")));
    var failure = assertThrows(AssertionError.class, () -> assertEquals("2", count));
    UnsupportedSettingsTest.assertSays("but was: <1>", failure);
  }

  @Test
  void anExportThatWasInterruptedDoesNotStopTheJob() throws Exception {
    settings.put("processing.guarantee", "exactly_once_v2");
    assertEquals("1", ask(counting(true, on("Tidemark"))));
    trimChangelog();
    Map<String, Object> own = Map.of("bootstrap.servers", Broker.ADDRESS, "transactional.id", job);
    try (var export = new KafkaProducer<>(own, new StringSerializer(), new StringSerializer())) {
      export.initTransactions();
      export.beginTransaction();
      export.send(new ProducerRecord<>(job + "-s-changelog", "k", "aborted")).get();
      export.abortTransaction();
    }
    Commands.run("export " + job, 0, "logged 1 row:");
    assertEquals("2", ask(counting(true, on("Tidemark"))));
  }

  private void trimChangelog() throws Exception {
    var changelog = new TopicPartition(job + "-s-changelog", 0);
    Broker.set(ConfigResource.Type.TOPIC, changelog.topic(), "cleanup.policy", "compact,delete");
    var all = Map.of(changelog, RecordsToDelete.beforeOffset(-1));
    DevCluster.await(
        "the trim",
        () ->
            Broker.ADMIN
                .deleteRecords(all)
                .all()
                .toCompletionStage()
                .handle((none, error) -> error == null)
                .toCompletableFuture()
                .get());
  }
}
