package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import dev.tidemark.streams.thread.ThreadContext;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka commits a transaction, but aborts its input offsets or its changelog's records. */
class TornTransactionTest {
  private static final String OFFSETS = Topic.GROUP_METADATA_TOPIC_NAME;
  private static final Map<String, Object> SETTINGS =
      Map.of("default.client.supplier", Tearing.class, "statestore.cache.max.bytes", 0);

  /** The next commit that has a record is aborted in the topic whose name ends with this. */
  private static final AtomicReference<String> TEARS_NEXT_COMMIT = new AtomicReference<>();

  /** Its producers have the broker write that abort marker just before a commit. */
  public static final class Tearing extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        private boolean hasRecord;

        @Override
        public Object invoke(Object self, Method method, Object[] args) throws Throwable {
          var call = method.getName();
          hasRecord = call.equals("send") || (hasRecord && !call.equals("beginTransaction"));
          if (call.equals("commitTransaction") && hasRecord && TEARS_NEXT_COMMIT.get() != null) {
            abortIn(TEARS_NEXT_COMMIT.getAndSet(null), (String) config.get("transactional.id"));
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  private static void abortIn(String topic, String id) throws Exception {
    if (!topic.equals(OFFSETS)) {
      ThreadContext.current().stores.feeders().forEach(it -> it.partition.limitSending(0));
    }
    var transaction = Broker.ADMIN.describeTransactions(List.of(id)).description(id).get();
    var torn =
        transaction.topicPartitions().stream()
            .filter(partition -> partition.topic().endsWith(topic))
            .findFirst()
            .orElseThrow();
    var producers = Broker.ADMIN.describeProducers(List.of(torn)).partitionResult(torn).get();
    var producer =
        producers.activeProducers().stream()
            .filter(each -> each.producerId() == transaction.producerId())
            .findFirst()
            .orElseThrow();
    var abort =
        new AbortTransactionSpec(
            torn,
            producer.producerId(),
            (short) producer.producerEpoch(),
            producer.coordinatorEpoch().orElse(0));
    Broker.ADMIN.abortTransaction(abort).all().get();
  }

  private static Topology counting(String in, String out) {
    return counting(List.of(in), out);
  }

  private static Topology counting(List<String> in, String out) {
    var builder = new StreamsBuilder();
    var counts = builder.<String, String>stream(in).groupByKey().count();
    counts.toStream().mapValues(count -> count.toString()).to(out);
    return builder.build();
  }

  private static String lastValue(String topic, String key) {
    var records = Broker.committed(topic).stream().filter(record -> record.key().equals(key));
    return records.map(ConsumerRecord::value).reduce(null, (earlier, later) -> later);
  }

  @Test
  void afterItsFirstCommitATaskStopsUntilAnOperatorHasSetTheOffset() throws Exception {
    var job = DevCluster.newJob();
    var out = job + "-out";
    Broker.create(1, job, out);
    var props = Instance.onTidemark(job, SETTINGS);
    try (var instance = new Instance(counting(job, out), props)) {
      for (var key : List.of("whole", "torn")) {
        TEARS_NEXT_COMMIT.set(key.equals("torn") ? OFFSETS : null);
        Broker.PRODUCER.send(new ProducerRecord<>(job, key, ""));
        instance.await(key, () -> lastValue(out, key) != null);
      }
    }
    // A thread that dies does not leave its group.
    props.put("session.timeout.ms", 6000);
    Broker.PRODUCER.send(new ProducerRecord<>(job, "next", ""));
    try (var instance = new Instance(counting(job, out), props)) {
      DevCluster.await("a stop", () -> instance.death != null || lastValue(out, "next") != null);
      assertEquals("1", lastValue(out, "torn"));
      UnsupportedSettingsTest.assertSays("for offset 1 of " + job + "-0", instance.death);
    }
    DevCluster.await(
        "an empty group",
        () ->
            Broker.ADMIN
                .describeConsumerGroups(List.of(job))
                .all()
                .get()
                .get(job)
                .members()
                .isEmpty());
    var past = Map.of(new TopicPartition(job, 0), new OffsetAndMetadata(2));
    Broker.ADMIN.alterConsumerGroupOffsets(job, past).all().get();
    try (var instance = new Instance(counting(job, out), props)) {
      instance.await("the next record", () -> lastValue(out, "next") != null);
    }
    assertEquals("1", lastValue(out, "torn"));
  }

  /** Runs the job until it has counted "a" once more, or has stopped. Returns why it has. */
  private static Throwable countOneMore(String job) {
    var out = job + "-out";
    int counts = Broker.committed(out).size();
    try (var instance = new Instance(counting(job, out), Instance.onTidemark(job, SETTINGS))) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, "a", ""));
      DevCluster.await(
          "a count", () -> instance.death != null || Broker.committed(out).size() > counts);
      return instance.death;
    }
  }

  @Test
  void aTaskStopsIfKafkaHasAbortedTheRowsOfInputThatItHasCommitted() {
    var job = DevCluster.newJob();
    Broker.create(1, job, job + "-out");
    TEARS_NEXT_COMMIT.set("-changelog");
    assertNull(countOneMore(job));
    var death = countOneMore(job);
    assertEquals(1, Broker.committed(job + "-out").size());
    UnsupportedSettingsTest.assertSays("aborted its records up to offset 0", death);
  }

  @Test
  void offsetsThatAnOperatorPutsBackWithTheirMetadataAreObeyed() throws Exception {
    var job = DevCluster.newJob();
    Broker.create(1, job, job + "-out");
    assertNull(countOneMore(job));
    var saved = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
    assertNull(countOneMore(job));
    assertNull(countOneMore(job));
    Broker.ADMIN.alterConsumerGroupOffsets(job, saved).all().get();
    assertNull(countOneMore(job));
  }

  /** Before it the group has no offset, RocksDB's, or an operator's. */
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "RocksDB", "a reset"})
  void soDoesATaskWhoseFirstTransactionIsTorn(String after) throws Exception {
    var job = DevCluster.newJob();
    var out = job + "-out";
    Broker.create(1, job, out);
    if (after.equals("RocksDB")) {
      assertNull(runUntil(counting(job, out), Instance.onRocksDb(job, SETTINGS), job, "b"));
    } else if (after.equals("a reset")) {
      assertNull(runUntil(counting(job, out), Instance.onTidemark(job, SETTINGS), job, "b"));
      var same = Map.of(new TopicPartition(job, 0), new OffsetAndMetadata(1));
      Broker.ADMIN.alterConsumerGroupOffsets(job, same).all().get();
    }
    assertStopsAfterATear(() -> counting(job, out), job, job);
  }

  @Test
  void andOneWhoseTornTransactionHasTheFirstRecordOfItsSecondInput() {
    var job = DevCluster.newJob();
    var second = job + "-second";
    Broker.create(1, job, second, job + "-out");
    Supplier<Topology> counting = () -> counting(List.of(job, second), job + "-out");
    assertNull(runUntil(counting.get(), Instance.onTidemark(job, SETTINGS), job, "b"));
    assertStopsAfterATear(counting, job, second);
  }

  private static void assertStopsAfterATear(Supplier<Topology> counting, String job, String in) {
    TEARS_NEXT_COMMIT.set(OFFSETS);
    assertNull(runUntil(counting.get(), Instance.onTidemark(job, SETTINGS), in, "torn"));
    var death = runUntil(counting.get(), Instance.onTidemark(job, SETTINGS), in, "next");
    assertEquals("1", lastValue(job + "-out", "torn"));
    UnsupportedSettingsTest.assertSays("of " + in + "-0, but the job would read", death);
  }

  /** Sends {@code key}, and runs the job until it has that output. Returns why it has stopped. */
  private static Throwable runUntil(Topology topology, Properties props, String in, String key) {
    var out = props.get("application.id") + "-out";
    try (var instance = new Instance(topology, props)) {
      Broker.PRODUCER.send(new ProducerRecord<>(in, key, ""));
      DevCluster.await(key, () -> instance.death != null || lastValue(out, key) != null);
      return instance.death;
    }
  }

  /** Its store gets no record. */
  private static Topology passingOn(String in, String out) {
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(in);
    input.to(out);
    input.filter((key, value) -> false).groupByKey().count();
    return builder.build();
  }

  /** Expected to fail: see docs/known-issues.md. Only the output itself shows it. */
  @Test
  void aTornTransactionThatWroteNoStoreRepeatsItsOutput() {
    var job = DevCluster.newJob();
    var out = job + "-out";
    Broker.create(1, job, out);
    TEARS_NEXT_COMMIT.set(OFFSETS);
    for (var key : List.of("torn", "next")) {
      assertNull(runUntil(passingOn(job, out), Instance.onTidemark(job, SETTINGS), job, key));
    }
    var failure = assertThrows(AssertionError.class, () -> assertEquals("torn next", keys(out)));
    UnsupportedSettingsTest.assertSays("but was: <torn torn next>", failure);
  }

  /**
   * Expected to fail: see docs/known-issues.md. The marker is the one that an output gets if a lone
   * broker has skipped the commit's, and the producer's next transaction is aborted.
   */
  @Test
  void anOutputThatHasLostItsCommitMarkerLacksAResult() {
    var job = DevCluster.newJob();
    var out = job + "-out";
    Broker.create(1, job, out);
    TEARS_NEXT_COMMIT.set(out);
    try (var instance = new Instance(counting(job, out), Instance.onTidemark(job, SETTINGS))) {
      Broker.PRODUCER.send(new ProducerRecord<>(job, "torn", ""));
      instance.await("the commit", () -> TEARS_NEXT_COMMIT.get() == null);
    }
    assertNull(runUntil(counting(job, out), Instance.onTidemark(job, SETTINGS), job, "next"));
    var failure = assertThrows(AssertionError.class, () -> assertEquals("torn next", keys(out)));
    UnsupportedSettingsTest.assertSays("but was: <next>", failure);
  }

  private static String keys(String topic) {
    return String.join(" ", Broker.committed(topic).stream().map(ConsumerRecord::key).toList());
  }
}
