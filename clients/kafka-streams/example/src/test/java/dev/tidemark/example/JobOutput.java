package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** All that a job has committed to its output: for each key, the values in order. */
record JobOutput(Map<String, List<String>> byKey) {
  /** Once the job has committed all of its input. */
  static JobOutput of(LocalCluster cluster, String job, long events) throws Exception {
    cluster.await(job, events);
    var output = new TopicPartition(FraudTopology.output(job), 0);
    var ends = cluster.admin.listOffsets(Map.of(output, OffsetSpec.latest()));
    long end = ends.partitionResult(output).get().offset();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            cluster.kafka,
            "isolation.level",
            "read_committed",
            "max.poll.records",
            100_000);
    var byKey = new TreeMap<String, List<String>>();
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(output));
      consumer.seek(output, 0);
      Wait.until(
          "the end of " + output,
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(200))) {
              byKey.computeIfAbsent(record.key(), key -> new ArrayList<>()).add(record.value());
            }
            return consumer.position(output) >= end;
          });
    }
    return new JobOutput(byKey);
  }

  /**
   * The part that is deterministic with Streams' record cache on: all that the join wrote, and the
   * last value of each total. That value has the checksum of all the payments before it.
   */
  JobOutput settled() {
    var settled = new HashMap<String, List<String>>();
    byKey.forEach(
        (key, values) -> {
          String last = values.get(values.size() - 1);
          if (last != null) {
            settled.put(key, key.startsWith("login ") ? values : List.of(last));
          }
        });
    return new JobOutput(settled);
  }

  /** Without transactions: each payment is counted for its card, though perhaps twice. */
  void assertCountsAtLeast(JobOutput expected) {
    var cards = expected.byKey.keySet().stream().filter(key -> key.startsWith("card ")).toList();
    assertTrue(cards.size() > 20);
    for (String card : cards) {
      long due = expected.highestCount(card);
      long counted = highestCount(card);
      assertTrue(counted >= due, "%d payments of %s count as %d".formatted(due, card, counted));
    }
  }

  /** A zombie's output may come last. */
  private long highestCount(String key) {
    var counts = byKey.getOrDefault(key, List.of()).stream().map(value -> value.split(" ")[0]);
    return counts.mapToLong(Long::parseLong).max().orElse(0);
  }

  void assertSameAs(JobOutput expected) {
    for (String kind : List.of("card ", "minute ", "spree ", "login ")) {
      assertTrue(
          expected.byKey.keySet().stream().filter(key -> key.startsWith(kind)).count() > 20, kind);
    }
    var keys = new TreeSet<>(expected.byKey.keySet());
    keys.addAll(byKey.keySet());
    for (String key : keys) {
      List<String> theirs = expected.byKey.getOrDefault(key, List.of());
      List<String> ours = byKey.getOrDefault(key, List.of());
      for (int index = 0; index < Math.min(theirs.size(), ours.size()); index++) {
        assertEquals(theirs.get(index), ours.get(index), "value " + index + " of " + key);
      }
      assertEquals(theirs.size(), ours.size(), "the number of values of " + key);
    }
  }
}
