package dev.tidemark.streams;

import static org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse.REPLACE_THREAD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.changelog.KafkaChangelogs;
import dev.tidemark.streams.changelog.RetentionCheckpoint;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.internals.StreamsVersion;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.query.KeyQuery;
import org.apache.kafka.streams.query.StateQueryRequest;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.internals.OffsetCheckpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small jobs on a real broker. */
class JobTest {
  private static final AtomicBoolean FAIL_COMMITS = new AtomicBoolean();

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";

  @BeforeEach
  void createTopics() {
    Broker.create(1, in, out);
  }

  private Topology counts() {
    var builder = new StreamsBuilder();
    var counts = builder.<String, String>stream(in).groupByKey().count(Materialized.as("counts"));
    counts.toStream().mapValues(count -> Long.toString(count)).to(out);
    return builder.build();
  }

  private void send(String key, String value) {
    Broker.PRODUCER.send(new ProducerRecord<>(in, key, value));
  }

  private void awaitCount(Instance instance, String key, int count) {
    instance.await(
        "a count",
        () ->
            Broker.committed(out).stream()
                .anyMatch(record -> record.key().equals(key) && record.value().equals("" + count)));
  }

  /** Runs the job over one record, since a store that is empty at open needs no node for reads. */
  private void storeOneRow(Topology topology, String key, String value) {
    send(key, value);
    try (var instance = new Instance(topology, Instance.onTidemark(job, Map.of()))) {
      instance.await("the primary", () -> instance.total("applied-offset") > 0);
    }
  }

  static Stream<Map<String, Object>> modes() {
    return Stream.of("classic", "streams")
        .filter(protocol -> protocol.equals("classic") || StreamsVersion.hasStableStreamsProtocol())
        .flatMap(
            protocol ->
                Stream.of("exactly_once_v2", "at_least_once")
                    .map(
                        guarantee ->
                            Map.of(
                                "group.protocol",
                                protocol,
                                "processing.guarantee",
                                guarantee,
                                "commit.interval.ms",
                                100)));
  }

  @ParameterizedTest
  @MethodSource("modes")
  void aMovedTaskReplaysNothingThatTheStoreHasKeepsNoFilesAndAnswersQueries(
      Map<String, Object> mode) throws Exception {
    IntStream.range(0, 100).forEach(at -> send("k" + at % 10, "v"));
    try (var first = new Instance(counts(), Instance.onTidemark(job, mode))) {
      awaitCount(first, "k9", 10);
      first.await(
          "the primary",
          () ->
              first.total("applied-offset") > 0
                  && first.total("applied-offset") == first.total("committed-offset"));
    }
    send("k0", "v");
    var props = Instance.onTidemark(job, mode);
    try (var second = new Instance(counts(), props)) {
      awaitCount(second, "k0", 11);
      assertEquals(0, second.restored.sum());
      assertEquals(0, second.total("replayed-record-total"));
      var type = QueryableStoreTypes.<String, Long>keyValueStore();
      var store = second.streams.store(StoreQueryParameters.fromNameAndType("counts", type));
      assertEquals(10, store.get("k5"));
      try (var rows = store.reverseRange("k0", "k1")) {
        assertEquals(List.of(10L, 11L), List.of(rows.next().value, rows.next().value));
      }
      var query =
          StateQueryRequest.inStore("counts").withQuery(KeyQuery.<String, Long>withKey("k7"));
      assertEquals(10, second.streams.query(query).getOnlyPartitionResult().getResult());
      try (var files = Files.walk(Path.of(props.getProperty("state.dir"), job, "0_0"))) {
        // Before 4.3, Streams writes a checkpoint file of its own. It must give RocksDB no offset.
        for (var file : files.filter(Files::isRegularFile).toList()) {
          assertFalse(StreamsVersion.asksForOffsets(), "" + file);
          var lines = Files.readAllLines(file).stream().filter(line -> line.contains(job));
          var unknown = " " + OffsetCheckpoint.OFFSET_UNKNOWN;
          assertEquals(List.of(), lines.filter(line -> !line.endsWith(unknown)).toList());
        }
      }
    }
  }

