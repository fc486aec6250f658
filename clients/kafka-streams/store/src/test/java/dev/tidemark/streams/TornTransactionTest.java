package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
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

/** Kafka commits a transaction's changelog and output, but aborts its input offsets. */
class TornTransactionTest {
  private static final AtomicBoolean TEARS_NEXT_COMMIT = new AtomicBoolean();

  /** Its producers have the broker write that abort marker just before a commit. */
  public static final class Tearing extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object self, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("commitTransaction") && TEARS_NEXT_COMMIT.getAndSet(false)) {
            abortOffsets((String) config.get("transactional.id"));
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  private static void abortOffsets(String id) throws Exception {
    var transaction = Broker.ADMIN.describeTransactions(List.of(id)).description(id).get();
    var offsets =
        transaction.topicPartitions().stream()
            .filter(partition -> partition.topic().equals(Topic.GROUP_METADATA_TOPIC_NAME))
            .findFirst()
            .orElseThrow();
    var producers = Broker.ADMIN.describeProducers(List.of(offsets)).partitionResult(offsets).get();
    var producer =
        producers.activeProducers().stream()
            .filter(each -> each.producerId() == transaction.producerId())
            .findFirst()
            .orElseThrow();
    var abort =
        new AbortTransactionSpec(
            offsets,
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
    Map<String, Object> settings =
        Map.of("default.client.supplier", Tearing.class, "statestore.cache.max.bytes", 0);
    TEARS_NEXT_COMMIT.set(true);
    for (var key : List.of("a", "b")) {
      try (var instance = new Instance(counting(job, out), on.apply(job, settings))) {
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
    var props =
        Instance.onTidemark(
            job, Map.of("default.client.supplier", Tearing.class, "statestore.cache.max.bytes", 0));
    try (var instance = new Instance(counting(job, out), props)) {
      for (var key : List.of("whole", "torn")) {
        TEARS_NEXT_COMMIT.set(key.equals("torn"));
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
