package dev.tidemark.streams.stores;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.streams.FakeStreamThread;
import dev.tidemark.streams.MemoryChangelog;
import dev.tidemark.streams.TidemarkConfig;
import dev.tidemark.streams.TidemarkStores;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that are read by their times agree with a map, however little memory there is. */
class RowsByTimeTest {
  private static final Duration RETENTION = Duration.ofSeconds(200);
  private static final int WRITES = 20_000;

  /** How far behind the newest row those are that get emitted. */
  private static final long LAG_MS = 8000;

  record Key(long time, long start, String name) {}

  interface Store {
    void put(Key key, String value);

    KeyValueIterator<Windowed<String>, String> between(long from, long to);
  }

  private boolean isCached;
  private final Random random = new Random(1);
  private final TreeMap<Key, String> model =
      new TreeMap<>(
          Comparator.comparingLong(Key::time)
              .thenComparingLong(Key::start)
              .thenComparing(Key::name));

  private static FakeStreamThread thread(int memoryBytes) {
    return new FakeStreamThread(
        DevCluster.newJob(),
        new MemoryChangelog(),
        Map.of(TidemarkConfig.MEMORY_BYTES, memoryBytes));
  }

  @ParameterizedTest
  @CsvSource({"65536,1", "65536,150", "65536,5000", "100000000,1000"})
  void windows(int memoryBytes, long advanceMs) {
    try (var thread = thread(memoryBytes)) {
      compare(thread, windows(thread), advanceMs, true);
    }
  }

  @ParameterizedTest
  @CsvSource({"65536,1", "65536,150", "65536,5000", "100000000,1"})
  void windowsBelowARecordCache(int memoryBytes, long advanceMs) {
    isCached = true;
    try (var thread = thread(memoryBytes)) {
      compare(thread, windows(thread), advanceMs, true);
    }
  }

  private Store windows(FakeStreamThread thread) {
    var stock = Stores.persistentWindowStore("s", RETENTION, Duration.ofSeconds(5), false);
    var supplier = TidemarkStores.windows(stock, false, true);
    var builder = Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var windows = thread.start((isCached ? builder.withCachingEnabled() : builder).build());
    return prepared(
        thread,
        new Store() {
          @Override
          public void put(Key key, String value) {
            windows.put(key.name, value, key.time);
          }

          @Override
          public KeyValueIterator<Windowed<String>, String> between(long from, long to) {
            return windows.fetchAll(from, to);
          }
        });
  }

  private Store sessions(FakeStreamThread thread) {
    var supplier = TidemarkStores.persistentSessionStore("s", RETENTION);
    var sessions =
        thread.start(
            Stores.sessionStoreBuilder(supplier, Serdes.String(), Serdes.String()).build());
    return prepared(
        thread,
        new Store() {
          @Override
          public void put(Key key, String value) {
            sessions.put(new Windowed<>(key.name, new SessionWindow(key.start, key.time)), value);
          }

          @Override
          public KeyValueIterator<Windowed<String>, String> between(long from, long to) {
            return sessions.findSessions(from, to);
          }
        });
  }

  /**
   * Starts the index, which a supplier of the job's own would do only at its first read by time.
   */
  Store prepared(FakeStreamThread thread, Store store) {
    thread.ownership().openFeeder().index.start();
    return store;
  }

  @ParameterizedTest
  @CsvSource({"65536,1", "65536,5000", "100000000,1"})
  void sessions(int memoryBytes, long advanceMs) {
    try (var thread = thread(memoryBytes)) {
      compare(thread, sessions(thread), advanceMs, false);
    }
  }

  /** As after an emission that has not committed. The later ones pass from its rows to the keys. */
  @ParameterizedTest
  @CsvSource({
    "65536,1,true",
    "65536,150,true",
    "65536,5000,true",
    "65536,1,false",
    "100000000,1,false"
  })
  void rowsThatAreKeptForAnotherAttempt(int memoryBytes, long advanceMs, boolean isWindow) {
    try (var thread = thread(memoryBytes)) {
      var store = isWindow ? windows(thread) : sessions(thread);
      thread.threadContext.worker.emittedUntil.put(thread.ownership().changelog, 10_000L);
      compare(thread, store, advanceMs, isWindow);
    }
  }

  @Test
  void ifThoseCannotBeWrittenTheTaskIsGivenUpAndThenDoesWithout() throws IOException {
    try (var thread = thread(65536)) {
      var store = sessions(thread);
      for (int at = 0; at < 1000; at++) {
        store.put(new Key(at, at, "k"), "v");
      }
      thread.commit();
      var emittedUntil = thread.threadContext.worker.emittedUntil;
      emittedUntil.put(thread.ownership().changelog, 1000L);
      Utils.delete(thread.mock.stateDir());
      Files.createFile(thread.mock.stateDir().toPath());
      assertThrows(TaskMigratedException.class, () -> store.between(0, 1000));
      assertEquals(List.of(-1L), List.copyOf(emittedUntil.values()));
    }
  }

