package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.TopologyTestDriver;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.Test;

/** A job with each of the DSL's stateful operators, moved by configuration alone. */
class DslTest {
  private static final int RECORDS = 600;

  /** Streams paces these by the wall clock otherwise, and no two runs would be alike. */
  private static final Map<String, Object> UNPACED =
      Map.of(
          "statestore.cache.max.bytes", 0,
          "__emit.interval.ms.kstreams.outer.join.spurious.results.fix__", 0L,
          "__emit.interval.ms.kstreams.windowed.aggregation__", 0L);

  private static Topology topology(String job) {
    var builder = new StreamsBuilder();
    KStream<String, String> input = builder.stream(job + "-in");
    var keys = input.groupByKey();
    var tumbling = TimeWindows.ofSizeAndGrace(ofMillis(100), ofMillis(30));
    var sessions = SessionWindows.ofInactivityGapAndGrace(ofMillis(40), ofMillis(30));
    var closed = EmitStrategy.onWindowClose();
    var left = input.filter((key, value) -> value.startsWith("l"));
    var right = input.filter((key, value) -> value.startsWith("r"));
    var near = JoinWindows.ofTimeDifferenceAndGrace(ofMillis(50), ofMillis(30));
    var sliding = SlidingWindows.ofTimeDifferenceAndGrace(ofMillis(50), ofMillis(30));
    Map<String, KStream<?, ?>> results =
        Map.of(
            "count", keys.count().toStream(),
            "hopping", keys.windowedBy(tumbling.advanceBy(ofMillis(50))).count().toStream(),
            "sliding", keys.windowedBy(sliding).count().toStream(),
            "sessions", keys.windowedBy(sessions).count().toStream(),
            "final-windows", keys.windowedBy(tumbling).emitStrategy(closed).count().toStream(),
            "final-sessions", keys.windowedBy(sessions).emitStrategy(closed).count().toStream(),
            "outer", left.outerJoin(right, (one, other) -> one + "+" + other, near),
            "table",
                left.join(right.toTable(Materialized.as("rights")), (one, other) -> one + other),
            "input", input);
    results.keySet().stream()
        .sorted()
        .forEach(
            name ->
                results
                    .get(name)
                    .map((key, value) -> KeyValue.pair(name, key + "=" + value))
                    .to(job + "-out"));
    return builder.build();
  }

  /** Runs the job in two halves, each on a new instance with an empty disk. */
  private static Map<String, List<String>> run(
      BiFunction<String, Map<String, Object>, Properties> props) {
    var job = DevCluster.newJob();
    Broker.create(1, job + "-in", job + "-out");
    var random = new Random(1);
    for (int half = 0; half < 2; half++) {
      for (int at = half * RECORDS; at < (half + 1) * RECORDS; at++) {
        long time = 1000 + 5L * at - (at % RECORDS == 0 ? -40 : random.nextInt(40));
        var key = List.of("a", "a\0", "a\0\1", "ab", "b", "c", "d", "e").get(random.nextInt(8));
        var value = (random.nextBoolean() ? "l" : "r") + at;
        Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, time, key, value));
      }
      int sent = (half + 1) * RECORDS;
      try (var instance = new Instance(topology(job), props.apply(job, UNPACED))) {
        instance.await(
            "the output", () -> output(job).getOrDefault("input", List.of()).size() == sent);
      }
    }
    return output(job);
  }

  private static Map<String, List<String>> output(String job) {
    var values =
        Collectors.mapping(
            (ConsumerRecord<String, String> r) -> r.value() + " at " + r.timestamp(),
            Collectors.toList());
    return Broker.committed(job + "-out").stream()
        .collect(Collectors.groupingBy(ConsumerRecord::key, values));
  }

  private static List<KeyValue<String, String>> drive(Properties props) {
    var job = props.getProperty("application.id");
    try (var driver = new TopologyTestDriver(topology(job), props)) {
      var input =
          driver.createInputTopic(job + "-in", new StringSerializer(), new StringSerializer());
      var random = new Random(1);
      for (int at = 0; at < RECORDS; at++) {
        input.pipeInput("k" + random.nextInt(8), (at % 3 == 0 ? "l" : "r") + at, 1000 + 5L * at);
      }
      return driver
          .createOutputTopic(job + "-out", new StringDeserializer(), new StringDeserializer())
          .readKeyValuesToList();
    }
  }

  @Test
  void theTestDriverGivesTheSameOutputWithProductionPropertiesAndNoNode() {
    var cached = new HashMap<>(UNPACED);
    cached.put("statestore.cache.max.bytes", 1 << 20);
    var expected = drive(Instance.onRocksDb("job", cached));
    assertEquals(9, expected.stream().map(output -> output.key).distinct().count());
    var props = Tidemark.configure(Instance.onRocksDb("job", cached), "none:1");
    assertEquals(expected, drive(props));
    // Only a real job must choose one.
    props.remove("processing.guarantee");
    assertEquals(expected, drive(props));
  }

  @Test
  void everyOperatorGivesTheOutputThatItGivesOnRocksDb() {
    var expected = run(Instance::onRocksDb);
    var actual = run(Instance::onTidemark);
    assertEquals(9, expected.size());
    for (var name : expected.keySet()) {
      assertTrue(expected.get(name).size() > 100, name);
      assertEquals(expected.get(name), actual.get(name), name);
    }
  }
}
