package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.QueryList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner and one real node. */
class PartitionTest {
  private static final Wire.Settings PREFIXED =
      Wire.Settings.newBuilder().setEscapedPrefix(true).build();

  private final String job = DevCluster.newJob();
  private final ClientConfig roomy = DevCluster.shared().config(256 << 20);

  @Test
  void rowsAbsentKeysAndPrefixesAreFetchedOnceAndKeptUpToDate() {
    try (var owner = new TestOwner(roomy, job, PREFIXED)) {
      DevCluster.flushAndEvict(
          owner.put("row", "1").put("p\0\1a", "1").put("p\0\1b", "1").commit().partition);
      var prefix = Range.prefix(bytes("p\0\1"));
      assertEquals("1", owner.get("row"));
      assertNull(owner.get("absent"));
      assertEquals(List.of("p\0\1a", "p\0\1b"), owner.keys(prefix));
      owner
          .put("absent", "2")
          .put("p\0\1a", null)
          .put("p\0\1c", "2")
          .commit()
          .partition
          .flush(DevCluster.LIMIT);
      assertEquals(List.of("1", "2"), List.of(owner.get("row"), owner.get("absent")));
      assertEquals(List.of("p\0\1b", "p\0\1c"), owner.keys(prefix));
      assertEquals(3, owner.partition.counters().misses.sum());
    }
  }

  @Test
  void aReadOfWhatIsKnownNeverAsksANode() {
    try (var owner = new TestOwner(roomy, job, PREFIXED)) {
      var partition = owner.put("p\0\1a", "1").put("p\0\1b", "2").commit().partition;
      DevCluster.flushAndEvict(partition);
      var prefix = Range.prefix(bytes("p\0\1"));
      assertNull(partition.readKnown(prefix, 9));
      assertNull(partition.readKnown(bytes("p\0\1a")));
      assertEquals(0, partition.counters().misses.sum());
      owner.keys(prefix);
      assertNull(partition.readKnown(bytes("p\0\1c")).value);
      var last = partition.readKnown(partition.readKnown(prefix, 1).rest(), 9);
      assertEquals("2", new String(last.rows().get(0).value, UTF_8));
      assertNull(last.rest());
    }
  }

  @Test
  void scansThatTakeOneRowCopyFewAndALongOneStillGetsAll() {
    try (var owner = new TestOwner(roomy, job)) {
      IntStream.range(0, 500).forEach(at -> owner.put("k" + at, "v"));
      int copiedRows = 0;
      for (int scans = 0; scans < 100; scans++) {
        try (var rows = owner.partition.range(Range.ALL, false)) {
          copiedRows = rows.upcoming().size();
          rows.next();
        }
      }
      assertEquals(4, copiedRows);
      assertEquals(500, owner.keys(Range.ALL).size());
    }
  }

  /** Enough rows for many pages, which overlap, empty, merge and are evicted. */
  @ParameterizedTest
  @ValueSource(ints = {1 << 16, 1 << 20, 1 << 26})
  void scansAndTheReadsThatTheirPagesAnswerAgreeWithAMap(int memoryBytes) {
    long seed = Long.getLong("tidemark.seed", System.nanoTime());
    var random = new Random(seed);
    var model = new TreeMap<String, String>();
    try (var owner = new TestOwner(DevCluster.shared().config(memoryBytes), job)) {
      for (int step = 0; step < 1500; step++) {
        var where = "step " + step + " of -Dtidemark.seed=" + seed;
        int first = random.nextInt(3000);
        int length = random.nextInt(random.nextBoolean() ? 20 : 400);
        var keys = IntStream.range(first, first + length).mapToObj("%04d"::formatted).toList();
        boolean reverse = random.nextBoolean();
        switch (random.nextInt(10)) {
          case 0, 1, 2 -> {
            var value = random.nextInt(3) == 0 ? null : "v" + step;
            keys.forEach(key -> owner.put(key, value));
            keys.forEach(key -> model.compute(key, (same, old) -> value));
          }
          case 3, 4 -> {
            for (int at = 0; at < length; at++) {
              var key = keys.get(reverse ? length - 1 - at : at);
              assertEquals(model.get(key), owner.get(key), where);
            }
          }
          case 5 -> owner.put("x", null).commit().partition.flush(Duration.ZERO);
          case 6 -> owner.partition.state.evict(1 + random.nextInt(4));
          default -> {
            var from = "%04d".formatted(first);
            var to = random.nextBoolean() ? null : "%04d".formatted(first + 2 * length);
            var part = to == null ? model.tailMap(from, true) : model.subMap(from, true, to, false);
            var expected = (reverse ? part.descendingMap() : part).entrySet().stream();
            var found = new ArrayList<String>();
            try (var rows = owner.partition.range(new Range(bytes(from), bytes(to)), reverse)) {
              while (found.size() < length && rows.hasNext()) {
                var row = rows.next();
                found.add(new String(row.key, UTF_8) + "=" + new String(row.value, UTF_8));
              }
            }
            assertEquals(expected.limit(length).map(Object::toString).toList(), found, where);
          }
        }
      }
      DevCluster.flushAndEvict(owner.put("x", null).commit().partition);
      assertEquals(0, owner.partition.cacheBytes());
    }
  }