  /** As when a processor behind the aggregation reads its store, for each window that it gets. */
  @ParameterizedTest
  @ValueSource(ints = {65536, 100_000_000})
  void aScanWithinTheSecondAttemptTakesNoRowFromIt(int memoryBytes) {
    try (var thread = thread(memoryBytes)) {
      var store = windows(thread);
      for (int at = 0; at < 1000; at++) {
        store.put(new Key(at, at, "k"), "v");
      }
      thread.commit();
      thread.threadContext.worker.emittedUntil.put(thread.ownership().changelog, 1000L);
      var emission = store.between(0, 1000);
      emission.next();
      assertEquals(10, list(store.between(0, 9)).size());
      assertEquals(999, list(emission).size());
    }
  }

  /** They end within two buckets, and their keys are eight times the memory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionsThatCloseTogetherKeepToTheMemory(boolean isIndexedFirst) {
    int memoryBytes = 1 << 18;
    try (var thread = thread(memoryBytes)) {
      var store = sessions(thread);
      if (isIndexedFirst) {
        list(store.between(0, 0));
      }
      for (int at = 0; at < 2000; at++) {
        var key = new Key(1 + at % 300, 0, at + "k".repeat(1000));
        store.put(key, "v");
        model.put(key, "v");
        if (at % 500 == 499) {
          thread.commit();
          DevCluster.flushAndEvict(thread.partition());
        }
      }
      var emitted = new ArrayList<String>();
      for (int from = 1; from <= 300; from += 50) {
        emitted.addAll(list(store.between(from, from + 49)));
        long usedBytes = thread.threadContext.worker.client.memory().usedBytes();
        assertTrue(usedBytes <= memoryBytes, usedBytes + " bytes");
      }
      assertEquals(model.keySet().stream().map(key -> key.name + "=v").toList(), emitted);
    }
  }

  private void compare(FakeStreamThread thread, Store store, long advanceMs, boolean isWindow) {
    long emitted = 0;
    for (int now = 0; now < WRITES; now++) {
      // Some are too late to be emitted.
      long time = Math.max(0, now - (random.nextInt(20) == 0 ? random.nextLong(2 * LAG_MS) : 0));
      time -= time % advanceMs;
      var key =
          new Key(time, isWindow ? time : time / random.nextInt(1, 3), "k" + random.nextInt(2000));
      var victim = random.nextInt(5) == 0 ? model.ceilingKey(key) : null;
      if (victim == null) {
        store.put(key, "v" + now);
        model.put(key, "v" + now);
      } else {
        store.put(victim, null);
        model.remove(victim);
      }
      if (now % 100 == 0) {
        thread.commit();
      }
      if (random.nextInt(300) == 0 && now - LAG_MS >= emitted) {
        long from = random.nextInt(10) == 0 ? emitted / 2 : emitted;
        var rows = model.subMap(new Key(from, 0, ""), new Key(now - LAG_MS + 1, 0, ""));
        var expected =
            rows.entrySet().stream().map(it -> it.getKey().name + "=" + it.getValue()).toList();
        assertEquals(expected, list(store.between(from, now - LAG_MS)), "at " + now);
        emitted = now - LAG_MS + 1;
      }
    }
  }

  private static List<String> list(KeyValueIterator<Windowed<String>, String> rows) {
    var all = new ArrayList<KeyValue<Windowed<String>, String>>();
    try (rows) {
      rows.forEachRemaining(all::add);
    }
    return all.stream().map(row -> row.key.key() + "=" + row.value).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachEmissionDoesNotScanTheStore(boolean ofCachedWindows) {
    isCached = ofCachedWindows;
    try (var thread = thread(1 << 20)) {
      var store = ofCachedWindows ? windows(thread) : sessions(thread);
      for (int at = 0; at < WRITES; at++) {
        store.put(new Key(at, at, "k" + at * 7919 % WRITES), "v".repeat(100));
      }
      thread.commit();
      DevCluster.flushAndEvict(thread.partition());
      var waits = thread.ownership().counters.misses;
      long before = waits.sum();
      int emissions = 100;
      for (int from = 0; from < WRITES; from += WRITES / emissions) {
        assertEquals(
            WRITES / emissions, list(store.between(from, from + WRITES / emissions - 1)).size());
      }
      // A scan has five pages.
      assertTrue(waits.sum() - before < 3 * emissions, waits.sum() - before + " waits");
    }
  }
}
