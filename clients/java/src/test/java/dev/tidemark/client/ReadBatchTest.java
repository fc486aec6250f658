package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batched reads on real nodes, compared with a model. */
class ReadBatchTest {
  private static final int KEYS = 2000;

  private final String job = DevCluster.newJob();
  private final Random random = new Random(1);

  private record Modelled(TestOwner owner, NavigableMap<String, String> rows) {}

  private List<Modelled> open(Client client, int tasks) {
    return IntStream.range(0, tasks)
        .mapToObj(task -> new Modelled(new TestOwner(client, job, task), new TreeMap<>()))
        .toList();
  }

  private String key() {
    return "%05d".formatted(random.nextInt(KEYS));
  }

  private static String text(byte[] bytes) {
    return bytes == null ? null : new String(bytes, UTF_8);
  }

  /** Some of the writes stay uncommitted. */
  private void write(List<Modelled> all, int writes) {
    for (var each : all) {
      for (int count = 0; count < writes; count++) {
        var key = key();
        var value = random.nextInt(4) == 0 ? null : key().repeat(1 + random.nextInt(40));
        each.owner.put(key, value);
        each.rows.compute(key, (same, old) -> value);
      }
      if (random.nextBoolean()) {
        each.owner.commit();
      }
    }
  }

  private void flush(List<Modelled> all) {
    all.forEach(each -> DevCluster.flushAndEvict(each.owner.put("unread", "v").commit().partition));
  }

  /** Adds a random query, and returns the check of its result against the model as it is now. */
  private Runnable query(ReadBatch batch, Modelled each) {
    var start = key();
    if (random.nextInt(4) > 0) {
      var expected = each.rows.get(start);
      var value = batch.get(each.owner.partition, bytes(start));
      return () -> assertEquals(expected, text(value.get()), start);
    }
    var end = "%05d".formatted(Integer.parseInt(start) + random.nextInt(600));
    boolean reverse = random.nextBoolean();
    int limit = 1 + random.nextInt(random.nextBoolean() ? 10 : 400);
    var within = each.rows.subMap(start, true, end, false);
    var ordered = (reverse ? within.descendingMap() : within).entrySet();
    var expected = ordered.stream().map(String::valueOf).toList();
    var page =
        batch.range(each.owner.partition, new Range(bytes(start), bytes(end)), reverse, limit);
    return () -> {
      var rows = new ArrayList<>(page.get().rows());
      assertEquals(Math.min(limit, expected.size()), rows.size());
      if (page.get().rest() != null) {
        rows.addAll(each.owner.partition.range(page.get().rest(), reverse).toList());
      }
      assertEquals(expected, rows.stream().map(it -> text(it.key) + "=" + text(it.value)).toList());
    };
  }

