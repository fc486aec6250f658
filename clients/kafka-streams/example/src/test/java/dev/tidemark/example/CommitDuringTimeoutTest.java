package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.tidemark.streams.Tidemark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import kafka.coordinator.transaction.TransactionCoordinator;
import kafka.server.BrokerServer;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;
import scala.runtime.BoxedUnit;

/**
 * A coordinator aborts a transaction that has timed out in two steps, and holds no lock between
 * them. It answers a commit that comes just then with an unknown error. A broker that wakes from a
 * pause has both to do at once.
 */
class CommitDuringTimeoutTest {
  private static final int RECORDS = 3;
  private static final AtomicBoolean IS_RACE_DUE = new AtomicBoolean();

  private static ProcessGroup processes;
  private static Broker.Started broker;
  private static TransactionCoordinator coordinator;

  private final AtomicReference<Throwable> death = new AtomicReference<>();

  /** The first record's commit waits for the timeout, and is sent between those two steps. */
  public static final class Racing extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public void commitTransaction() {
          if (IS_RACE_DUE.get()) {
            duringTimeout(super::commitTransaction);
          } else {
            super.commitTransaction();
          }
        }
      };
    }
  }

  /** Runs the coordinator's periodic task, which asks for its callback between its steps. */
  private static void duringTimeout(Runnable commit) {
    var failure = new AtomicReference<KafkaException>();
    while (IS_RACE_DUE.get()) {
      Wait.pause(Duration.ofMillis(100));
      coordinator.abortTimedOutTransactions(
          transaction -> {
            IS_RACE_DUE.set(false);
            try {
              commit.run();
            } catch (KafkaException e) {
              failure.set(e);
            }
            return (error, id, epoch) -> BoxedUnit.UNIT;
          });
    }
    if (failure.get() != null) {
      throw failure.get();
    }
  }

  @BeforeAll
  static void startBroker(@TempDir Path dir) throws Exception {
    processes = new ProcessGroup(dir);
    String noTimer = "transaction.abort.timed.out.transaction.cleanup.interval.ms=86400000";
    broker = Broker.start(List.of("--dir", dir + "/broker", "--listen", "any", noTimer));
    var role = KafkaRaftServer.class.getDeclaredField("broker");
    role.setAccessible(true);
    var server = (BrokerServer) ((Option<?>) role.get(broker.server())).get();
    coordinator = server.transactionCoordinator();
  }

  @AfterAll
  static void stopBroker() {
    broker.server().shutdown();
    broker.server().awaitShutdown();
    processes.close();
  }

  @Test
  void onRocksDbTheThreadDies() throws Exception {
    assertEquals(List.of(), counts(properties("stock")));
    assertEquals(
        "Unhandled error in EndTxnResponse: " + Errors.UNKNOWN_SERVER_ERROR.message(),
        death.get().getCause().getMessage());
  }

  @Test
  void onTidemarkTheThreadGoesOnAndCountsEachRecordOnce() throws Exception {
    var storage = processes.tidemark("s3", "s3 --dir {dir} --listen 127.0.0.1:0");
    String address = PortReservations.reserve();
    String words =
        "node --storage %s --listen %s --cache-dir none --threads 1"
            .formatted(ProcessGroup.createBucket(storage, "tidemark"), address);
    processes.tidemark("node", words).await(ProcessGroup.LISTENING);

    var counts = counts(Tidemark.configure(properties("remote"), address));
    assertNull(death.get());
    assertEquals(List.of(1L, 2L, 3L), counts);
  }

  private static Properties properties(String job) {
    var props = new Properties();
    props.put("application.id", job);
    props.put("bootstrap.servers", broker.address());
    props.put("processing.guarantee", "exactly_once_v2");
    props.put("transaction.timeout.ms", "3000");
    props.put("statestore.cache.max.bytes", "0");
    props.put("state.dir", processes.dir.resolve(job).toString());
    props.put("default.client.supplier", Racing.class);
    return props;
  }

  /** What a job that counts one key has committed, once it is done or its thread has died. */
  private List<Long> counts(Properties props) throws Exception {
    String input = props.get("application.id") + "-input";
    String output = props.get("application.id") + "-output";
    Map<String, Object> kafka =
        Map.of("bootstrap.servers", broker.address(), "isolation.level", "read_committed");
    try (var admin = Admin.create(kafka);
        var producer = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer())) {
      for (String topic : List.of(input, output)) {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
      }
      for (int sent = 0; sent < RECORDS; sent++) {
        producer.send(new ProducerRecord<>(input, "key", "value")).get();
      }
    }
    var builder = new StreamsBuilder();
    var records = builder.stream(input, Consumed.with(Serdes.String(), Serdes.String()));
    var isFirst = new AtomicBoolean(true);
    records.foreach((key, value) -> IS_RACE_DUE.compareAndSet(false, isFirst.getAndSet(false)));
    records.groupByKey().count().toStream().to(output);
    var counts = new ArrayList<Long>();
    try (var streams = new KafkaStreams(builder.build(), props);
        var reader = new KafkaConsumer<>(kafka, new StringDeserializer(), new LongDeserializer())) {
      streams.setUncaughtExceptionHandler(
          error -> {
            death.compareAndSet(null, error);
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
          });
      streams.start();
      reader.assign(List.of(new TopicPartition(output, 0)));
      Wait.until(
          "the counts",
          () -> {
            reader.poll(Duration.ofMillis(100)).forEach(count -> counts.add(count.value()));
            return counts.size() >= RECORDS || death.get() != null;
          });
    }
    return counts;
  }
}
