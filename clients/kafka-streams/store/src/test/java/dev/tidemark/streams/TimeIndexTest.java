package dev.tidemark.streams;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Range;
import dev.tidemark.streams.rows.RowLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;
import org.apache.kafka.streams.state.WindowStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each owner trusts the index by time as far as the owners before it have kept it. */
class TimeIndexTest {
  private static final int PAGES_OF_WINDOWS = 4;
  private static final Duration HOUR = Duration.ofHours(1);
  private static final WindowBytesStoreSupplier STOCK =
      Stores.persistentWindowStore("s", HOUR, HOUR, false);
  private static final WindowBytesStoreSupplier ON_CLOSE =
      TidemarkStores.windows(STOCK, false, true);
  private static final WindowBytesStoreSupplier NAMED =
      TidemarkStores.persistentWindowStore("s", HOUR, HOUR, false);

  /** Like an earlier version, it writes no entries and leaves those that are there. */
  private static final WindowBytesStoreSupplier ON_UPDATE =
      TidemarkStores.windows(STOCK, false, false);

  private final String job = DevCluster.newJob();
  private final TreeSet<Long> written = new TreeSet<>();
  private MemoryChangelog log = new MemoryChangelog();
  private WindowStore<String, String> store;

  private void own(WindowBytesStoreSupplier supplier, Consumer<FakeStreamThread> work) {
    try (var thread = new FakeStreamThread(job, log, Map.of())) {
      store =
          thread.start(
              Stores.windowStoreBuilder(supplier, Serdes.String(), Serdes.String()).build());
      work.accept(thread);
    }
  }

  /** Later windows get lower keys. */
  private void write(FakeStreamThread thread, long... times) {
    for (long time : times) {
      store.put("k" + (999 - time), "v", time);
      written.add(time);
    }
    if (log.transactional) {
      thread.commit();
    } else {
      thread.producer.flush();
    }
  }

  private void writeAndFlush(WindowBytesStoreSupplier supplier, long... times) {
    own(
        supplier,
        thread -> {
          write(thread, times);
          DevCluster.flushAndEvict(thread.partition());
        });
  }

  /** One owner that keeps the index, and polls after each of its commits. */
  private void commitAndFlush(int commits, ObjIntConsumer<FakeStreamThread> writeAndCommit) {
    own(
        ON_CLOSE,
        thread -> {
          for (int commit = 0; commit < commits; commit++) {
            writeAndCommit.accept(thread, commit);
            thread.admitsInput();
          }
          DevCluster.flushAndEvict(thread.partition());
        });
  }

