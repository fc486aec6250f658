package dev.tidemark.streams;

import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What stock Kafka Streams does on RocksDB, with no Tidemark in the job. Each is the control for a
 * limit that docs/known-issues.md or the guide lists as Kafka's own. {@link TornTransactionTest}
 * and {@link LogCompactionTest} have two more.
 */
class RocksDbControlsTest {
  private static final long MINUTE_MS = 60_000;

  private final String job = DevCluster.newJob();
  private final String out = job + "-out";
  private final String seen = job + "-seen";

  @BeforeEach
  void createTopics() {
    Broker.create(1, job, out, seen);
  }

  private void send(String key, Long timeMs) {
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, timeMs, key, ""));
  }

  /** Null if the output has no record of that key. */
  private String lastOutput(String key) {
    var records = Broker.committed(out).stream().filter(record -> record.key().equals(key));
    return records.map(ConsumerRecord::value).reduce(null, (earlier, later) -> later);
  }

  private void awaitRecords(Instance instance, String topic, int count) {
    instance.await(count + " records", () -> Broker.committed(topic).size() >= count);
  }

  private static Materialized<String, Long, KeyValueStore<Bytes, byte[]>> store() {
    return Materialized.as("s");
  }

  private Topology counting(
      Materialized<String, Long, KeyValueStore<Bytes, byte[]>> store, Runnable beforeEach) {
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job).peek((key, value) -> beforeEach.run());
    input.groupByKey().count(store).toStream().mapValues(count -> "" + count).to(out);
    return builder.build();
  }

  private Instance startCounting(Map<String, Object> settings, Runnable beforeEach) {
    return new Instance(counting(store(), beforeEach), Instance.onRocksDb(job, settings));
  }

  /** It pauses in its second record, and wakes after its successor has counted 100 and stopped. */
  @Test
  void onRocksDbWithAtLeastOnceAZombiesStaleCountWins() {
    Map<String, Object> settings =
        Map.of(
            "processing.guarantee", "at_least_once",
            "statestore.cache.max.bytes", 0,
            "max.poll.interval.ms", 6000,
            "commit.interval.ms", 100);
    var wakes = new CompletableFuture<Void>();
    var records = new AtomicInteger();
    Runnable pause =
        () -> {
          if (records.incrementAndGet() == 2) {
            wakes.join();
          }
        };
    try (var zombie = startCounting(settings, pause)) {
      try {
        send("k", null);
        zombie.await("its commit", this::hasCommittedInput);
        send("k", null);
        zombie.await("its pause", () -> records.get() == 2);
        try (var owner = startCounting(settings, () -> {})) {
          for (int more = 0; more < 98; more++) {
            send("k", null);
          }
          owner.await("all records", () -> "100".equals(lastOutput("k")));
        }
      } finally {
        wakes.complete(null);
      }
      zombie.await("its late write", () -> "2".equals(lastOutput("k")));
    }
    try (var next = startCounting(settings, () -> {})) {
      int earlier = Broker.committed(out).size();
      send("k", null);
      awaitRecords(next, out, earlier + 1);
    }
    assertEquals("3", lastOutput("k"), "the count of 101 records");
  }

  private boolean hasCommittedInput() throws Exception {
    var offsets = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata();
    return offsets.get().get(new TopicPartition(job, 0)) != null;
  }

  /** Its producers fail the next commit once that is asked for. */
  public static final class FailsACommit extends DefaultKafkaClientSupplier {
    static final AtomicBoolean IS_DUE = new AtomicBoolean();

    @Override
    public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
      return new ForwardingProxy<>(super.getProducer(config)) {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
          if (method.getName().equals("commitTransaction") && IS_DUE.getAndSet(false)) {
            throw new ProducerFencedException("on purpose");
          }
          return forward(method, args);
        }
      }.as(Producer.class);
    }
  }

  @Test
  void onRocksDbAnAbortErasesAStoreWithLoggingOff() {
    Map<String, Object> settings =
        Map.of("default.client.supplier", FailsACommit.class, "statestore.cache.max.bytes", 0);
    var topology = counting(store().withLoggingDisabled(), () -> {});
    try (var instance = new Instance(topology, Instance.onRocksDb(job, settings))) {
      for (int sent = 1; sent <= 4; sent++) {
        FailsACommit.IS_DUE.set(sent == 4);
        send("k", null);
        awaitRecords(instance, out, sent);
      }
    }
    assertEquals("1", lastOutput("k"), "the count of 4 records");
  }

  @Test
  void onRocksDbAViewWithoutTimestampsShowsUncommittedRowsAtReadCommitted() {
    Map<String, Object> settings =
        Map.of(
            "commit.interval.ms", 170_000,
            "statestore.cache.max.bytes", 0,
            "enable.transactional.statestores", true);
    var plain =
        StoreQueryParameters.fromNameAndType(
            "s", QueryableStoreTypes.<String, Long>keyValueStore());
    var timestamped =
        StoreQueryParameters.fromNameAndType(
            "s", QueryableStoreTypes.<String, Long>timestampedKeyValueStore());
    try (var instance = startCounting(settings, () -> {})) {
      var streams = instance.streams;
      instance.await("the start", () -> streams.state() == State.RUNNING);
      send("k", null);
      instance.await("the count", () -> streams.store(plain).get("k") != null);
      assertEquals(1, streams.store(plain).readOnly(READ_COMMITTED).get("k"));
      assertNull(streams.store(timestamped).readOnly(READ_COMMITTED).get("k"));
      assertEquals(List.of(), Broker.committed(job + "-s-changelog"));
    }
  }

  /** Counts in windows of two minutes. An output's key is the minute at which its window starts. */
  private Instance startWindows(Properties props) {
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job);
    input.to(seen);
    input
        .groupByKey()
        .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(2)))
        .count()
        .toStream()
        .map((window, count) -> KeyValue.pair("" + window.window().start() / MINUTE_MS, "" + count))
        .to(out);
    return new Instance(builder.build(), props);
  }

  /** The window has closed with a count of 3. */
  @ParameterizedTest
  @CsvSource({"no restart, 3", "a restart in place, 4", "a restore, 1"})
  void onRocksDbALateRecordsAnswerDependsOnRestarts(String between, String count) {
    var props = Instance.onRocksDb(job, Map.of());
    try (var instance = startWindows(props)) {
      List.of(10_000L, 20_000L, 30_000L, 121_000L).forEach(timeMs -> send("k", timeMs));
      awaitRecords(instance, seen, 4);
      if (between.equals("no restart")) {
        send("k", 59_000L);
        awaitRecords(instance, seen, 5);
      }
    }
    if (!between.equals("no restart")) {
      send("k", 59_000L);
      var next = between.equals("a restore") ? Instance.onRocksDb(job, Map.of()) : props;
      try (var instance = startWindows(next)) {
        awaitRecords(instance, seen, 5);
      }
    }
    assertEquals(count, lastOutput("0"));
  }

  /** A Rust task's store with that retention keeps the same rows. */
  @Test
  void onRocksDbARecordAheadOfTheClockExpiresWhatIsARetentionBehindIt() {
    var supplier =
        Stores.persistentWindowStore("s", Duration.ofMinutes(10), Duration.ofMillis(1), false);
    var store = Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var windows = store.withLoggingDisabled().build();
    windows.init(FakeStreamThread.mockContext(), windows);
    long nowMs = System.currentTimeMillis();
    windows.put("old", "", nowMs - 550_000);
    windows.put("young", "", nowMs - 549_999);
    windows.put("ahead", "", nowMs + 50_000);
    assertNull(windows.fetch("old", nowMs - 550_000));
    assertEquals("", windows.fetch("young", nowMs - 549_999));
    windows.close();
  }

  @Test
  void onRocksDbARecordMinutesAheadOfTheClockClosesTheCurrentWindow() {
    long nowMs = System.currentTimeMillis();
    try (var instance = startWindows(Instance.onRocksDb(job, Map.of()))) {
      send("k", nowMs);
      send("ahead", nowMs + 15 * MINUTE_MS);
      send("k", nowMs);
      awaitRecords(instance, seen, 3);
    }
    assertEquals("1", lastOutput("" + nowMs / MINUTE_MS / 2 * 2), "the count of 2 records");
  }
}
