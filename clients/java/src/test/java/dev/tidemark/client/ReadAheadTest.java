package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_CREDIT_PASSES;
import static dev.tidemark.client.TestOwner.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that are sent ahead give the same rows, in a store that is larger than the cache. */
class ReadAheadTest {
  private static final int ROWS = 20_000;

  private final TreeMap<String, String> model = new TreeMap<>();
  private final Random random = new Random(1);
  private TestOwner owner;

  @BeforeEach
  void fill() {
    fill(4 << 20);
  }

  private void fill(long memoryBytes) {
    // A request that a slow machine is late with must not count as a miss.
    var config =
        new ClientConfig(
            DevCluster.shared().nodes(),
            memoryBytes,
            Duration.ofMinutes(1),
            DevCluster.LIMIT,
            Credentials.NONE);
    owner = new TestOwner(config, DevCluster.newJob());
    IntStream.range(0, ROWS).forEach(at -> put(key(at)));
    DevCluster.flushAndEvict(owner.commit().partition);
  }

  @AfterEach
  void close() {
    owner.close();
  }

  private static String key(int number) {
    return "%06d".formatted(number);
  }

  private void put(String key) {
    model.put(key, key(random.nextInt(ROWS)).repeat(80));
    owner.put(key, model.get(key));
  }

  private void delete(String key) {
    model.remove(key);
    owner.put(key, null);
  }

  private static String show(Row row) {
    return new String(row.key, UTF_8) + "=" + new String(row.value, UTF_8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueueIsReadWithoutMissesOnceItMoves(boolean reverse) {
    var queue = reverse ? model.descendingMap() : model;
    while (!queue.isEmpty()) {
      List<String> due = queue.keySet().stream().limit(40).toList();
      try (var rows = owner.partition.range(Range.ALL, reverse)) {
        due.forEach(key -> assertEquals(key + "=" + model.get(key), show(rows.next())));
      }
      due.forEach(this::delete);
      // Into the part that is being fetched.
      queue.keySet().stream().skip(300).findFirst().ifPresent(this::put);
    }
    // The rows are about 75 pages.
    long misses = owner.partition.counters().misses.sum();
    assertTrue(misses < 10, misses + " misses");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanThatIsSplitAtOldBoundsHasEachRowOnce(boolean reverse) {
    for (int round = 0; round < 4; round++) {
      var expected = (reverse ? model.descendingMap() : model).entrySet().iterator();
      try (var rows = owner.partition.range(Range.ALL, reverse)) {
        for (int at = 0; rows.hasNext(); at++) {
          assertEquals(expected.next().toString(), show(rows.next()));
          if (at == ROWS / 2) {
            // The floor passes the answers that are waiting to be taken.
            assertTrue(owner.put("x", null).commit().partition.flush(DevCluster.LIMIT));
          }
        }
      }
      assertTrue(!expected.hasNext());
      assertTrue(owner.partition.reader.pageBounds.firstPart(Range.ALL, false).end() != null);
      // One part empties, and another outgrows its page.
      int from = random.nextInt(ROWS - 4000);
      IntStream.range(from, from + 4000).forEach(at -> delete(key(at)));
      var dense = key(random.nextInt(ROWS));
      IntStream.range(0, 4000).forEach(at -> put(dense + key(at)));
      owner.commit();
    }
  }

  @Test
  void moreMemoryReadsAQueueAheadInLargerPages() {
    owner.close();
    fill(64 << 20);
    var counters = owner.partition.counters();
    for (int at = 0; at < ROWS; at += 40) {
      try (var due = owner.partition.range(new Range(bytes(key(at)), null), false)) {
        for (int row = at; row < at + 40; row++) {
          assertEquals(key(row) + "=" + model.get(key(row)), show(due.next()));
        }
      }
    }
    long requests = counters.misses.sum() + counters.prefetches.sum();
    assertTrue(requests < 30, requests + " requests, where pages of 128 KiB take 75");
  }

  @Test
  void aRowThatIsExpectedOutlastsThoseThatHaveBeenRead() {
    IntStream.range(0, 100).forEach(at -> owner.get(key(at * 7919 % ROWS)));
    owner.partition.peek(bytes(key(0)));
    owner.partition.prefetch(List.of(bytes(key(7919))));
    // Two passes of the clock's hand.
    IntStream.range(0, 2).forEach(pass -> owner.partition.state.evict(MAX_CREDIT_PASSES));
    long misses = owner.partition.counters().misses.sum();
    owner.get(key(0));
    owner.get(key(7919));
    assertEquals(misses, owner.partition.counters().misses.sum());
    owner.get(key(2 * 7919));
    assertEquals(misses + 1, owner.partition.counters().misses.sum());
  }

  @Test
  void manyKeysComeInTheirOrder() {
    var keys = random.ints(5000, 0, ROWS + 500).mapToObj(ReadAheadTest::key).toList();
    keys.stream().limit(100).forEach(this::delete);
    var rows = owner.partition.getAll(keys.stream().map(key -> bytes(key)).iterator());
    assertEquals(
        keys.stream().filter(model::containsKey).map(key -> key + "=" + model.get(key)).toList(),
        rows.toList().stream().map(ReadAheadTest::show).toList());
  }
}
