package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.changelog.KafkaChangelogs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource.Type;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose changelog goes through log compaction on a real broker. */
class LogCompactionTest {
  private static final Map<String, String> EAGER =
      Map.of(
          "delete.retention.ms", "1000",
          "internal.segment.bytes", "1024",
          "min.cleanable.dirty.ratio", "0");

  private final String job = DevCluster.newJob();
  private final String changelog = job + "-s-changelog";

  @BeforeEach
  void hurryTheCleaner() throws Exception {
    Broker.set(Type.BROKER, "", "log.cleaner.backoff.ms", "200");
  }

  @AfterEach
  void restTheCleaner() throws Exception {
    Broker.set(Type.BROKER, "", "log.cleaner.backoff.ms", "86400000");
  }

  private Instance start(Properties props) {
    var builder = new StreamsBuilder();
    var store = Materialized.<String, String, KeyValueStore<Bytes, byte[]>>as("s");
    builder.table(job, store.withLoggingEnabled(EAGER));
    var instance = new Instance(builder.build(), props);
    instance.await("the start", () -> instance.streams.state() == State.RUNNING);
    return instance;
  }

  private void createWithoutLogCompaction() throws Exception {
    Broker.create(1, job, changelog);
    for (var setting : EAGER.entrySet()) {
      Broker.set(Type.TOPIC, changelog, setting.getKey(), setting.getValue());
    }
  }

  private void send(String key, String value, Duration ahead) {
    long timeMs = System.currentTimeMillis() + ahead.toMillis();
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, timeMs, key, value));
  }

  private boolean isLogged(String key) {
    return Broker.committed(changelog).stream().anyMatch(record -> record.key().equals(key));
  }

  /** An instance on RocksDB deletes the row, and runs until Kafka has forgotten that. */
  private void forgetTheDelete() {
    send("deleted", null, Duration.ZERO);
    try (var instance = start(Instance.onRocksDb(job, Map.of()))) {
      instance.await(
          "compaction to forget the delete",
          () -> {
            send("filler", "x".repeat(500), Duration.ZERO);
            return !isLogged("deleted");
          });
    }
  }

  private static String row(Instance instance, String key) {
    var type = QueryableStoreTypes.<String, String>keyValueStore();
    return instance.streams.store(StoreQueryParameters.fromNameAndType("s", type)).get(key);
  }

  /** The control, with no Tidemark in the job, for a topic whose settings are changed back. */
  @Test
  void onRocksDbADeletedRowIsBackIfLogCompactionWasHurriedWhileItsStoreWasBehind()
      throws Exception {
    Broker.create(1, job);
    send("deleted", "2", Duration.ZERO);
    var behind = Instance.onRocksDb(job, Map.of());
    try (var instance = start(behind)) {
      instance.await("the row", () -> isLogged("deleted"));
    }
    forgetTheDelete();
    Broker.set(Type.TOPIC, changelog, "delete.retention.ms", "86400000");
    try (var instance = start(behind)) {
      assertEquals("2", row(instance, "deleted"));
    }
  }

  @Test
  void onTidemarkItStaysDeleted() throws Exception {
    createWithoutLogCompaction();
    send("deleted", "2", Duration.ZERO);
    try (var instance = start(Instance.onTidemark(job, Map.of()))) {
      instance.await("the row", () -> instance.total("applied-offset") >= 1);
    }
    Broker.set(Type.TOPIC, changelog, "cleanup.policy", "compact");
    forgetTheDelete();
    Broker.set(Type.TOPIC, changelog, "cleanup.policy", "delete");
    try (var instance = start(Instance.onTidemark(job, Map.of()))) {
      assertNull(row(instance, "deleted"));
    }
  }

  /** Whether there is a hole among transactions, and then whether log compaction makes one. */
  public record Holes(List<String> args) implements Callable<String> {
    @Override
    public String call() throws Exception {
      var topic = new TopicPartition(args.get(0), 0);
      var clients = new DefaultKafkaClientSupplier();
      try (var producer = Broker.producer(Map.of("transactional.id", topic.topic()));
          var log =
              new KafkaChangelogs(
                  "job", false, clients, Broker.config(), Broker.config(), DevCluster.LIMIT)) {
        producer.initTransactions();
        Consumer<Runnable> write =
            end -> {
              producer.beginTransaction();
              producer.send(new ProducerRecord<>(topic.topic(), "key", "x".repeat(500)));
              producer.flush();
              end.run();
            };
        write.accept(producer::commitTransaction);
        write.accept(producer::abortTransaction);
        write.accept(producer::commitTransaction);
        boolean hadHole = log.hasHole(topic, 0, 5);
        Broker.set(Type.TOPIC, topic.topic(), "cleanup.policy", "compact");
        DevCluster.await(
            "log compaction",
            () -> {
              write.accept(producer::commitTransaction);
              return log.countWritten(topic, 0, 1) == 0;
            });
        return hadHole + " " + log.hasHole(topic, 0, 5);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.9.0", OlderStreams.BUILT})
  void onlyLogCompactionMakesAnOpenCompareAllKeys(String version) throws Exception {
    createWithoutLogCompaction();
    assertEquals("false true", OlderStreams.run(version, Holes.class, changelog));
  }

  @Test
  void aRowThatWasDeletedOnRocksDbStaysDeletedThoughARecordIsDatedInTheFuture() throws Exception {
    Broker.create(1, job);
    send("future", "1", Duration.ofMinutes(30));
    send("deleted", "2", Duration.ZERO);
    try (var instance = start(Instance.onTidemark(job, Map.of()))) {
      instance.await(
          "the rows", () -> isLogged("deleted") && instance.total("applied-offset") >= 2);
    }

    forgetTheDelete();
    // This brings no delete back, and lets a slow machine take its time over the replay.
    Broker.set(Type.TOPIC, changelog, "delete.retention.ms", "86400000");
    try (var instance = start(Instance.onTidemark(job, Map.of()))) {
      assertNull(row(instance, "deleted"));
      assertEquals("1", row(instance, "future"));
    }
  }
}