  /** Several batches are under way at once, and {@code meanwhile} runs before they are awaited. */
  private void readAndCheck(List<Modelled> all, Runnable meanwhile) {
    var checks = new ArrayList<Runnable>();
    var sent = new ArrayList<CompletableFuture<Void>>();
    for (int batches = 0; batches < 3; batches++) {
      var batch = new ReadBatch();
      for (int count = random.nextInt(400); count > 0; count--) {
        checks.add(query(batch, all.get(random.nextInt(1 + random.nextInt(all.size())))));
      }
      sent.add(batch.send());
    }
    meanwhile.run();
    sent.forEach(CompletableFuture::join);
    checks.forEach(Runnable::run);
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 18, 64 << 20})
  void batchesAgreeWithAModelWhileFloorsRiseAndRowsAreEvicted(long memoryBytes) {
    try (var client = new Client(DevCluster.shared().config(memoryBytes))) {
      client.maxDeadRows = 20;
      var all = open(client, 4);
      write(all, KEYS);
      for (int round = 0; round < 30; round++) {
        write(all, 50);
        var flushed = all.get(random.nextInt(all.size())).owner.partition;
        readAndCheck(all, () -> DevCluster.flushAndEvict(flushed));
      }
      assertTrue(all.get(0).owner.partition.counters().misses.sum() > 10);
    }
  }

  @Test
  void batchesAgreeWithAModelWhileOneNodeIsPausedAndAnotherIsKilled() {
    try (var dev = new DevCluster("--nodes=3", "--", "--threads=2", "--flush-age=200ms");
        var client = new Client(dev.config(1 << 18))) {
      var all = open(client, 8);
      write(all, KEYS / 2);
      var router = all.get(0).owner.partition.router;
      for (var signal : List.of("STOP", "KILL")) {
        flush(all);
        var primary = router.route().primary().address;
        readAndCheck(all, () -> dev.signalNode(signal, primary));
        for (int round = 0; round < 5; round++) {
          write(all, 20);
          readAndCheck(all, () -> {});
        }
        if (signal.equals("STOP")) {
          dev.signalNode("CONT", primary);
        }
      }
      flush(all);
      readAndCheck(all, () -> {});
    }
  }

  @Test
  void aBatchGetsAllOfRowsThatNeedSeveralReplies() {
    try (var owner = new TestOwner(DevCluster.shared().config(64 << 20), job)) {
      IntStream.range(0, 12).forEach(at -> owner.put("k" + at, ("" + at % 10).repeat(1 << 20)));
      DevCluster.flushAndEvict(owner.commit().partition);
      var batch = new ReadBatch();
      var values =
          IntStream.range(0, 12)
              .mapToObj(at -> batch.get(owner.partition, bytes("k" + at)))
              .toList();
      var page = batch.range(owner.partition, Range.ALL, false, Integer.MAX_VALUE);
      var oversized = batch.get(owner.partition, new byte[1 << 15]);
      batch.send().join();
      for (int at = 0; at < 12; at++) {
        assertEquals(("" + at % 10).repeat(1 << 20), text(values.get(at).get()));
      }
      assertEquals(12, page.get().rows().size());
      assertNull(page.get().rest());
      assertNull(oversized.get());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLookupOfManyLargeRowsReadsOnlyAFewAhead(boolean areFlushed) {
    try (var owner = new TestOwner(DevCluster.shared().config(128 << 20), job)) {
      var keys = IntStream.range(0, 300).mapToObj(at -> "k" + at).toList();
      // The last is larger than what a lookup may keep.
      keys.forEach(key -> owner.put(key, "v".repeat(key.equals("k299") ? 5 << 20 : 200_000)));
      if (areFlushed) {
        DevCluster.flushAndEvict(owner.commit().partition);
      }
      long before = DirectMemoryTest.heapBytes();
      var rows = owner.partition.getAll(keys.stream().map(TestOwner::bytes).iterator());
      assertTrue(rows.hasNext());
      long takenMib = DirectMemoryTest.heapBytes() - before >> 20;
      assertTrue(takenMib < 20, takenMib + " MiB");
      keys.forEach(key -> assertEquals(key, text(rows.next().key)));
      assertFalse(rows.hasNext());
    }
  }

  @Test
  void aBatchWithATargetAnswersItsFirstReadAndWhatElseFits() {
    try (var owner = new TestOwner(DevCluster.shared().config(64 << 20), job)) {
      IntStream.range(0, 6).forEach(at -> owner.put("k" + at, "v".repeat(1 << 20)));
      DevCluster.flushAndEvict(owner.commit().partition);
      var batch = new ReadBatch(100_000);
      var values =
          IntStream.range(0, 6)
              .mapToObj(at -> batch.get(owner.partition, bytes("k" + at)))
              .toList();
      var page = batch.range(owner.partition, Range.ALL, false, 100);
      batch.send().join();
      assertEquals(1 << 20, values.get(0).get().length);
      assertEquals(1, values.stream().filter(ReadBatch.Value::isAnswered).count());
      assertEquals(List.of(), page.get().rows());
      assertEquals(6, owner.keys(page.get().rest()).size());
    }
  }

  @Test
  void aBatchShowsNoExpiredRow() {
    var settings = Wire.Settings.newBuilder().setRetentionMs(100).build();
    try (var owner = new TestOwner(DevCluster.shared().config(1 << 20), job, settings)) {
      DevCluster.flushAndEvict(owner.put("a", "1", 10).put("b", "2", 90).commit().partition);
      owner.put("c", "3", 150);
      var batch = new ReadBatch();
      var expired = batch.get(owner.partition, bytes("a"));
      var page = batch.range(owner.partition, Range.ALL, false, 1);
      batch.send().join();
      assertNull(expired.get());
      assertEquals(List.of("b"), page.get().rows().stream().map(row -> text(row.key)).toList());
    }
  }

  @Test
  void aBatchOfASupersededOwnerFailsAndEndsItsOwnership() {
    var config = DevCluster.shared().config(1 << 20);
    try (var old = new TestOwner(config, job)) {
      DevCluster.flushAndEvict(old.put("k", "old").commit().partition);
      try (var next = new TestOwner(config, job)) {
        DevCluster.flushAndEvict(next.put("k", "new").commit().partition);
      }
      var batch = new ReadBatch();
      var value = batch.get(old.partition, bytes("k"));
      var thrown = assertThrows(CompletionException.class, () -> batch.send().join());
      assertEquals(Failure.Kind.FENCED, ((Failure) thrown.getCause()).kind());
      assertEquals(Failure.Kind.FENCED, old.partition.failure().kind());
      assertThrows(IllegalStateException.class, value::get);
    }
  }
}