  private void assertNextOwnerHasAllWindows(long indexedFrom) {
    own(
        ON_CLOSE,
        thread -> {
          var times = new ArrayList<Long>();
          try (var windows = store.fetchAll(0, 999)) {
            windows.forEachRemaining(window -> times.add(window.key.window().start()));
          }
          assertEquals(List.copyOf(written), times);
          assertEquals(indexedFrom, thread.ownership().openFeeder().index.completeFrom());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theIndexStartsAgainAfterAnOwnerThatHasNotKeptIt(boolean transactional) {
    log = new MemoryChangelog(transactional);
    writeAndFlush(ON_CLOSE, 10, 30);
    assertNextOwnerHasAllWindows(0);
    writeAndFlush(ON_UPDATE, 20);
    assertNextOwnerHasAllWindows(31);
    writeAndFlush(ON_CLOSE, 25, 31, 40);
    assertNextOwnerHasAllWindows(31);
  }

  /** Meanwhile the owner writes earlier windows too, behind the rows that it has come to. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOwnersCommitsAddTheEntriesOfEarlierRows(boolean transactional) {
    log = new MemoryChangelog(transactional);
    writeAndFlush(ON_UPDATE, 10, 11, 12, 13, 14, 15, 500);
    commitAndFlush(10, (thread, commit) -> write(thread, 100 + commit, 600, 601));
    assertNextOwnerHasAllWindows(0);
  }

  /** Each adds two entries, and writes an earlier window behind the rows that it has come to. */
  @Test
  void theNextOwnerGoesOnWithThem() {
    writeAndFlush(ON_UPDATE, 10, 11, 12, 13, 14, 15, 500);
    for (long time = 100; time < 108; time++) {
      long earlier = time;
      commitAndFlush(3, (thread, commit) -> write(thread, earlier, 600));
    }
    assertNextOwnerHasAllWindows(0);
  }

  @Test
  void aRowThatIsDeletedWhileItWaitsForItsEntryStaysDeleted() {
    writeAndFlush(ON_UPDATE, 10, 11, 12, 13, 14, 15, 500);
    commitAndFlush(
        10,
        (thread, commit) -> {
          if (commit == 2) {
            // Its key is the last.
            store.put("k989", null, 10);
            written.remove(10L);
          }
          write(thread, 600, 601);
        });
    assertNextOwnerHasAllWindows(0);
  }

  @Test
  void theNextOwnerDoesNotTrustThoseUntilAllAreAdded() {
    writeAndFlush(ON_UPDATE, 10, 11, 12, 13, 14, 15, 500);
    commitAndFlush(4, (thread, commit) -> write(thread, 600, 601));
    assertNextOwnerHasAllWindows(501);
  }

  /** Expected to fail: see docs/known-issues.md. These owners write too little to add them. */
  @Test
  void windowsWithoutAnIndexAreScannedAgainAfterEachMove() {
    long requests = requestsAfterSecondMove(ON_UPDATE);
    assertThrows(AssertionError.class, () -> assertFew(requests));
  }

  @Test
  void windowsWithAnIndexAreNotScannedAfterAMove() {
    assertFew(requestsAfterSecondMove(ON_CLOSE));
  }

  private static void assertFew(long requests) {
    assertTrue(requests < PAGES_OF_WINDOWS, requests + " requests are as many as a scan takes");
  }

  /** To read the earliest of many windows, which a store of {@code first} has written. */
  private long requestsAfterSecondMove(WindowBytesStoreSupplier first) {
    own(
        first,
        thread -> {
          IntStream.range(0, PAGES_OF_WINDOWS * MAX_PAGE_ROWS)
              .forEach(key -> store.put("open" + key, "v", 500));
          write(thread, 10);
          DevCluster.flushAndEvict(thread.partition());
        });
    var requests = new AtomicLong();
    for (long time : List.of(600L, 700L)) {
      own(
          ON_CLOSE,
          thread -> {
            var misses = thread.partition().counters().misses;
            misses.reset();
            try (var windows = store.fetchAll(0, 10)) {
              assertEquals(10, windows.next().key.window().start());
            }
            requests.set(misses.sum());
            write(thread, time);
            DevCluster.flushAndEvict(thread.partition());
          });
    }
    return requests.get();
  }

  @Test
  void replayedRecordsGetEntries() {
    writeAndFlush(ON_CLOSE, 10, 30);
    own(
        ON_UPDATE,
        thread -> {
          thread.partition().limitSending(0);
          write(thread, 20, 40);
        });
    assertNextOwnerHasAllWindows(0);
  }

  @Test
  void abortedRecordsLeaveTheIndexWhole() {
    writeAndFlush(ON_CLOSE, 10, 30);
    own(
        ON_CLOSE,
        thread -> {
          store.put("aborted", "v", 20);
          thread.producer.abortTransaction();
        });
    own(
        ON_CLOSE,
        thread -> {
          var partition = thread.ownership().feeder().partition;
          partition.flush(DevCluster.LIMIT);
          DevCluster.await(
              "three records and two markers", () -> partition.offsets().durable() == 5);
        });
    assertNextOwnerHasAllWindows(0);
  }

  @Test
  void aSupplierOfTheJobsOwnKeepsAnIndexThatItFinds() {
    writeAndFlush(ON_CLOSE, 10, 30);
    writeAndFlush(NAMED, 20);
    assertNextOwnerHasAllWindows(0);
  }

  @Test
  void otherStoresHaveOnlyTheirWindows() {
    writeAndFlush(ON_UPDATE, 10);
    writeAndFlush(NAMED, 20);
    own(NAMED, thread -> assertEquals(List.of(20L, 10L), timesOfAllRows(thread)));
  }

  /** An earlier version scans all rows, and takes those whose times it has asked for. */
  @Test
  void theIndexHasNoTimeThatAReadCouldAskFor() {
    writeAndFlush(ON_CLOSE, 10);
    own(ON_CLOSE, thread -> assertEquals(List.of(-1L, -1L, 10L), timesOfAllRows(thread)));
  }

  private static List<Long> timesOfAllRows(FakeStreamThread thread) {
    try (var rows = thread.partition().range(Range.ALL, false)) {
      return rows.toList().stream().map(row -> RowLayout.WINDOW.time(row.key)).toList();
    }
  }
}
