package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static java.time.Instant.ofEpochMilli;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.internals.CachedStateStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A punctuator that works through a scan's rows waits for a node once a page, not once a row. */
class ScanTest {
  private static final int ROWS = 10_000;
  private static final String VALUE = "v".repeat(100);

  /** Holds about a tenth of the rows. */
  private static final int SMALL_MEMORY_BYTES = 256 << 10;

  private FakeStreamThread thread;
  private long waitsBefore;

  @AfterEach
  void stop() {
    thread.close();
  }

  private static String key(int at) {
    return "k%06d".formatted(at);
  }

  /** All its rows are on the node, and none is in memory. */
  private <S extends StateStore> S filled(
      StoreBuilder<S> builder, int memoryBytes, ObjIntConsumer<S> put) {
    thread =
        new FakeStreamThread(
            DevCluster.newJob(),
            new MemoryChangelog(),
            Map.of(TidemarkConfig.MEMORY_BYTES, memoryBytes));
    var store = thread.start(builder.build());
    for (int at = 0; at < ROWS; at++) {
      put.accept(store, at);
    }
    flushAndEvict(store);
    waitsBefore = thread.ownership().counters.misses.sum();
    return store;
  }

  private KeyValueStore<String, String> keyValues(int memoryBytes, boolean cached) {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    var builder = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String());
    return filled(
        cached ? builder.withCachingEnabled() : builder,
        memoryBytes,
        (store, at) -> store.put(key(at), VALUE));
  }

  private void flushAndEvict(StateStore store) {
    ((CachedStateStore<?, ?>) store).flushCache();
    ((CachedStateStore<?, ?>) store).clearCache();
    thread.commit();
    DevCluster.flushAndEvict(thread.partition());
  }

  private void assertFewWaits() {
    long waits = thread.ownership().counters.misses.sum() - waitsBefore;
    assertTrue(waits < ROWS / 100, waits + " waits for a node");
  }

  private void assertLeft(int rows, KeyValueStore<String, String> store) {
    assertEquals(rows, list(store.all()).size());
    flushAndEvict(store);
    assertEquals(rows, list(store.all()).size());
  }

  private static <K> void each(KeyValueIterator<K, String> rows, Consumer<K> action) {
    int count = 0;
    try (rows) {
      for (; rows.hasNext(); count++) {
        action.accept(rows.next().key);
      }
    }
    assertEquals(ROWS, count);
  }

  private static <K> List<KeyValue<K, String>> list(KeyValueIterator<K, String> rows) {
    var all = new ArrayList<KeyValue<K, String>>();
    try (rows) {
      rows.forEachRemaining(all::add);
    }
    return all;
  }

  private static KeyValueIterator<String, String> scan(
      KeyValueStore<String, String> store, String how) {
    return switch (how) {
      case "all" -> store.all();
      case "range" -> store.range("a", "z");
      case "reverseRange" -> store.reverseRange("a", "z");
      default -> store.prefixScan("k", Serdes.String().serializer());
    };
  }

  @ParameterizedTest
  @CsvSource({"all,false", "all,true", "range,false", "reverseRange,false", "prefixScan,false"})
  void rowsAreReadWrittenAndDeletedWhileTheyAreScanned(String how, boolean cached) {
    var store = keyValues(SMALL_MEMORY_BYTES, cached);
    each(
        scan(store, how),
        key -> {
          assertEquals(VALUE, store.get(key));
          assertEquals(VALUE, store.putIfAbsent(key, "other"));
          assertEquals(VALUE, store.delete(key));
          assertNull(store.get(key));
        });
    assertFewWaits();
    assertLeft(0, store);
  }

  @ParameterizedTest
  @CsvSource({"all,1", "all,10", "reverseRange,1"})
  void keysAreCollectedFirstAndDeletedInTheSameOrder(String how, int every) {
    var store = keyValues(SMALL_MEMORY_BYTES, false);
    var rows = list(scan(store, how));
    for (int at = 0; at < ROWS; at += every) {
      assertEquals(VALUE, store.delete(rows.get(at).key));
    }
    assertFewWaits();
    assertLeft(ROWS - ROWS / every, store);
  }

  @Test
  void keysAreDeletedInAnyOrderIfTheScanFitsInMemory() {
    var store = keyValues(64 << 20, false);
    var rows = list(store.all());
    Collections.shuffle(rows, new Random(1));
    rows.forEach(row -> assertEquals(VALUE, store.delete(row.key)));
    assertFewWaits();
    assertLeft(0, store);
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "reverseRange"})
  void eachScanOfAQueueTakesOneRowAndStepsOverTheEarlierDeletes(String how) {
    var store = keyValues(SMALL_MEMORY_BYTES, false);
    for (int at = 0; at < ROWS / 2; at++) {
      try (var rows = scan(store, how)) {
        var first = rows.next().key;
        assertEquals(key(how.equals("all") ? at : ROWS - 1 - at), first);
        store.delete(first);
      }
    }
    assertFewWaits();
    assertLeft(ROWS / 2, store);
  }

  @Test
  void timersAreMovedAheadOfTheScanThatFindsThem() {
    var store = keyValues(SMALL_MEMORY_BYTES, false);
    each(store.all(), key -> store.put("later-" + key, store.delete(key)));
    assertFewWaits();
    assertLeft(ROWS, store);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowsAreFetchedAndDeleted(boolean collectsFirst) {
    var supplier = TidemarkStores.persistentWindowStore("s", ofMillis(1000), ofMillis(10), false);
    var builder = Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var store = filled(builder, SMALL_MEMORY_BYTES, (it, at) -> it.put(key(at), VALUE, 10));
    Consumer<Windowed<String>> delete =
        window -> {
          assertEquals(VALUE, store.fetch(window.key(), 10));
          assertEquals(1, list(store.fetch(window.key(), 0, 100)).size());
          store.put(window.key(), null, 10);
        };
    if (collectsFirst) {
      list(store.all()).forEach(row -> delete.accept(row.key));
    } else {
      each(store.all(), delete);
    }
    assertFewWaits();
    assertEquals(List.of(), list(store.all()));
  }

  /** As sliding windows read. */
  @Test
  void aRangeFromAKeyToItselfIsReadAsThatKey() {
    var supplier = TidemarkStores.persistentWindowStore("s", ofMillis(1000), ofMillis(10), false);
    var builder = Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var store = filled(builder, 64 << 20, (it, at) -> it.put(key(at), VALUE, 10));
    for (int at = 0; at < ROWS; at++) {
      var windows = store.backwardFetch(key(at), key(at), ofEpochMilli(0), ofEpochMilli(100));
      assertEquals(1, list(windows).size());
    }
    assertFewWaits();
  }

  @Test
  void sessionsAreFetchedAndRemoved() {
    var supplier = TidemarkStores.persistentSessionStore("s", ofMillis(1000));
    var builder = Stores.sessionStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var window = new SessionWindow(10, 20);
    var store =
        filled(
            builder,
            SMALL_MEMORY_BYTES,
            (it, at) -> it.put(new Windowed<>(key(at), window), VALUE));
    each(
        store.fetch("a", "z"),
        session -> {
          assertEquals(VALUE, store.fetchSession(session.key(), 10, 20));
          assertEquals(1, list(store.fetch(session.key())).size());
          store.remove(session);
        });
    assertFewWaits();
    assertEquals(List.of(), list(store.fetch("a", "z")));
  }
}
