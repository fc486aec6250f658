package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An owner that looks up ids, most of which are new. */
class OwnerFilterTest {
  /** What an id is to its row's key. */
  enum Shape {
    KEY("%s"),
    PREFIX("%s\0\1row"),
    WITHIN_A_PREFIX("map\0\1%s");

    final String key;

    Shape(String key) {
      this.key = key;
    }
  }

  private final long seed = Long.getLong("tidemark.seed", System.nanoTime());
  private final Random random = new Random(seed);
  private final List<String> ids = new ArrayList<>();
  private final Map<String, Long> writtenAt = new HashMap<>();
  private TestOwner owner;
  private Shape shape;
  private long retentionMs;
  private long time;

  private void open(Shape shape, long memoryBytes, long retentionMs) {
    openEmpty(shape, memoryBytes, retentionMs);
    for (int run = 0; run < 3; run++) {
      write(2000);
      DevCluster.flushAndEvict(owner.commit().partition);
    }
  }

  private void openEmpty(Shape shape, long memoryBytes, long retentionMs) {
    this.shape = shape;
    this.retentionMs = retentionMs;
    var settings =
        Wire.Settings.newBuilder().setEscapedPrefix(shape != Shape.KEY).setRetentionMs(retentionMs);
    owner =
        new TestOwner(
            DevCluster.shared().config(memoryBytes), DevCluster.newJob(), settings.build());
    DevCluster.flushAndEvict(owner.partition);
  }

  @AfterEach
  void close() {
    owner.close();
    assertEquals(0, owner.client.memory().usedBytes());
  }

  /** Some differ only beyond what a file's bounds keep. */
  private String newId() {
    return (random.nextInt(4) == 0 ? "z".repeat(70) : "") + Long.toHexString(random.nextLong());
  }

  private void write(int count) {
    for (; count > 0; count--) {
      write(newId());
    }
  }

  private void write(String id) {
    owner.put(shape.key.formatted(id), "v", ++time);
    ids.add(id);
    writtenAt.put(id, time);
  }

  private boolean drawsPrefixRead() {
    return shape == Shape.PREFIX && random.nextBoolean();
  }

  private void check(String id) {
    check(id, drawsPrefixRead());
  }

  private void check(String id, boolean readsPrefix) {
    boolean isFound =
        readsPrefix
            ? !owner.keys(Range.prefix(bytes(id + "\0\1"))).isEmpty()
            : owner.get(shape.key.formatted(id)) != null;
    var at = writtenAt.get(id);
    assertEquals(
        at != null && (retentionMs == 0 || at + retentionMs > time),
        isFound,
        "-Dtidemark.seed=" + seed);
  }

  /** How many of them needed a node. */
  private long checkNewIds(int count) {
    long before = owner.partition.counters().misses.sum();
    for (; count > 0; count--) {
      check(newId());
    }
    return owner.partition.counters().misses.sum() - before;
  }

  private void awaitFilter() {
    DevCluster.await("a filter that answers", () -> checkNewIds(100) < 10);
  }

  @ParameterizedTest
  @EnumSource
  void newIdsNeedNoNodeAndNoRowIsHiddenWhereverItWasWhenTheFilesWereListed(Shape shape) {
    open(shape, 64 << 20, 0);
    write(300);
    owner.commit();
    write(300);
    awaitFilter();
    write(300);
    DevCluster.flushAndEvict(owner.commit().partition);
    ids.subList(5500, ids.size()).forEach(this::check);
    ids.subList(0, 300).forEach(this::check);
  }

  @ParameterizedTest
  @CsvSource({"KEY,0", "PREFIX,5000"})
  void noRowIsHiddenWhileTheFilterIsRenewedAmongFlushes(Shape shape, long retentionMs) {
    open(shape, 4 << 20, retentionMs);
    // Many times the keys that the first filter has room for.
    for (int round = 0; round < 20; round++) {
      awaitFilter();
      write(2000);
      owner.commit().partition.flush(round % 4 == 0 ? DevCluster.LIMIT : Duration.ZERO);
      owner.partition.state.evict(2);
      random
          .ints(100, Math.max(0, ids.size() - 12_000), ids.size())
          .forEach(at -> check(ids.get(at)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void anIdThatWasFoundNewAndThenWrittenNeedsNoNodeEither(Shape shape) {
    open(shape, 64 << 20, 0);
    awaitFilter();
    for (int count = 0; count < 20; count++) {
      var id = newId();
      long asked = owner.partition.counters().misses.sum();
      boolean beganWithGet = !drawsPrefixRead();
      check(id, !beganWithGet);
      boolean askedForGet = beganWithGet && owner.partition.counters().misses.sum() > asked;
      write(id);
      long before = owner.partition.counters().misses.sum();
      // If the filter was wrong, a node's answer to a get says nothing of the rest of its prefix.
      check(id, drawsPrefixRead() && !askedForGet);
      assertEquals(before, owner.partition.counters().misses.sum());
    }
  }

  @Test
  void prefixesThatAreOnlyLookedUpStayWithinTheBudget() {
    // With no rows, no read passes the filter, and so none comes to evict.
    openEmpty(Shape.PREFIX, 1 << 20, 0);
    awaitFilter();
    checkNewIds(30_000);
    assertTrue(owner.partition.cacheBytes() < 5 << 18);
  }

  @Test
  void batchedLookupsOfAMapsAbsentEntriesTakeNoRoomForAFilterOfPrefixes() {
    open(Shape.WITHIN_A_PREFIX, 64 << 20, 0);
    var batch = new ReadBatch();
    for (int count = 0; count < 200; count++) {
      batch.get(owner.partition, bytes(shape.key.formatted(newId())));
    }
    batch.send().join();
    awaitFilter();
    assertEquals(0, owner.partition.state.prefixFilter.sizeBytes());
  }

  @Test
  void aFilterThatIsNoLongerUsedGivesItsMemoryBack() {
    open(Shape.KEY, 64 << 20, 0);
    long roomBytes = owner.client.memory().filterRoomBytes();
    awaitFilter();
    assertTrue(owner.client.memory().filterRoomBytes() < roomBytes);
    DevCluster.await("the review", () -> owner.client.memory().filterRoomBytes() == roomBytes);
  }
}
