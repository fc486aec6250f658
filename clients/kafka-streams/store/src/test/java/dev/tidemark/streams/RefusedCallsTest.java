package dev.tidemark.streams;

import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.query.KeyQuery;
import org.apache.kafka.streams.query.StateQueryRequest;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.apache.kafka.streams.state.ReadOnlyKeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.ValueAndTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that a store cannot serve throws, and changes nothing. */
class RefusedCallsTest {
  private static final Serde<String> TEXT = Serdes.String();
  private static final Duration HOUR = Duration.ofHours(1);

  private static StoreBuilder<KeyValueStore<String, String>> rows() {
    return Stores.keyValueStoreBuilder(TidemarkStores.persistentKeyValueStore("s"), TEXT, TEXT);
  }

  /** The second value is too large only with the timestamp that its row gets. */
  @ParameterizedTest
  @CsvSource({"20000,1", "1,8388608"})
  void aPutAllWithOneEntryThatIsTooLargePutsNone(int keyBytes, int valueBytes) {
    var entries =
        List.of(
            KeyValue.pair("small", "v"),
            KeyValue.pair("k".repeat(keyBytes), "v".repeat(valueBytes)));
    try (var thread = new FakeStreamThread()) {
      var store = thread.start(rows().build());
      assertThrows(StreamsException.class, () -> store.putAll(entries));
      assertNull(store.get("small"));
      store.put("next", "v");
      thread.commit();
      DevCluster.flushAndEvict(thread.partition());
      assertEquals("v", store.get("next"));
    }
  }

  /** The adapter puts them one by one, and Streams logs none of them. */
  @Test
  void behindAnAdapterItsTransactionCannotCommit() {
    var rows = TidemarkStores.persistentKeyValueStore("s");
    var row = ValueAndTimestamp.make("v", 1);
    var entries = List.of(KeyValue.pair("small", row), KeyValue.pair("k".repeat(20_000), row));
    try (var thread = new FakeStreamThread()) {
      var store = thread.start(Stores.timestampedKeyValueStoreBuilder(rows, TEXT, TEXT).build());
      assertThrows(StreamsException.class, () -> store.putAll(entries));
      UnsupportedSettingsTest.assertSays(
          "over the limit", assertThrows(KafkaException.class, thread::commit));
    }
  }

  /** Counts one record, which the record cache then has, and runs {@code queries}. */
  private static void withCount(Consumer<KafkaStreams> queries) {
    var job = DevCluster.newJob();
    Broker.create(1, job + "-in");
    Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", "k", "v"));
    var builder = new StreamsBuilder();
    builder.stream(job + "-in").groupByKey().count(Materialized.as("s"));
    var noCommit = Instance.onTidemark(job, Map.of("commit.interval.ms", 60_000));
    try (var instance = new Instance(builder.build(), noCommit)) {
      instance.await(
          "the count",
          () ->
              instance.streams.state() == KafkaStreams.State.RUNNING
                  && Long.valueOf(1).equals(counts(instance.streams).get("k")));
      queries.accept(instance.streams);
    }
  }

  private static ReadOnlyKeyValueStore<String, Long> counts(KafkaStreams streams) {
    return streams.store(
        StoreQueryParameters.fromNameAndType("s", QueryableStoreTypes.keyValueStore()));
  }

  @Test
  void aQueryOfACommittedRowIsRefusedThoughTheRecordCacheHasItsKey() {
    var query = StateQueryRequest.inStore("s").withQuery(KeyQuery.<String, Long>withKey("k"));
    withCount(
        streams -> {
          assertEquals(1, streams.query(query).getOnlyPartitionResult().getResult());
          var results = streams.query(query.withIsolationLevel(READ_COMMITTED));
          assertTrue(results.getPartitionResults().get(0).isFailure());
        });
  }

