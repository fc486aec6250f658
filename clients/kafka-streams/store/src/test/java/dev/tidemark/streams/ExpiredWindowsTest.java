package dev.tidemark.streams;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.junit.jupiter.api.Test;

/**
 * {@link TidemarkReader} shows the windows and sessions that an interactive query shows on RocksDB.
 * Each store has a retention of 20 s, and nodes keep its rows for a minute longer.
 */
class ExpiredWindowsTest {
  private static final Instant END = Instant.ofEpochSecond(100);
  private static final Map<String, Object> UNCACHED = Map.of("statestore.cache.max.bytes", 0);

  /** One key gets records at these times. Another then takes stream time to 50 s. */
  private static final List<Long> TIMES_MS = List.of(10_000L, 30_000L, 40_000L);

  private static Instance run(String job, Properties props) {
    var builder = new StreamsBuilder();
    var input = builder.<String, String>stream(job);
    var keys = input.groupByKey();
    var windows = TimeWindows.ofSizeAndGrace(ofSeconds(10), ofSeconds(10));
    keys.windowedBy(windows).count(Materialized.as("updated"));
    keys.windowedBy(windows)
        .emitStrategy(EmitStrategy.onWindowClose())
        .count(Materialized.as("closed"));
    keys.windowedBy(SessionWindows.ofInactivityGapAndGrace(ofSeconds(5), ofSeconds(15)))
        .count(Materialized.as("visits"));
    input.to(job + "-seen");
    Broker.create(1, job, job + "-seen");
    TIMES_MS.forEach(time -> Broker.PRODUCER.send(new ProducerRecord<>(job, 0, time, "k", "")));
    Broker.PRODUCER.send(new ProducerRecord<>(job, 0, 50_000L, "other", ""));
    var instance = new Instance(builder.build(), props);
    instance.await("the input", () -> Broker.committed(job + "-seen").size() > TIMES_MS.size());
    return instance;
  }

  private static List<List<Long>> queriedOnRocksDb() {
    var job = DevCluster.newJob();
    var times = List.<List<Long>>of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    try (var instance = run(job, Instance.onRocksDb(job, UNCACHED))) {
      var stores = List.of("updated", "closed");
      for (var store : stores) {
        var type = QueryableStoreTypes.<String, Long>windowStore();
        var windows = instance.streams.store(StoreQueryParameters.fromNameAndType(store, type));
        try (var rows = windows.fetch("k", Instant.EPOCH, END)) {
          rows.forEachRemaining(row -> times.get(stores.indexOf(store)).add(row.key));
        }
      }
      var type = QueryableStoreTypes.<String, Long>sessionStore();
      var sessions = instance.streams.store(StoreQueryParameters.fromNameAndType("visits", type));
      try (var rows = sessions.fetch("k")) {
        rows.forEachRemaining(row -> times.get(2).add(row.key.window().end()));
      }
    }
    return times;
  }

  private static List<Long> starts(TidemarkReader reader, String store, String key) {
    var windows = reader.windowStore(store, 1, Serdes.String(), Serdes.Long());
    return windows.fetch(key, Instant.EPOCH, END).map(row -> row.key.toEpochMilli()).toList();
  }

  @Test
  void theReaderHidesWhatRocksDbHides() {
    var job = DevCluster.newJob();
    var props = Instance.onTidemark(job, UNCACHED);
    try (var instance = run(job, props);
        var reader = new TidemarkReader(props)) {
      var visits = reader.sessionStore("visits", 1, Serdes.String(), Serdes.Long());
      instance.await(
          "the last record at the nodes",
          () ->
              visits.fetch("other").count() > 0
                  && !starts(reader, "updated", "other").isEmpty()
                  && !starts(reader, "closed", "other").isEmpty());
      var ends = visits.backwardFetch("k").map(row -> row.key.end()).sorted().toList();
      assertEquals(
          queriedOnRocksDb(),
          List.of(starts(reader, "updated", "k"), starts(reader, "closed", "k"), ends));
    }
  }
}
