package dev.tidemark.streams;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.SessionBytesStoreSupplier;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.TimestampedWindowStore;
import org.apache.kafka.streams.state.ValueAndTimestamp;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.CachedStateStore;
import org.apache.kafka.streams.state.internals.RocksDbIndexedTimeOrderedWindowBytesStoreSupplier;
import org.apache.kafka.streams.state.internals.RocksDbTimeOrderedSessionBytesStoreSupplier;
import org.junit.jupiter.api.Test;

/** Calls that {@link RocksDbComparisonTest} does not make get RocksDB's answers too. */
class WindowAnswersTest {
  private static final Serde<String> TEXT = Serdes.String();
  private static final Duration RETENTION = ofMillis(1000);
  private static final Duration SIZE = ofMillis(100);
  private static final WindowBytesStoreSupplier DUPLICATES =
      Stores.persistentWindowStore("s", RETENTION, SIZE, true);
  private static final WindowBytesStoreSupplier EMITTED_ON_CLOSE =
      RocksDbIndexedTimeOrderedWindowBytesStoreSupplier.create("s", RETENTION, SIZE, false, false);

  private static <S extends StateStore> void assertBoth(
      Object expected, S local, S remote, Function<S, Object> calls) {
    local.init(FakeStreamThread.mockContext(), local);
    try (var thread = new FakeStreamThread()) {
      assertEquals(expected, calls.apply(local), "on RocksDB");
      assertEquals(expected, calls.apply(thread.start(remote)));
    } finally {
      local.close();
    }
  }

  private static void assertBoth(
      Object expected,
      WindowBytesStoreSupplier stock,
      Function<WindowStore<String, String>, Object> calls) {
    var ours = TidemarkStores.windows(stock, false, stock == EMITTED_ON_CLOSE);
    assertBoth(
        expected,
        Stores.windowStoreBuilder(stock, TEXT, TEXT).build(),
        Stores.windowStoreBuilder(ours, TEXT, TEXT).build(),
        calls);
  }

  private static <V> List<V> values(KeyValueIterator<?, V> rows) {
    var values = new ArrayList<V>();
    try (rows) {
      rows.forEachRemaining(row -> values.add(row.value));
    }
    return values;
  }

  /** Here RocksDB is wrong too: it shows none of those windows. */
  @Test
  void aRangeOfKeysShowsTheCachedWindowsOfAPrefixOfItsLastKey() {
    long start = 1_700_000_000_000L;
    var supplier = TidemarkStores.persistentWindowStore("s", RETENTION, SIZE, false);
    var builder = Stores.windowStoreBuilder(supplier, TEXT, TEXT).withCachingEnabled();
    try (var thread = new FakeStreamThread()) {
      var windows = thread.start(builder.build());
      windows.put("b", "deleted", start);
      windows.put("b", "stale", start + 1);
      ((CachedStateStore<?, ?>) windows).flushCache();
      windows.put("b", null, start);
      windows.put("b", "b1", start + 1);
      windows.put("b", "b2", start + 2);
      windows.put("a", "a", start);
      windows.put("b\0\0", "last", start);
      var expected = List.of("a", "last", "b1", "b2");
      assertEquals(expected, values(windows.fetch("a", "b\0\0", start, start + 2)));
      var view = windows.readOnly(IsolationLevel.READ_UNCOMMITTED);
      var from = Instant.ofEpochMilli(start + 1);
      assertEquals(
          List.of("b2", "b1"), values(view.backwardFetch(null, "b\0\0", from, from.plusMillis(1))));
      assertEquals(List.of("last"), values(windows.fetch("b\0", "b\0\0", start, start + 2)));
    }
  }

  /** A join of two streams puts each record that has a key, even if it has no value. */
  @Test
  void aNullAmongDuplicatesExpiresNothing() {
    assertBoth(
        List.of("kept"),
        DUPLICATES,
        store -> {
          store.put("a", "kept", 1000);
          store.put("b", null, 5_000_000);
          return values(store.fetch("a", 0, 2000));
        });
  }

  @Test
  void aNullAmongDuplicatesLeavesTheLastOneReadable() {
    assertBoth(
        "kept",
        DUPLICATES,
        store -> {
          store.put("a", "kept", 1000);
          store.put("a", null, 1000);
          return store.fetch("a", 1000);
        });
  }

