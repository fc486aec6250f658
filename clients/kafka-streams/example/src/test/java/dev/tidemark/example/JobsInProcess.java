package dev.tidemark.example;

import static org.apache.kafka.streams.StreamsConfig.PROCESSING_GUARANTEE_CONFIG;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.streams.Tidemark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.StateStore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** A broker and nodes for one class of tests, whose small jobs run in this process. */
@SuppressWarnings("try")
abstract class JobsInProcess {
  static final long MINUTE_MS = 60_000;
  static final long START_MS = (System.currentTimeMillis() / MINUTE_MS - 30) * MINUTE_MS;

  static LocalCluster cluster;
  static KafkaProducer<String, String> producer;

  final Map<String, List<String>> outputs = new ConcurrentHashMap<>();

  /** Builds a job, and gives its output. */
  interface Shape extends Function<StreamsBuilder, KStream<?, ?>> {}

  @BeforeAll
  static void startCluster() throws Exception {
    var plan = LocalCluster.Plan.small(1, "group.initial.rebalance.delay.ms=0", "");
    cluster = new LocalCluster(Path.of("target"), plan);
    Map<String, Object> brokers = Map.of("bootstrap.servers", cluster.kafka);
    producer = new KafkaProducer<>(brokers, new StringSerializer(), new StringSerializer());
  }

  @AfterAll
  static void stopCluster() {
    producer.close();
    cluster.close();
  }

  static KStream<String, Long> count(StreamsBuilder builder, String... inputs) {
    var byKey = builder.<String, String>stream(List.of(inputs)).groupByKey();
    return byKey.count(Materialized.as("counts")).toStream();
  }

  static <S extends StateStore> Materialized<String, Long, S> retainedForAnHour() {
    return Materialized.<String, Long, S>as("minutes").withRetention(Duration.ofHours(1));
  }

  /** With a record for each key, a minute apart. */
  static void create(String topic, String... keys) throws Exception {
    cluster.create(topic, 1, Map.of());
    for (int minute = 0; minute < keys.length; minute++) {
      send(topic, keys[minute], minute);
    }
  }

  static void send(String topic, String key, int minute) throws Exception {
    producer.send(new ProducerRecord<>(topic, 0, START_MS + minute * MINUTE_MS, key, "")).get();
  }

  /** Kafka takes it once the group has no member. */
  static void commit(String group, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws Exception {
    Wait.until(
        "the group " + group + " to be empty",
        () -> {
          var done = cluster.admin.alterConsumerGroupOffsets(group, offsets).all();
          return done.toCompletionStage().handle((any, e) -> e == null).toCompletableFuture().get();
        });
  }

  /** Takes a snapshot, and says why it cannot be cloned. */
  static String obstacle(String job, String name) throws Exception {
    var taken = cluster.operate("snapshot create %s %s --timeout 10s".formatted(job, name));
    return String.join("", taken.result().lines().filter(it -> it.contains("cloned")).toList());
  }

  static void assertRefused(String command, String expected) throws Exception {
    String said = cluster.operate(command).resultAllowing(1);
    assertTrue(said.contains(expected), said);
  }

  static void assertObstacle(String job, String expected) throws Exception {
    String obstacle = obstacle(job, "refused");
    assertTrue(obstacle.contains(expected), obstacle);
  }

  List<String> awaitOutput(String job, String last) throws Exception {
    Wait.until(job + " to emit " + last, () -> outputs.get(job).contains(last));
    return outputs.get(job);
  }

  /** Until the sum of its committed offsets is that high. */
  void runUntil(String id, Shape shape, Map<String, Object> settings, long offsets)
      throws Exception {
    try (var job = start(id, shape, settings)) {
      Wait.until(
          id + " to commit",
          () -> {
            var all = cluster.admin.listConsumerGroupOffsets(id).partitionsToOffsetAndMetadata();
            return all.get().values().stream().mapToLong(it -> it.offset()).sum() >= offsets;
          });
    }
  }

  KafkaStreams start(String id, Shape shape, Map<String, Object> settings) {
    var builder = new StreamsBuilder();
    var output = outputs.computeIfAbsent(id, any -> new CopyOnWriteArrayList<>());
    shape.apply(builder).foreach((key, value) -> output.add(key + "=" + value));
    var props = new Properties();
    props.put(StreamsConfig.APPLICATION_ID_CONFIG, id);
    props.put(StreamsConfig.BOOTSTRAP_SERVERS_CONFIG, cluster.kafka);
    props.put(PROCESSING_GUARANTEE_CONFIG, StreamsConfig.EXACTLY_ONCE_V2);
    props.put(StreamsConfig.DEFAULT_KEY_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
    props.put(StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
    props.put(StreamsConfig.STATE_DIR_CONFIG, cluster.dir.resolve("state-" + id).toString());
    props.put(StreamsConfig.STATESTORE_CACHE_MAX_BYTES_CONFIG, 0);
    props.put("session.timeout.ms", 6000);
    props.put("heartbeat.interval.ms", 500);
    props.put(StreamsConfig.InternalConfig.EMIT_INTERVAL_MS_KSTREAMS_WINDOWED_AGGREGATION, 0L);
    props.putAll(settings);
    Tidemark.configure(props, cluster.nodeAddresses());
    var streams = new KafkaStreams(builder.build(props), props);
    streams.start();
    return streams;
  }
}
