package dev.tidemark.streams;

import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.TaskId;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.MockProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores without a changelog of their own stay in RocksDB, and keep their files. */
class LocalStoresTest {
  private static final Map<String, Object> OPTIMIZED = Map.of("topology.optimization", "all");

  private final String job = DevCluster.newJob();
  private final String in = job + "-in";
  private final String out = job + "-out";

  @BeforeEach
  void createTopics() {
    Broker.create(1, in, out);
  }

  /** RocksDB, and then Tidemark on the same disk. */
  private List<Properties> switching(Map<String, Object> settings) {
    var before = Instance.onRocksDb(job, settings);
    var sameDisk = Instance.onTidemark(job, settings);
    sameDisk.put("state.dir", before.get("state.dir"));
    return new ArrayList<>(List.of(before, sameDisk));
  }

  /** Sends one record to a new instance, and gives its answer. */
  private String ask(Topology topology, Properties props, String key, long timeMs) {
    int earlier = Broker.committed(out).size();
    Broker.PRODUCER.send(new ProducerRecord<>(in, 0, timeMs, key, "v"));
    try (var instance = new Instance(topology, props)) {
      instance.await("the answer", () -> Broker.committed(out).size() > earlier);
    }
    return Broker.committed(out).get(earlier).value();
  }

  /** The third source is named like another job's changelog of the same store. */
  @ParameterizedTest
  @ValueSource(strings = {"-global", "-owners", "-other-cards-changelog"})
  void aGlobalTableOrOneWhoseSourceIsItsChangelogKeepsItsRows(String ending) {
    Broker.create(1, job + ending);
    Broker.PRODUCER.send(new ProducerRecord<>(job + ending, 0, 1L, "card", "owner"));
    Broker.PRODUCER.flush();
    var runs = switching(OPTIMIZED);
    runs.add(Instance.onTidemark(job, OPTIMIZED));
    int payments = 0;
    for (var props : runs) {
      var builder = new StreamsBuilder();
      var input = builder.<String, String>stream(in);
      var joined =
          ending.equals("-global")
              ? input.leftJoin(
                  builder.<String, String>globalTable(job + ending, Materialized.as("cards")),
                  (card, payment) -> card,
                  (payment, owner) -> "" + owner)
              : input.leftJoin(
                  builder.<String, String>table(job + ending, Materialized.as("cards")),
                  (payment, owner) -> "" + owner);
      joined.groupByKey().reduce(String::concat, Materialized.as("all")).toStream().to(out);
      Broker.PRODUCER.send(new ProducerRecord<>(in, "card", "payment"));
      int sent = ++payments;
      try (var instance = new Instance(builder.build(props), props)) {
        instance.await("the join", () -> Broker.committed(out).size() == sent);
        assertEquals("owner".repeat(sent), Broker.committed(out).get(sent - 1).value());
        instance.await(
            "the other store", () -> sent == 1 || instance.total("committed-offset") > 0);
      }
    }
  }

  @Test
  void aStoreWithoutLoggingKeepsItsRows() {
    Supplier<Topology> topology =
        () -> {
          var builder = new StreamsBuilder();
          var keys = builder.<String, String>stream(in).groupByKey();
          var store = Materialized.<String, String, KeyValueStore<Bytes, byte[]>>as("s");
          keys.reduce(String::concat, store.withLoggingDisabled()).toStream().to(out);
          return builder.build();
        };
    var answers = switching(Map.of()).stream().map(props -> ask(topology.get(), props, "k", 1));
    assertEquals(List.of("v", "vv"), answers.toList());
  }

  @Test
  void aProcessorsUnitTestGetsALocalStore(@TempDir File dir) {
    var props = Tidemark.configure(Instance.onRocksDb(job, Map.of()), "none:1");
    var context = new MockProcessorContext<String, String>(props, new TaskId(0, 0), dir);
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    var builder = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var store = builder.withLoggingDisabled().build();
    store.init(context.getStateStoreContext(), store);
    store.put("k", "v");
    assertEquals("v", store.get("k"));
    store.close();
  }

  /** The cache has "a" in a later segment than RocksDB has "b" in. */
  @Test
  void cachedWindowsAndSessionsWithoutLoggingKeepTheirRowsAndRocksDbsOrder() {
    var runs = switching(Map.of());
    assertEquals("b b", ask(lister(false), runs.get(0), "b", 1));
    assertEquals("ba ba", ask(lister(true), runs.get(1), "a", ofMinutes(9).toMillis()));
  }

  private Topology lister(boolean onTidemark) {
    var retention = ofMinutes(10);
    var windows =
        onTidemark
            ? TidemarkStores.persistentWindowStore("w", retention, ofMinutes(1), false)
            : Stores.persistentWindowStore("w", retention, ofMinutes(1), false);
    var sessions =
        onTidemark
            ? TidemarkStores.persistentSessionStore("s", retention)
            : Stores.persistentSessionStore("s", retention);
    var topology =
        new Topology()
            .addSource("in", in)
            .addProcessor("list", Lister::new, "in")
            .addSink("out", out, "list");
    for (var store :
        List.of(
            Stores.windowStoreBuilder(windows, Serdes.String(), Serdes.String()),
            Stores.sessionStoreBuilder(sessions, Serdes.String(), Serdes.String()))) {
      topology.addStateStore(store.withCachingEnabled().withLoggingDisabled(), "list");
    }
    return topology;
  }

  private static final class Lister extends ContextualProcessor<String, String, String, String> {
    @Override
    public void process(Record<String, String> record) {
      WindowStore<String, String> windows = context().getStateStore("w");
      SessionStore<String, String> sessions = context().getStateStore("s");
      long time = record.timestamp();
      windows.put(record.key(), "", time);
      sessions.put(new Windowed<>(record.key(), new SessionWindow(time, time)), "");
      context()
          .forward(record.withValue(keys(windows.all()) + " " + keys(sessions.fetch("a", "z"))));
    }

    private static String keys(KeyValueIterator<Windowed<String>, String> rows) {
      var keys = new StringBuilder();
      try (rows) {
        rows.forEachRemaining(row -> keys.append(row.key.key()));
      }
      return keys.toString();
    }
  }
}
