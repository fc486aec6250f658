package dev.tidemark.example;

import dev.tidemark.example.AuditResult.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A partition's committed values, by key. Of a {@link BasketTopology#LAST} key, only the last. */
final class CommittedRecords implements AutoCloseable {
  /** Longer than a task takes to come back after a failed commit. */
  private static final Duration SETTLED_AFTER = Duration.ofSeconds(30);

  private final Map<String, List<String>> byKey = new HashMap<>();

  /** The {@link OriginHeader} of each of those values. */
  private final Map<String, List<String>> origins = new HashMap<>();

  private final KafkaConsumer<String, String> consumer;
  private TopicPartition partition;

  CommittedRecords(String kafka, TopicPartition partition) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            kafka,
            "isolation.level",
            "read_committed",
            "max.poll.records",
            100_000);
    this.partition = partition;
    consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
  }

  /** Reads to the end, and returns how many records that took. */
  long readOn() {
    return readUntil(consumer.endOffsets(List.of(partition)).get(partition));
  }

  /** Keeps only the records below {@code end}, and goes on with another job's output. */
  void goOnWith(long end, TopicPartition next) {
    readUntil(end);
    partition = next;
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
  }

  private long readUntil(long end) {
    long count = 0;
    while (consumer.position(partition) < end) {
      for (var record : consumer.poll(Duration.ofMillis(200))) {
        if (record.offset() >= end) {
          consumer.seek(partition, end);
          break;
        }
        count++;
        if (record.key().startsWith(BasketTopology.LAST)) {
          byKey.remove(record.key());
          origins.remove(record.key());
        }
        if (record.value() != null) {
          byKey.computeIfAbsent(record.key(), key -> new ArrayList<>()).add(record.value());
          origins
              .computeIfAbsent(record.key(), key -> new ArrayList<>())
              .add(OriginHeader.of(record));
        }
      }
    }
    return count;
  }

  /**
   * Compares two jobs' output once it is the same, or has stopped growing. An operator behind a
   * repartition topic may go on after its job's input is committed.
   */
  void compareOnceSettled(CommittedRecords expected, AuditResult result) {
    long grewAt = System.nanoTime();
    do {
      Wait.pause(Duration.ofSeconds(1));
      grewAt = readOn() + expected.readOn() > 0 ? System.nanoTime() : grewAt;
    } while (!byKey.equals(expected.byKey) && System.nanoTime() - grewAt < SETTLED_AFTER.toNanos());
    var keys = new TreeSet<>(expected.byKey.keySet());
    keys.addAll(byKey.keySet());
    for (String key : keys) {
      List<String> due = expected.byKey.getOrDefault(key, List.of());
      List<String> got = byKey.getOrDefault(key, List.of());
      String[] words = key.split(" ");
      String kind = words[0] + " " + words[1];
      result.count("values compared: " + kind, due.size());
      if (!got.equals(due)) {
        int at = 0;
        while (valueAt(got, at).equals(valueAt(due, at))) {
          at++;
        }
        List<String> from = origins.getOrDefault(key, List.of());
        result.violate(
            Promise.FRESH,
            "value %d of \"%s\" is %s, and on RocksDB %s. Its origin is %s, and that of the one before %s"
                .formatted(
                    at,
                    key,
                    valueAt(got, at),
                    valueAt(due, at),
                    valueAt(from, at),
                    valueAt(from, at - 1)));
        result.count("keys that differ: " + kind, 1);
        result.count("keys that first differ on " + valueAt(from, at).split(" ")[0], 1);
      }
    }
  }

  private static String valueAt(List<String> values, int index) {
    return index >= 0 && index < values.size() ? values.get(index) : "missing";
  }

  @Override
  public void close() {
    consumer.close();
  }
}
