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
import java.util.function.BiFunction;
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

/** Kafka commits a transaction, but aborts its input offsets or its changelog's records. */
class TornTransactionTest {
  private static final String OFFSETS = Topic.GROUP_METADATA_TOPIC_NAME;
  private static final Map<String, Object> SETTINGS =
      Map.of("default.client.supplier", Tearing.class, "statestore.cache.max.bytes", 0);

  /** The next commit is aborted in the topic whose name ends with this. */
  private static final AtomicReference<String> TEARS_NEXT_COMMIT = new AtomicReference<>();

  /** Its producers have the broker write that abort marker just before a commit. */
  public static final class Tearing extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object self, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("commitTransaction") && TEARS_NEXT_COMMIT.get() != null) {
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
    var builder = new StreamsBuilder();
    var counts = builder.<String, String>stream(in).groupByKey().count();
    counts.toStream().mapValues(count -> count.toString()).to(out);
    return builder.build();
  }

  /** The last count of "a", which is sent once. The record after the restart has another key. */
  private static String count(BiFunction<String, Map<String, Object>, Properties> on) {
    var job = DevCluster.newJob();
    var out = job + "-out";
    Broker.create(1, job, out);
    TEARS_NEXT_COMMIT.set(OFFSETS);
    for (var key : List.of("a", "b")) {
      try (var instance = new Instance(counting(job, out), on.apply(job, SETTINGS))) {
        Broker.PRODUCER.send(new ProducerRecord<>(job, key, ""));
        instance.await(key, () -> lastValue(out, key) != null);
      }
    }
    return lastValue(out, "a");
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

  /**
   * Expected to fail: see docs/known-issues.md. It is the task's first, so the group looks like one
   * that an operator has deleted. RocksDB has the same wrong count.
   */
  @Test
  void aTransactionThatKafkaTearsCountsItsInputTwice() {
    assertEquals("2", count(Instance::onRocksDb));
    var count = count(Instance::onTidemark);
    var failure = assertThrows(AssertionError.class, () -> assertEquals("1", count));
    UnsupportedSettingsTest.assertSays("but was: <2>", failure);
  }
}
