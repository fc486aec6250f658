package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.streams.KafkaStreams.State;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.junit.jupiter.api.Test;

/** An interactive query's iterator stays open while its task rewrites every second row. */
class QueryIteratorTest {
  private static final List<String> KEYS =
      IntStream.range(1000, 4000).mapToObj(Integer::toString).toList();

  private final String job = DevCluster.newJob();

  @Test
  void onRocksDbItShowsLaterWritesOfATable() {
    var rows = scanBesideWrites(Instance.onRocksDb(job, Map.of()));
    assertTrue(rows.stream().anyMatch(row -> row.value.equals("later")));
  }

  @Test
  void itGivesEachKeyOnceAndInOrderWithAValueThatItHasHad() {
    var rows = scanBesideWrites(Instance.onTidemark(job, Map.of("statestore.cache.max.bytes", 0)));
    assertEquals(KEYS, rows.stream().map(row -> row.key).toList());
    for (var row : rows) {
      assertTrue(
          row.value.equals("first") || row.value.equals("later") && isRewritten(row.key),
          row::toString);
    }
  }

  private static boolean isRewritten(String key) {
    return Integer.parseInt(key) % 2 == 1;
  }

  private List<KeyValue<String, String>> scanBesideWrites(Properties props) {
    Broker.create(1, job);
    var builder = new StreamsBuilder();
    builder.table(job, Materialized.as("s"));
    var last = KEYS.get(KEYS.size() - 1);
    try (var instance = new Instance(builder.build(), props)) {
      instance.await("the start", () -> instance.streams.state() == State.RUNNING);
      var store =
          instance.streams.store(
              StoreQueryParameters.fromNameAndType(
                  "s", QueryableStoreTypes.<String, String>keyValueStore()));
      KEYS.forEach(key -> Broker.PRODUCER.send(new ProducerRecord<>(job, key, "first")));
      instance.await("the first writes", () -> store.get(last) != null);
      try (var iterator = store.all()) {
        var rows = new ArrayList<>(List.of(iterator.next()));
        KEYS.stream()
            .filter(QueryIteratorTest::isRewritten)
            .forEach(key -> Broker.PRODUCER.send(new ProducerRecord<>(job, key, "later")));
        instance.await("the later writes", () -> store.get(last).equals("later"));
        iterator.forEachRemaining(rows::add);
        return rows;
      }
    }
  }
}