  @Test
  void anAnswerThatTheFloorHasPassedIsNotUsed() {
    try (var owner = new TestOwner(roomy, job)) {
      DevCluster.flushAndEvict(owner.put("k", "old").commit().partition);
      var read = new QueryList().addKey(bytes("k"));
      var stale = owner.partition.reader.trips.ask(Lane.QUICK, read, answer -> answer);
      assertTrue(owner.partition.reader.trips.isCurrent(stale));
      DevCluster.flushAndEvict(owner.put("k", "new").commit().partition);
      assertFalse(owner.partition.reader.trips.isCurrent(stale));
    }
  }

  /** An import gives that to a session store whose topic has the longest retention. */
  @Test
  void aRetentionBeyondTheSignedRangeExpiresNothing() {
    var settings = Wire.Settings.newBuilder().setRetentionMs(Long.MAX_VALUE + Long.MAX_VALUE / 2);
    try (var owner = new TestOwner(roomy, job, settings.build())) {
      assertEquals("v", owner.put("k", "v").get("k"));
      DevCluster.flushAndEvict(owner.commit().partition);
      assertEquals(List.of("k"), owner.keys(Range.ALL));
    }
  }

  @Test
  void aNewerOwnerFencesTheSegmentsAndTheReadsOfTheOlder() {
    try (var first = new TestOwner(roomy, job);
        var second = new TestOwner(roomy, job);
        var third = new TestOwner(roomy, job)) {
      first.put("k", "zombie").commit();
      DevCluster.await("the refusal", () -> first.partition.failure() != null);
      assertEquals(Failure.Kind.FENCED, first.partition.failure().kind());
      DevCluster.flushAndEvict(second.partition);
      assertEquals(Failure.Kind.FENCED, assertThrows(Failure.class, () -> second.get("k")).kind());
      DevCluster.flushAndEvict(third.partition);
      assertNull(third.get("k"));
    }
  }

  @Test
  void aSegmentOfManyMessagesAndTheLargestRowComeBack() {
    var largest = "v".repeat(8 << 20);
    try (var owner = new TestOwner(roomy, job)) {
      IntStream.range(0, 3000).forEach(at -> owner.put("k" + at, "v".repeat(1000)));
      assertEquals(
          Failure.Kind.INVALID,
          assertThrows(Failure.class, () -> owner.put("k", largest + "v")).kind());
      DevCluster.flushAndEvict(owner.put("k".repeat(16 << 10), largest).commit().partition);
      assertEquals(3001, owner.keys(Range.ALL).size());
      assertTrue(largest.equals(owner.get("k".repeat(16 << 10))));
      DevCluster.flushAndEvict(owner.partition);
      var longBound = bytes("k".repeat(70_000));
      assertEquals(0, owner.keys(new Range(longBound, null)).size());
      assertEquals(1, owner.keys(new Range(bytes("kk"), longBound)).size());
    }
  }

  @Test
  void prefixesThatNeverStopGrowingStayWithinTheBudgetAndRight() {
    long budgetBytes = 1 << 20;
    try (var owner = new TestOwner(DevCluster.shared().config(budgetBytes), job, PREFIXED)) {
      for (int round = 0; round < 400; round++) {
        for (int prefix = 0; prefix < 50; prefix++) {
          owner.put("%d\0\1%04d".formatted(prefix, round), "v".repeat(100));
          owner.put(
              "%d\0\1%04d".formatted(prefix, round - 1 - round % 2), round % 2 == 0 ? "w" : null);
          var recent =
              new Range(bytes("%d\0\1%04d".formatted(prefix, round)), bytes(prefix + "\0\2"));
          assertEquals(1, owner.keys(recent).size());
        }
        owner.commit();
        DevCluster.await("room", () -> !owner.client.memory().isFull());
        assertTrue(owner.client.memory().usedBytes() <= budgetBytes * 5 / 4, "round " + round);
      }
      var seen = new ArrayList<>(owner.keys(Range.prefix(bytes("7\0\1"))));
      DevCluster.flushAndEvict(owner.partition);
      assertEquals(owner.keys(Range.prefix(bytes("7\0\1"))), seen);
      assertEquals(201, seen.size());
    }
  }
}