  @Test
  void duplicatesAroundANullAreLoggedAsTheyWerePut() {
    var supplier = TidemarkStores.windows(DUPLICATES, false, false);
    var builder = Stores.windowStoreBuilder(supplier, TEXT, TEXT);
    try (var thread = new FakeStreamThread()) {
      var store = thread.start(builder.build());
      store.put("a", "1", 1000);
      store.put("a", null, 1000);
      store.put("a", "2", 1000);
      thread.commit();
      DevCluster.flushAndEvict(thread.partition());
      assertEquals(List.of("1", "2"), values(store.fetch("a", 0, 2000)));
    }
  }

  /** With tumbling windows and no grace, that is each key's window before the present one. */
  @Test
  void aKeysOldestWindowThatIsEmittedOnCloseIsFetched() {
    assertBoth(
        List.of(List.of("oldest"), List.of("oldest")),
        EMITTED_ON_CLOSE,
        store -> {
          store.put("a", "oldest", 1000);
          store.put("b", "newest", 1000 + RETENTION.toMillis());
          return List.of(
              values(store.fetch("a", 0, 2000)), values(store.backwardFetch("a", 0, 2000)));
        });
  }

  private static TimestampedWindowStore<String, String> cached(WindowBytesStoreSupplier supplier) {
    return Stores.timestampedWindowStoreBuilder(supplier, TEXT, TEXT).withCachingEnabled().build();
  }

  /** The record cache replaces one, deletes one, and has one that has expired below it. */
  @Test
  void windowsThatCloseTogetherComeByTimeBelowARecordCache() {
    assertBoth(
        List.of("c0", "a1", "b1 again", "c1", "a2", "c2"),
        cached(EMITTED_ON_CLOSE),
        cached(TidemarkStores.windows(EMITTED_ON_CLOSE, true, true)),
        store -> {
          for (var name : List.of("a1", "a2", "b1", "b2")) {
            put(store, name, name);
          }
          ((CachedStateStore<?, ?>) store).flushCache();
          ((CachedStateStore<?, ?>) store).clearCache();
          put(store, "c0", "c0");
          ((CachedStateStore<?, ?>) store).flushCache();
          put(store, "c2", "c2");
          put(store, "c1", "c1");
          put(store, "b1", "b1 again");
          put(store, "b2", null);
          put(store, "a3", "still open");
          return values(store.fetchAll(0, 2000)).stream().map(ValueAndTimestamp::value).toList();
        });
  }

  /** {@code window} is a key and a second. */
  private static void put(TimestampedWindowStore<String, String> to, String window, String value) {
    long start = 1000L * (window.charAt(1) - '0');
    to.put(window.substring(0, 1), ValueAndTimestamp.make(value, start), start);
  }

  private static SessionStore<String, String> sessions(SessionBytesStoreSupplier stock) {
    return Stores.sessionStoreBuilder(TidemarkStores.sessions(stock), TEXT, TEXT).build();
  }

  private static FakeStreamThread afterSessionsOfTenMinutes() {
    try (var old = new FakeStreamThread()) {
      old.start(sessions(Stores.persistentSessionStore("s", ofMinutes(10))))
          .put(new Windowed<>("k", new SessionWindow(0, 0)), "v");
      old.commit();
      DevCluster.flushAndEvict(old.partition());
      return old.next();
    }
  }

  @Test
  void sessionsThatAreEmittedOnCloseNeedMoreThanTheirRetention() {
    var raised =
        new RocksDbTimeOrderedSessionBytesStoreSupplier("s", ofMinutes(14).toMillis(), true);
    try (var thread = afterSessionsOfTenMinutes()) {
      assertThrows(StreamsException.class, () -> thread.start(sessions(raised)));
    }
  }

  @Test
  void otherSessionsDoNotUntilTheyAreReadByTime() {
    try (var thread = afterSessionsOfTenMinutes()) {
      var store = thread.start(sessions(Stores.persistentSessionStore("s", ofMinutes(14))));
      assertEquals(List.of("v"), values(store.fetch("k")));
      UnsupportedSettingsTest.assertSays(
          "shorter retention",
          assertThrows(StreamsException.class, () -> store.findSessions(0, 1000)));
    }
  }

  @Test
  void aNewWindowStoreKeepsASegmentMoreAndOneThatKeepsAMillisecondMoreStillServes() {
    var spec = new StoreSpec("s", RowLayout.WINDOW, true, ofMinutes(10).toMillis());
    assertEquals(ofMinutes(15).toMillis(), spec.settings().getRetentionMs());
    var older = Wire.Settings.newBuilder().setRetentionMs(spec.retentionMs() + 1);
    assertTrue(spec.accepts(older.setEscapedPrefix(true).build()));
  }
}
