package dev.tidemark.streams;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.junit.jupiter.api.Test;

/**
 * The DSL's results with Streams' defaults, which {@link DslTest} turns off: the record cache, and
 * at most one emission a second. Each instance restarts in place, as RocksDB's files allow.
 */
class DslDefaultsTest {
  private record Input(long time, String key, String value) {
    Input(long time, String key) {
      this(time, key, "v");
    }
  }

  /** Records that are sent together. The pause before them lets the first one emit. */
  private record Burst(boolean restarts, List<Input> records) {}

  /** Adds operators to the input, and names the results that are to be compared. */
  private interface Operators {
    Map<String, KStream<?, ?>> results(KStream<String, String> input);
  }

  private static Topology topology(String job, Operators operators) {
    var builder = new StreamsBuilder();
    KStream<String, String> input = builder.stream(job + "-in");
    input.to(job + "-seen");
    new TreeMap<>(operators.results(input))
        .forEach(
            (name, result) ->
                result
                    .map((key, value) -> KeyValue.pair(name + " " + key, "" + value))
                    .to(job + "-out"));
    return builder.build();
  }

  /** The last value of each key of each result. How many came before depends on the commits. */
  private static Map<String, String> run(
      boolean isRemote, Map<String, Object> settings, Operators operators, List<Burst> bursts) {
    var job = DevCluster.newJob();
    Broker.create(1, job + "-in", job + "-seen", job + "-out");
    var props = isRemote ? Instance.onTidemark(job, settings) : Instance.onRocksDb(job, settings);
    var instance = new Instance(topology(job, operators), props);
    try {
      int sent = 0;
      for (var burst : bursts) {
        if (burst.restarts) {
          instance.close();
          instance = new Instance(topology(job, operators), props);
        } else if (sent > 0) {
          Utils.sleep(1100);
        }
        for (var input : burst.records) {
          Broker.PRODUCER.send(
              new ProducerRecord<>(job + "-in", 0, input.time, input.key, input.value));
        }
        int all = sent += burst.records.size();
        instance.await("the input", () -> Broker.committed(job + "-seen").size() == all);
        instance.await("the next operators", () -> hasConsumedItsOwnTopics(job));
      }
    } finally {
      instance.close();
    }
    var last = new TreeMap<String, String>();
    Broker.committed(job + "-out").forEach(record -> last.put(record.key(), record.value()));
    return last;
  }

  /** Whether the job has committed all that it has written to its repartition topics. */
  private static boolean hasConsumedItsOwnTopics(String job) throws Exception {
    var offsets = Broker.ADMIN.listConsumerGroupOffsets(job).partitionsToOffsetAndMetadata().get();
    for (var topic : Broker.ADMIN.listTopics().names().get()) {
      if (topic.startsWith(job + "-") && topic.endsWith("-repartition")) {
        var consumed = offsets.get(new TopicPartition(topic, 0));
        long next = consumed == null ? 0 : consumed.offset();
        if (Broker.committed(topic).stream().anyMatch(record -> record.offset() >= next)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the results. */
  private static Map<String, String> compare(
      Map<String, Object> settings, Operators operators, List<Burst> bursts) {
    var local = new CompletableFuture<Map<String, String>>();
    local.completeAsync(
        () -> run(false, settings, operators, bursts), task -> new Thread(task).start());
    var actual = run(true, settings, operators, bursts);
    assertEquals(local.join(), actual);
    return actual;
  }

  private static Burst burst(boolean restarts, long... times) {
    return new Burst(
        restarts, Arrays.stream(times).mapToObj(time -> new Input(time, "k")).toList());
  }

  /** Counts each second's results, and drops those that come late. */
  private static KStream<?, ?> rolledUp(KTable<Windowed<String>, Long> windows) {
    return windows
        .toStream()
        .groupBy((window, count) -> "all", Grouped.with(Serdes.String(), Serdes.Long()))
        .windowedBy(TimeWindows.ofSizeWithNoGrace(ofSeconds(1)))
        .count()
        .toStream();
  }

  @Test
  void theNextOperatorTakesAllTheWindowsThatCloseTogether() {
    var records = new ArrayList<Input>();
    for (long time = 1000; time <= 4000; time += 1000) {
      for (var key : List.of("a", "b", "c")) {
        records.add(new Input(time, key));
      }
    }
    Operators operators =
        input -> {
          var windows =
              input
                  .groupByKey()
                  .windowedBy(TimeWindows.ofSizeAndGrace(ofSeconds(1), ofSeconds(10)))
                  .emitStrategy(EmitStrategy.onWindowClose())
                  .count();
          return Map.of("keys", rolledUp(windows));
        };
    var bursts = List.of(new Burst(false, records), burst(false, 20_000));
    assertEquals(
        List.of("3", "3", "3", "3"), List.copyOf(compare(Map.of(), operators, bursts).values()));
  }

  private static Map<String, KStream<?, ?>> minutes(KStream<String, String> input) {
    var windows = input.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(ofMinutes(2)));
    return Map.of("count", windows.count().toStream());
  }

  /** The operator has forgotten that the window had closed. RocksDB has not dropped it yet. */
  @Test
  void aLateRecordAfterARestartIsAddedToItsWindow() {
    var bursts = List.of(burst(false, 10_000, 20_000, 30_000, 121_000), burst(true, 59_000));
    assertEquals(
        "4", compare(Map.of(), DslDefaultsTest::minutes, bursts).get("count [k@0/120000]"));
  }

  @Test
  void soItIsIfTheWindowHadExpiredButRocksDbStillHasItsSegment() {
    Operators seconds =
        input -> {
          var windows = input.groupByKey().windowedBy(TimeWindows.ofSizeWithNoGrace(ofSeconds(1)));
          return Map.of("count", windows.count().toStream());
        };
    var bursts = List.of(burst(false, 100, 200, 300), burst(false, 30_000), burst(true, 400));
    assertEquals("4", compare(Map.of(), seconds, bursts).get("count [k@0/1000]"));
  }

  @Test
  void aRestartCuresAnOperatorOfARecordThatWasAhead() {
    var bursts = List.of(burst(false, 1_800_000), burst(true, 61_000, 62_000, 63_000));
    var counts = compare(Map.of("statestore.cache.max.bytes", 0), DslDefaultsTest::minutes, bursts);
    assertEquals("3", counts.get("count [k@0/120000]"));
  }
}