  /** The views are taken before the thread has polled. */
  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void soIsAViewWithoutTimestampsOfAStoreThatHasThem(String protocol) {
    var job = DevCluster.newJob();
    Broker.create(1, job + "-in");
    Broker.PRODUCER.send(new ProducerRecord<>(job + "-in", 0, 1L, "k", "v"));
    var builder = new StreamsBuilder();
    var keys = builder.stream(job + "-in").groupByKey();
    keys.count(Materialized.as("s"));
    keys.windowedBy(TimeWindows.ofSizeWithNoGrace(HOUR)).count(Materialized.as("hours"));
    var noCommit =
        Instance.onTidemark(job, Map.of("commit.interval.ms", 60_000, "group.protocol", protocol));
    try (var instance = new Instance(builder.build(), noCommit)) {
      var counts = counts(instance.streams);
      var hours =
          instance.streams.store(
              StoreQueryParameters.fromNameAndType(
                  "hours", QueryableStoreTypes.<String, Long>windowStore()));
      instance.await(
          "the count",
          () ->
              instance.streams.state() == KafkaStreams.State.RUNNING
                  && hours.fetch("k", 0) != null);
      assertEquals(1, counts.readOnly(READ_UNCOMMITTED).get("k"));
      for (var query :
          List.<Executable>of(
              () -> counts.readOnly(READ_COMMITTED).get("k"),
              () -> hours.readOnly(READ_COMMITTED).fetch("k", 0))) {
        UnsupportedSettingsTest.assertSays(
            "see the open transaction", assertThrows(StreamsException.class, query));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aViewOfCommittedRowsIsRefusedByEveryKindOfStore(boolean isCached) {
    var windows = TidemarkStores.persistentWindowStore("s", HOUR, HOUR, false);
    var sessions = TidemarkStores.persistentSessionStore("s", HOUR);
    checkViews(rows(), isCached, (store, level) -> store.readOnly(level));
    checkViews(
        Stores.windowStoreBuilder(windows, TEXT, TEXT),
        isCached,
        (store, level) -> store.readOnly(level));
    checkViews(
        Stores.sessionStoreBuilder(sessions, TEXT, TEXT),
        isCached,
        (store, level) -> store.readOnly(level));
  }

  /** Streams puts an adapter around a store that lacks timestamps or headers, as in the DSL. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsBehindAnAdapter(boolean isCached) {
    var rows = TidemarkStores.persistentKeyValueStore("s");
    var windows = TidemarkStores.persistentWindowStore("s", HOUR, HOUR, false);
    checkViews(
        Stores.timestampedKeyValueStoreBuilder(rows, TEXT, TEXT),
        isCached,
        (store, level) -> store.readOnly(level));
    checkViews(
        Stores.timestampedWindowStoreBuilder(windows, TEXT, TEXT),
        isCached,
        (store, level) -> store.readOnly(level));
    checkViews(
        Stores.timestampedKeyValueStoreWithHeadersBuilder(rows, TEXT, TEXT),
        isCached,
        (store, level) -> store.readOnly(level));
    checkViews(
        Stores.timestampedWindowStoreWithHeadersBuilder(windows, TEXT, TEXT),
        isCached,
        (store, level) -> store.readOnly(level));
    checkViews(
        Stores.sessionStoreWithHeadersBuilder(
            TidemarkStores.persistentSessionStore("s", HOUR), TEXT, TEXT),
        isCached,
        (store, level) -> store.readOnly(level));
  }

  @Test
  void otherCallsGoThroughThatAdapter() {
    var rows = TidemarkStores.persistentKeyValueStore("s");
    try (var thread = new FakeStreamThread()) {
      var store = thread.start(Stores.timestampedKeyValueStoreBuilder(rows, TEXT, TEXT).build());
      var row = ValueAndTimestamp.make("v", 1);
      store.put("a", row);
      store.putIfAbsent("b", row);
      store.putAll(List.of(KeyValue.pair("c", row), KeyValue.pair("d", row)));
      store.delete("d");
      thread.commit();
      DevCluster.flushAndEvict(thread.partition());
      assertEquals("v", store.readOnly(READ_UNCOMMITTED).get("a").value());
      var scans =
          Stream.of(
              store.all(),
              store.reverseAll(),
              store.range("a", "b"),
              store.reverseRange("a", "b"),
              store.prefixScan("c", TEXT.serializer()));
      assertEquals(
          List.of("abc", "cba", "ab", "ba", "c"), scans.map(RefusedCallsTest::keys).toList());
    }
  }

  private static String keys(KeyValueIterator<String, ?> scan) {
    try (scan) {
      var keys = new StringBuilder();
      scan.forEachRemaining(row -> keys.append(row.key));
      return keys.toString();
    }
  }

  private static <S extends StateStore> void checkViews(
      StoreBuilder<S> builder, boolean isCached, BiFunction<S, IsolationLevel, Object> view) {
    try (var thread = new FakeStreamThread()) {
      var store = thread.start((isCached ? builder.withCachingEnabled() : builder).build());
      assertNotNull(view.apply(store, READ_UNCOMMITTED));
      UnsupportedSettingsTest.assertSays(
          "see the open transaction",
          assertThrows(StreamsException.class, () -> view.apply(store, READ_COMMITTED)));
    }
  }
}
