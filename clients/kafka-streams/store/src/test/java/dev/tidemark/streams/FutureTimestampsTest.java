package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.kstream.internals.SessionWindow;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.CachedStateStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/**
 * Writes that are dated far ahead of the clock. {@link TimestampCeilingTest} has those in the
 * changelog.
 */
class FutureTimestampsTest {
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final long now = System.currentTimeMillis();
  private final FakeStreamThread thread = new FakeStreamThread();
  private final List<FakeStreamThread> threads = new ArrayList<>(List.of(thread));

  @AfterEach
  void stop() {
    threads.forEach(FakeStreamThread::close);
  }

  private static WindowStore<String, String> windows(boolean cached) {
    var supplier = TidemarkStores.persistentWindowStore("s", RETENTION, RETENTION, false);
    var builder = Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String());
    return (cached ? builder.withCachingEnabled() : builder).build();
  }

  private FakeStreamThread another(Map<String, Object> settings) {
    threads.add(new FakeStreamThread(thread.job, thread.log, settings));
    return threads.get(threads.size() - 1);
  }

  private void assertRefused(long timestamp, Executable write) {
    long logged = thread.log.writtenEnd(null);
    var why = assertThrows(StreamsException.class, write).getMessage();
    var cause = timestamp < 2 * now ? "probably wrong" : "probably in microseconds";
    for (var name : List.of("/s.", "" + timestamp, cause, "max.timestamp.ahead.ms")) {
      assertTrue(why.contains(name), why);
    }
    assertEquals(logged, thread.log.writtenEnd(null));
  }

  @Test
  void aWindowInMicrosecondsIsRefusedBeforeItIsLoggedAndTheTransactionGoesOn() {
    var store = thread.start(windows(false));
    store.put("k", "kept", now);
    for (long start : List.of(now * 1000, now + 7_200_000, now + 1_800_000, Long.MAX_VALUE)) {
      assertRefused(start, () -> store.put("k", "bad", start));
      assertRefused(start, () -> store.put("k", null, start));
    }
    store.put("k", "a little ahead", now + 60_000);
    thread.commit();
    DevCluster.flushAndEvict(thread.partition());
    assertEquals("kept", store.fetch("k", now));
  }

  @Test
  void aSessionThatEndsInMicrosecondsIsNeitherPutNorRemoved() {
    var supplier = TidemarkStores.persistentSessionStore("s", RETENTION);
    var store =
        thread.start(
            Stores.sessionStoreBuilder(supplier, Serdes.String(), Serdes.String()).build());
    store.put(new Windowed<>("k", new SessionWindow(now, now)), "kept");
    var bad = new Windowed<>("k", new SessionWindow(now, now * 1000));
    assertRefused(now * 1000, () -> store.put(bad, "bad"));
    assertRefused(now * 1000, () -> store.remove(bad));
    thread.commit();
    assertEquals("kept", store.fetchSession("k", now, now));
  }

  /** The cache has marked the entries behind the refused one as clean, and never writes them. */
  @Test
  void aWriteThatIsRefusedBehindTheRecordCacheKeepsItsTransactionFromCommitting() {
    var store = thread.start(windows(true));
    store.put("bad", "v", now * 1000);
    store.put("behind it", "v", now);
    assertRefused(now * 1000, ((CachedStateStore<?, ?>) store)::flushCache);
    assertThrows(KafkaException.class, thread::commit);
  }

  @Test
  void soDoesAnOversizedKey() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    var builder = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var store = thread.start(builder.withCachingEnabled().build());
    store.put("k".repeat(20_000), "v");
    store.put("behind it", "v");
    assertThrows(StreamsException.class, ((CachedStateStore<?, ?>) store)::flushCache);
    assertThrows(KafkaException.class, thread::commit);
  }

  @Test
  void theBoundIsASetting() {
    var lenient = another(Map.of(TidemarkConfig.MAX_TIMESTAMP_AHEAD_MS, Long.MAX_VALUE));
    var store = lenient.start(windows(false));
    store.put("k", "v", now * 1000);
    lenient.commit();
    assertEquals("v", store.fetch("k", now * 1000));
  }

  /** The record cache merges its entries with the store's in the order of their changelog keys. */
  @Test
  void aRowThatIsAheadOfStreamTimeKeepsItsPlaceInABackwardScan() {
    var lenient = another(Map.of(TidemarkConfig.MAX_TIMESTAMP_AHEAD_MS, Long.MAX_VALUE));
    var before = lenient.start(windows(false));
    before.put("a\0\1", "1", now);
    before.put("a\0\2", "2", now);
    before.put("a", "bad", now * 1000);
    lenient.commit();
    var ceiling =
        Wire.Ceiling.newBuilder().setMaxTimestampMs(now).setEnd(thread.log.decidedEnd(null));
    DevCluster.dropWithCeiling(lenient.partition(), ceiling.build());
    var values = new ArrayList<String>();
    try (var rows = thread.start(windows(true)).backwardAll()) {
      rows.forEachRemaining(row -> values.add(row.value));
    }
    assertEquals(List.of("bad", "2", "1"), values);
  }

  @Test
  void aKeyValueStoreTakesAnyTimestamp() {
    var supplier = TidemarkStores.persistentKeyValueStore("s");
    var builder = Stores.keyValueStoreBuilder(supplier, Serdes.String(), Serdes.String());
    var store = thread.start(builder.build());
    thread.mock.setTime(now * 1000);
    store.put("k", "v");
    thread.commit();
    thread.threadContext.worker.client.drop(
        Wire.Partition.newBuilder().setJob(thread.job).setStore("s").build(),
        thread.partition().incarnation(),
        false);
    assertEquals("v", another(Map.of()).start(builder.build()).get("k"));
  }

  @Test
  void aJobThatWasIdleForLongerThanItsRetentionResumes() {
    long lastYear = now - Duration.ofDays(365).toMillis();
    thread.start(windows(false)).put("k", "old", lastYear);
    thread.commit();
    var later = another(Map.of());
    var store = later.start(windows(false));
    assertEquals("old", store.fetch("k", lastYear));
    store.put("k", "new", now);
    later.commit();
    DevCluster.flushAndEvict(later.partition());
    assertNull(store.fetch("k", lastYear));
    assertEquals("new", store.fetch("k", now));
  }
}
