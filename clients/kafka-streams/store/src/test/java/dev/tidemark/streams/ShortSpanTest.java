package dev.tidemark.streams;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job's own {@code fetchAll} of a few windows, in a store that has many. */
class ShortSpanTest {
  private static final Duration RETENTION = Duration.ofMillis(1000);
  private static final int KEYS = 40;
  private static final int FILLED_UNTIL = 300;

  private final String job = DevCluster.newJob();
  private MemoryChangelog log = new MemoryChangelog();
  private boolean isCached;
  private boolean hasDuplicates;
  private FakeStreamThread thread;
  private WindowStore<String, String> store;

  private FakeStreamThread own() {
    thread = new FakeStreamThread(job, log, Map.of());
    var supplier =
        TidemarkStores.persistentWindowStore("s", RETENTION, Duration.ofMillis(1), hasDuplicates);
    var builder = Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String());
    store = thread.start((isCached ? builder.withCachingEnabled() : builder).build());
    return thread;
  }

  private void fill(int from, int until) {
    for (int time = from; time < until; time++) {
      for (int key = 0; key < KEYS; key++) {
        store.put("k" + key, "v".repeat(100) + time, time);
      }
    }
    commitAndEvict();
  }

  private void commitAndEvict() {
    store.commit(Map.of());
    if (log.transactional) {
      thread.commit();
    } else {
      thread.producer.flush();
    }
    DevCluster.flushAndEvict(thread.partition());
  }

  private List<String> span(long from, long to, boolean reverse) {
    var rows = new ArrayList<String>();
    try (var found = reverse ? store.backwardFetchAll(from, to) : store.fetchAll(from, to)) {
      found.forEachRemaining(row -> rows.add(row.toString()));
    }
    return rows;
  }

  /** A range with a first key never uses the index. */
  private List<String> scanned(long from, long to, boolean reverse) {
    var rows = new ArrayList<String>();
    try (var found =
        reverse ? store.backwardFetch("a", null, from, to) : store.fetch("a", null, from, to)) {
      found.forEachRemaining(row -> rows.add(row.toString()));
    }
    return rows;
  }

  private boolean hasIndex() {
    return thread.ownership().openFeeder().index.isKept();
  }

  private long bytesToRead(long time) {
    long before = thread.threadContext.worker.client.nodeBytes();
    assertEquals(KEYS, span(time, time, false).size());
    return thread.threadContext.worker.client.nodeBytes() - before;
  }

  @Test
  @SuppressWarnings("try")
  void afterOneScanItFetchesOnlyItsOwnRowsAndSoDoesTheNextOwner() {
    long scanBytes;
    try (var first = own()) {
      fill(0, FILLED_UNTIL);
      scanBytes = bytesToRead(FILLED_UNTIL - 1);
      fill(FILLED_UNTIL, FILLED_UNTIL + 2);
      assertTrue(bytesToRead(FILLED_UNTIL) < scanBytes / 20);
    }
    try (var next = own()) {
      assertTrue(bytesToRead(FILLED_UNTIL + 1) < scanBytes / 20);
    }
  }

  @Test
  @SuppressWarnings("try")
  void neitherASmallStoreNorALongSpanGetsAnIndex() {
    try (var first = own()) {
      fill(0, 10);
      span(5, 5, false);
      fill(10, FILLED_UNTIL);
      span(0, Long.MAX_VALUE, false);
      assertFalse(hasIndex());
    }
  }

  @ParameterizedTest
  @CsvSource({"true,false,false", "false,false,false", "true,true,false", "true,false,true"})
  @SuppressWarnings("try")
  void itGivesWhatAScanGivesAndNoLaterWrite(
      boolean transactional, boolean cached, boolean duplicates) {
    log = new MemoryChangelog(transactional);
    isCached = cached;
    hasDuplicates = duplicates;
    var random = new Random(1);
    try (var first = own()) {
      fill(0, FILLED_UNTIL);
      span(0, 0, false);
      assertTrue(hasIndex());
      for (int now = FILLED_UNTIL; now < FILLED_UNTIL + 40; now++) {
        for (int write = 0; write < 30; write++) {
          var value = random.nextInt(4) == 0 ? null : now + "." + write;
          store.put("k" + random.nextInt(20), value, now - random.nextInt(5));
        }
        if (now % 7 == 0) {
          commitAndEvict();
        }
        long from = now - random.nextInt(6);
        long to = now % 5 == 0 ? Long.MAX_VALUE : from + random.nextInt(4);
        assertEquals(scanned(from, to, now % 2 == 0), span(from, to, now % 2 == 0));
      }
      if (!cached) {
        assertShowsNoLaterWrite(FILLED_UNTIL + 38);
      }
    }
  }

  private void assertShowsNoLaterWrite(long time) {
    var expected = scanned(time, time, false);
    var rows = new ArrayList<String>();
    try (var found = store.fetchAll(time, time)) {
      while (found.hasNext()) {
        rows.add(found.next().toString());
        store.put("k9", "later", time);
        store.put("z", "later", time);
      }
    }
    assertEquals(expected, rows);
  }
}