  /** Its producers fail their commits on request. */
  public static final class Failing extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("commitTransaction") && FAIL_COMMITS.getAndSet(false)) {
            inner.abortTransaction();
            throw new ProducerFencedException("on request");
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  @Test
  void aCommitThatFailsWhileStreamsClosesLeavesNothingInTheStore() {
    storeOneRow(counts(), "k0", "v");
    Map<String, Object> settings =
        Map.of("default.client.supplier", Failing.class, "commit.interval.ms", 170_000);
    try (var first = new Instance(counts(), Instance.onTidemark(job, settings))) {
      // Streams commits as soon as it runs, and then not before it closes.
      first.await("the start", () -> first.streams.state() == State.RUNNING);
      for (long reads : List.of(1, 2)) {
        send("k" + reads, "v");
        first.await(
            "a read",
            () -> first.total("cache-miss-total") + first.total("prefetch-used-total") >= reads);
      }
      FAIL_COMMITS.set(true);
    }
    assertFalse(FAIL_COMMITS.get());
    send("k2", "v");
    send("last", "v");
    try (var second = new Instance(counts(), Instance.onTidemark(job, Map.of()))) {
      awaitCount(second, "last", 1);
      var counts = Broker.committed(out).stream().filter(record -> record.key().equals("k2"));
      assertEquals("2", counts.reduce((earlier, later) -> later).orElseThrow().value());
    }
  }

  @Test
  void theThreadThatReplacesAnInstancesOnlyOneGoesOnWithItsStores() {
    var poisoned = new AtomicBoolean(true);
    var builder = new StreamsBuilder();
    builder.<String, String>stream(in)
        .groupByKey()
        .count(Materialized.as("counts"))
        .toStream()
        .peek(
            (key, count) -> {
              if (count == 2 && poisoned.getAndSet(false)) {
                throw new IllegalStateException("on purpose");
              }
            })
        .mapValues(count -> Long.toString(count))
        .to(out);
    var props = Instance.onTidemark(job, Map.of("session.timeout.ms", 6000));
    try (var instance = new Instance(builder.build(), props, REPLACE_THREAD)) {
      for (int count = 1; count <= 3; count++) {
        send("k", "v");
        awaitCount(instance, "k", count);
      }
      assertFalse(poisoned.get());
      assertEquals(3, Broker.committed(out).size());
    }
  }

  @Test
  void aNewInstanceGetsATaskWithoutWarmingUp() throws Exception {
    Broker.ADMIN.createPartitions(Map.of(in, NewPartitions.increaseTo(2))).all().get();
    // Each task's changelog is then longer than the lag that Streams accepts by default.
    int records = 21_000;
    try (var producer = Broker.producer(Map.of())) {
      IntStream.range(0, records)
          .forEach(at -> producer.send(new ProducerRecord<>(in, at % 2, "k" + at % 2, "v")));
    }
    Map<String, Object> settings = Map.of("statestore.cache.max.bytes", 0);
    try (var first = new Instance(counts(), Instance.onTidemark(job, settings))) {
      first.await("the input", () -> Broker.committed(out).size() == records);
      try (var second = new Instance(counts(), Instance.onTidemark(job, settings))) {
        second.await("an active task", () -> second.total("committed-offset") > 0);
      }
    }
  }

  @Test
  void aStandbyTakesOverWithoutASecondInit() {
    Map<String, Object> settings = Map.of("num.standby.replicas", 1);
    send("k", "v");
    var first = new Instance(counts(), Instance.onTidemark(job, settings));
    awaitCount(first, "k", 1);
    try (first;
        var second = new Instance(counts(), Instance.onTidemark(job, settings))) {
      second.await(
          "a standby",
          () ->
              second.streams.state() == State.RUNNING
                  && second.streams.metadataForLocalThreads().stream()
                      .anyMatch(thread -> !thread.standbyTasks().isEmpty()));
      send("k", "v");
      awaitCount(first, "k", 2);
      first.close();
      send("k", "v");
      awaitCount(second, "k", 3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyInsideTheValueIsLearntAndAnyOtherCanBeNamed(boolean named) {
    int records = 2000;
    var supplier = TidemarkStores.persistentKeyValueStore("seen");
    var topology =
        new Topology()
            .addSource("in", in)
            .addProcessor("once", () -> new Once(named), "in")
            .addSink("out", out, "once");
    topology.addStateStore(
        Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "once");
    storeOneRow(topology, "card", "{\"sum\":0,\"payment\":\"p0\"}");
    IntStream.range(1, records)
        .forEach(
            at ->
                send("card", "{\"sum\":%d,\"payment\":\"p%d\"}".formatted(at * at % 977, at * 31)));
    Broker.PRODUCER.flush();
    // A prefetch that a slow machine is late with must not count as a miss.
    var props = Instance.onTidemark(job, Map.of(TidemarkConfig.HEDGE_AFTER_MS, 60_000));
    if (named) {
      props.put(TidemarkConfig.PREFETCH_KEYS, Hashes.class);
    }
    try (var instance = new Instance(topology, props)) {
      instance.await("the output", () -> Broker.committed(out).size() == records);
      assertTrue(instance.total("cache-miss-total") < 40, "" + instance.total("cache-miss-total"));
      assertTrue(instance.total("prefetch-used-total") > 0);
    }
  }

  @Test
  void rangesWithinTheRecordsKeyAreCachedAndPrefetched() {
    int records = 2000;
    var supplier = TidemarkStores.persistentKeyValueStore("history");
    var topology =
        new Topology()
            .addSource("in", in)
            .addProcessor("history", History::new, "in")
            .addSink("out", out, "history");
    topology.addStateStore(
        Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "history");
    storeOneRow(topology, "card0", "v");
    IntStream.range(1, records).forEach(at -> send("card" + at % 500, "v"));
    Broker.PRODUCER.flush();
    var props = Instance.onTidemark(job, Map.of(TidemarkConfig.HEDGE_AFTER_MS, 60_000));
    try (var instance = new Instance(topology, props)) {
      instance.await("the output", () -> Broker.committed(out).size() == records);
      Broker.committed(out).stream()
          .skip(1500)
          .forEach(record -> assertEquals("3", record.value()));
      assertTrue(instance.total("cache-miss-total") < 40, "" + instance.total("cache-miss-total"));
      assertTrue(instance.total("prefetch-used-total") > 0);
    }
  }

  private static final class History extends ContextualProcessor<String, String, String, String> {
    @Override
    public void process(Record<String, String> record) {
      KeyValueStore<String, String> history = context().getStateStore("history");
      int count = 0;
      try (var rows = history.range(record.key() + "/0", record.key() + "/9")) {
        for (; rows.hasNext(); rows.next()) {
          count++;
        }
      }
      history.put(record.key() + "/" + count, "");
      context().forward(record.withValue("" + count));
    }
  }

  private Topology foreignKeyJoin() {
    var builder = new StreamsBuilder();
    var cards = builder.<String, String>table(job + "-cards", Materialized.as("cards"));
    var payments = builder.<String, String>table(in, Materialized.as("payments"));
    payments.join(cards, (String card) -> card, (card, owner) -> card + owner).toStream().to(out);
    return builder.build();
  }

  @Test
  void aForeignKeyJoinIsReplayedFromWhatRocksDbLogged() {
    Broker.create(1, job + "-cards");
    send("payment", "card");
    for (var props :
        List.of(Instance.onRocksDb(job, Map.of()), Instance.onTidemark(job, Map.of()))) {
      var owner = props.containsKey(TidemarkConfig.NODES) ? "second" : "first";
      Broker.PRODUCER.send(new ProducerRecord<>(job + "-cards", "card", owner));
      try (var instance = new Instance(foreignKeyJoin(), props)) {
        instance.await(
            "the join",
            () ->
                Broker.committed(out).stream()
                    .anyMatch(record -> ("card" + owner).equals(record.value())));
      }
    }
  }

  /** What {@link Once} reads if it hashes. */
  public static final class Hashes implements PrefetchKeys {
    @Override
    public List<byte[]> keys(String store, ConsumerRecord<byte[], byte[]> record) {
      return List.of(Once.key(new String(record.value()), true).getBytes());
    }
  }

  private static final class Once extends ContextualProcessor<String, String, String, String> {
    private final boolean hashes;

    Once(boolean hashes) {
      this.hashes = hashes;
    }

    static String key(String value, boolean hashes) {
      var payment = value.split("\"")[5];
      return hashes ? Integer.toHexString(payment.hashCode()) : payment;
    }

    @Override
    public void process(Record<String, String> record) {
      KeyValueStore<String, String> seen = context().getStateStore("seen");
      if (seen.putIfAbsent(key(record.value(), hashes), "") == null) {
        context().forward(record);
      }
    }
  }

  @Test
  void whileStorageIsAwayFullTailsStopTheInputButNotThePolls() {
    int records = 6000;
    try (var dev = new DevCluster("--nodes=1", "--", "--threads=2")) {
      var settings =
          Map.<String, Object>of(
              TidemarkConfig.MEMORY_BYTES,
              1 << 18,
              TidemarkConfig.TAIL_FILE_BYTES,
              0,
              "max.poll.records",
              100,
              "statestore.cache.max.bytes",
              0,
              "commit.interval.ms",
              0);
      var props = Tidemark.configure(Instance.onRocksDb(job, settings), dev.nodes().get(0));
      try (var instance = new Instance(counts(), props)) {
        send("first", "v");
        awaitCount(instance, "first", 1);
        instance.await("the primary", () -> instance.total("applied-offset") > 0);
      }
      // The store is not empty at this open, so reads need the node.
      try (var instance = new Instance(counts(), props)) {
        instance.await("the start", () -> instance.streams.state() == State.RUNNING);
        dev.signalStorage("STOP");
        IntStream.range(0, records).forEach(at -> send("k" + at, "v"));
        instance.await("the tails to fill", () -> instance.total("blocked-ms-total") > 0);
        long blockedMs = instance.total("blocked-ms-total");
        // This rises only in a poll.
        instance.await("more polls", () -> instance.total("blocked-ms-total") > blockedMs + 500);
        assertTrue(Broker.committed(out).size() < records / 2);
        assertEquals(State.RUNNING, instance.streams.state());
        dev.signalStorage("CONT");
        instance.await("the rest", () -> Broker.committed(out).size() == records + 1);
      }
    }
  }

  @Test
  void abortedRecordsAreCountedAndMarkersAreNot() throws Exception {
    var partition = new TopicPartition(in, 0);
    var clients = new DefaultKafkaClientSupplier();
    var config = new HashMap<String, Object>(Broker.config());
    config.putAll(Map.of("transactional.id", job, "isolation.level", "read_committed"));
    try (var producer = clients.getProducer(config);
        var log = new KafkaChangelogs(job, false, clients, config, config, DevCluster.LIMIT)) {
      producer.initTransactions();
      // The next transaction begins only once this one's marker is written.
      for (int transaction = 0; transaction < 3; transaction++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(in, 0, new byte[1], new byte[1])).get();
        producer.abortTransaction();
      }
      assertEquals(2, log.countWritten(partition, 0, 4));
      assertEquals(List.of(), log.read(partition, 0, 4).records());
    }
  }

  @Test
  void aCheckpointIsReadBackAndSoIsOneOfAnOlderImport() throws Exception {
    var partition = new TopicPartition(in, 0);
    var clients = new DefaultKafkaClientSupplier();
    try (var log =
        new KafkaChangelogs(
            job, false, clients, Broker.config(), Broker.config(), DevCluster.LIMIT)) {
      assertEquals(List.of(), log.checkpoints(partition));
      var saved = new RetentionCheckpoint(new RetentionCheckpoint.Store(3, 7), 4, 5, 6);
      log.saveCheckpoint(partition, saved);
      assertEquals(List.of(saved), log.checkpoints(partition));
      var later = new RetentionCheckpoint(saved.store(), 8, 7, 6);
      log.saveCheckpoint(partition, later);
      assertEquals(List.of(saved, later), log.checkpoints(partition));
      var older = Map.of(partition, new OffsetAndMetadata(4, "3 5"));
      Broker.ADMIN.alterConsumerGroupOffsets(job + "-tidemark-import", older).all().get();
      var nameless = new RetentionCheckpoint.Store(3, 0);
      assertEquals(
          List.of(new RetentionCheckpoint(nameless, 4, 5, Long.MAX_VALUE)),
          log.checkpoints(partition));
    }
  }
}
