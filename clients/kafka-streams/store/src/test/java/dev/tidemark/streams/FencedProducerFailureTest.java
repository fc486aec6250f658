package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.fencing.FencedProducer;
import dev.tidemark.streams.internals.ProducerInternals;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BufferPool;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.ErrorHandlerContext;
import org.apache.kafka.streams.errors.ProductionExceptionHandler;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The producers of {@link BrokerFenceTest} when they cannot connect, are refused, or are many. */
class FencedProducerFailureTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final String NO_BROKER = "127.0.0.1:1";

  /** Kafka 4's default. */
  private static final Map<String, Object> AN_HOUR_AHEAD =
      Map.of("topic.message.timestamp.after.max.ms", "3600000");

  private final String job = DevCluster.newJob();
  private int sent;

  private Instance start(Topology topology, Map<String, Object> more) {
    var settings = new HashMap<>(AN_HOUR_AHEAD);
    settings.put("processing.guarantee", "at_least_once");
    settings.put("commit.interval.ms", 100);
    settings.putAll(more);
    return new Instance(topology, Instance.onTidemark(job, settings));
  }

  private void send(String key, String value) {
    Broker.PRODUCER.send(new ProducerRecord<>(job, key, value));
    Broker.PRODUCER.flush();
    sent++;
  }

  private long committed() throws Exception {
    var offsets = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata();
    var offset = offsets.get().get(new TopicPartition(job, 0));
    return offset == null ? 0 : offset.offset();
  }

  private void runToEnd(Topology topology, Map<String, Object> more) {
    try (var instance = start(topology, more)) {
      instance.await("the input's offsets", () -> committed() == sent);
    }
  }

  /** The key "future" has a time that is a day ahead. */
  private static Consumed<String, String> timed() {
    return Consumed.with(
        (record, before) -> record.timestamp() + (record.key().equals("future") ? DAY_MS : 0));
  }

  private Topology table() {
    var builder = new StreamsBuilder();
    builder.stream(job, timed())
        .filter((key, value) -> !key.equals("future"))
        .toTable(Materialized.as("t"));
    return builder.build();
  }

  private List<String> loggedKeys() {
    return Broker.committed(job + "-t-changelog").stream().map(record -> record.key()).toList();
  }

  @Test
  void aDroppedDeleteIsLoggedThoughStreamTimeIsFarAhead() {
    Broker.create(1, job);
    send("future", "x");
    send("absent", null);
    runToEnd(table(), Map.of());
    assertEquals(List.of("absent"), loggedKeys());
  }

  /** A replay would stop before it, and on RocksDB it would expire every row. */
  @ParameterizedTest
  @CsvSource({"present, 1", "future, 0"})
  void butNotThatOfAWindowWhichIsFarAhead(String key, int logged) {
    Broker.create(1, job);
    send(key, "x");
    var builder = new StreamsBuilder();
    builder.stream(job, timed())
        .groupByKey()
        .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(1)))
        .<String>aggregate(() -> "", (card, value, all) -> null, Materialized.as("t"));
    // By default the record would be refused before it came to the store.
    runToEnd(builder.build(), Map.of("tidemark.max.timestamp.ahead.ms", 3_600_000));
    assertEquals(logged, loggedKeys().size());
  }

  public static final class GoesOn implements ProductionExceptionHandler {
    @Override
    @SuppressWarnings("deprecation") // Its replacement came with 4.2.
    public ProductionExceptionHandlerResponse handle(
        ErrorHandlerContext context, ProducerRecord<byte[], byte[]> record, Exception error) {
      return ProductionExceptionHandlerResponse.CONTINUE;
    }

    @Override
    public void configure(Map<String, ?> settings) {}
  }

  /** Puts each record into the store that its key names. */
  private static final class Puts extends ContextualProcessor<String, String, Void, Void> {
    @Override
    public void process(Record<String, String> record) {
      KeyValueStore<String, String> store = context().getStateStore(record.key());
      store.put("k", record.value().equals("large") ? "x".repeat(2 << 20) : "x");
    }
  }

  /** The two stores share a producer, which the refusal stops. */
  @ParameterizedTest
  @CsvSource({"a, a, future", "a, b, large", "b, a, large"})
  void aRecordThatIsRefusedForGoodStopsTheJobWhateverFailsWithIt(
      String innocent, String refused, String why) throws Exception {
    Broker.create(1, job);
    send(innocent, "x");
    send(refused, why);
    var topology =
        new Topology()
            .addSource(
                (record, before) ->
                    record.timestamp() + (record.value().equals("future") ? DAY_MS : 0),
                "in",
                job)
            .addProcessor("put", Puts::new, "in");
    for (var name : List.of("a", "b")) {
      var supplier = TidemarkStores.persistentKeyValueStore(name);
      topology.addStateStore(
          Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String()), "put");
    }
    Map<String, Object> settings =
        Map.of(
            "default.production.exception.handler", GoesOn.class,
            "producer.linger.ms", 20_000,
            "commit.interval.ms", 1000);
    try (var instance = start(topology, settings)) {
      DevCluster.await("its end", () -> instance.death != null);
      var causes = Stream.iterate(instance.death, cause -> cause != null, Throwable::getCause);
      assertTrue(
          causes.anyMatch(cause -> cause.toString().contains("Kafka has refused")),
          instance.death::toString);
    }
    assertNotEquals(sent, committed());
  }

  private static boolean isFenced(Map<String, Object> config) {
    return config.get("client.id").toString().contains("-producer-tidemark-");
  }

  /** As after a refused login, its first fenced producer never gets an id. */
  public static final class FirstNeverConnects extends DefaultKafkaClientSupplier {
    private final AtomicInteger made = new AtomicInteger();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var changed = new HashMap<>(config);
      if (isFenced(config) && made.getAndIncrement() == 0) {
        changed.put("bootstrap.servers", NO_BROKER);
      }
      return super.getProducer(changed);
    }
  }

  @Test
  void aProducerThatGetsNoIdIsReplaced() {
    Broker.create(1, job);
    send("k", "x");
    runToEnd(
        table(),
        Map.of(
            "default.client.supplier",
            FirstNeverConnects.class,
            "tidemark.request.timeout.ms",
            3000));
    // With that timeout, a busy machine may repeat the input.
    assertEquals(List.of("k"), loggedKeys().stream().distinct().toList());
  }

  public static final class ShowsItsPool extends DefaultKafkaClientSupplier {
    static volatile BufferPool pool;

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      var producer = super.getProducer(config);
      if (isFenced(config)) {
        pool = new ProducerInternals((KafkaProducer<?, ?>) producer).pool();
      }
      return producer;
    }
  }

  /** Or each producer would keep its peak, and together they would fill the heap. */
  @Test
  void aProducerKeepsNoBuffersOnceItIsFlushed() {
    Broker.create(1, job);
    IntStream.range(0, 20).forEach(at -> send("k" + at, "x".repeat(7000)));
    try (var instance = start(table(), Map.of("default.client.supplier", ShowsItsPool.class))) {
      instance.await("the input's offsets", () -> committed() == sent);
      var pool = ShowsItsPool.pool;
      instance.await(
          "a pool with no buffer",
          () -> {
            // A flush may end just before its last buffer is back. This one is too large to pool.
            send("large", "x".repeat(20_000));
            instance.await("its offset", () -> committed() == sent);
            return pool.unallocatedMemory() == pool.totalMemory();
          });
    }
  }

  /** In some versions of Kafka a flush returns when a batch is split, before its parts are sent. */
  @ParameterizedTest
  @CsvSource({"close", "flush"})
  void aCloseOrAFlushSendsWhatKafkasFirstFlushHasLeft(String call) {
    Broker.create(1, job);
    var config = new HashMap<String, Object>(Broker.config());
    config.put("linger.ms", 60_000);
    var flushes = new AtomicInteger();
    var kafkas =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public void flush() {
            if (flushes.incrementAndGet() > 1) {
              super.flush();
            }
          }
        };
    var producer = new FencedProducer(kafkas, null);
    var acked = kafkas.send(new ProducerRecord<>(job, new byte[1]));
    if (call.equals("flush")) {
      producer.flush();
      kafkas.close(Duration.ZERO);
    } else {
      producer.close();
    }
    assertEquals(0, assertDoesNotThrow(() -> acked.get()).offset());
  }

  /** The job's {@code bootstrap.servers} answer only the clients that are made at its start. */
  public static final class BootstrapHasStopped extends DefaultKafkaClientSupplier {
    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return super.getProducer(isFenced(config) ? config : early(config));
    }

    @Override
    public Consumer<byte[], byte[]> getRestoreConsumer(Map<String, Object> config) {
      boolean isLate = config.get("client.id").toString().endsWith("-tidemark");
      return super.getRestoreConsumer(isLate ? config : early(config));
    }

    @Override
    public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
      return super.getConsumer(early(config));
    }

    @Override
    public Admin getAdmin(Map<String, Object> config) {
      return super.getAdmin(early(config));
    }

    private static Map<String, Object> early(Map<String, Object> config) {
      var changed = new HashMap<>(config);
      changed.putAll(Broker.config());
      return changed;
    }
  }

  @Test
  void clientsThatAreMadeLaterDoNotNeedTheBootstrapServers() {
    Broker.create(1, job);
    send("k", "x");
    Map<String, Object> settings =
        Map.of(
            "default.client.supplier", BootstrapHasStopped.class, "bootstrap.servers", NO_BROKER);
    try (var instance = start(table(), settings)) {
      instance.await("the input's offsets", () -> committed() == sent);
      // The owner reads this one with a consumer of its own, and answers it.
      Broker.PRODUCER.send(new ProducerRecord<>(job + "-t-changelog", 0, "k", "a zombie's"));
      instance.await("the owner's row", () -> loggedKeys().size() == 3);
    }
  }
}
