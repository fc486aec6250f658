package dev.tidemark.client;

import static dev.tidemark.client.TestOwner.bytes;
import static dev.tidemark.client.read.Constants.MAX_DEAD_ROWS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every kind of read agrees with a map, among writes, expiry, prefetches, evictions, flushes and
 * aborts, while iterators stay open and another thread queries.
 */
class RandomHistoryTest {
  private static final int OPENS = 4;
  private static final int STEPS = Integer.getInteger("tidemark.steps", 700);
  private static final int PREFIXES = 30;
  private static final int KEYS_PER_PREFIX = 300;

  private record Stored(String value, long written) {}

  /** An iterator, and what it has yet to show. */
  private record Scan(RowIterator rows, Iterator<String> expected) {}

  private final long seed = Long.getLong("tidemark.seed", System.nanoTime());
  private final Random random = new Random(seed);
  private final List<Scan> scans = new ArrayList<>();
  private TreeMap<String, Stored> model = new TreeMap<>();
  private TreeMap<String, Stored> committed = new TreeMap<>();
  private TestOwner owner;
  private long retentionMs;
  private long time;
  private long serial;
  private int found;
  private int maxDeadRows = MAX_DEAD_ROWS;

  @ParameterizedTest
  @CsvSource({"32768,true,300,40", "262144,false,0,15", "67108864,true,300,1"})
  void readsAgreeWithAMapThoughPagesEndAmongDeadRows(
      int memoryBytes, boolean escaped, long retentionMs, int maxDeadRows) {
    this.maxDeadRows = maxDeadRows;
    run(DevCluster.sharedWithDisk(), memoryBytes, escaped, retentionMs);
  }

  @ParameterizedTest
  @CsvSource({
    "32768,false,0", "32768,true,0", "32768,true,300", "262144,false,300",
    "262144,true,0", "1048576,false,0", "67108864,true,300", "67108864,false,0"
  })
  void readsAgreeWithAMap(int memoryBytes, boolean escaped, long retentionMs) {
    run(DevCluster.shared(), memoryBytes, escaped, retentionMs);
  }

  private void run(DevCluster cluster, int memoryBytes, boolean escaped, long retentionMs) {
    this.retentionMs = retentionMs;
    var job = DevCluster.newJob();
    var settings = Wire.Settings.newBuilder().setEscapedPrefix(escaped).setRetentionMs(retentionMs);
    for (int open = 0; open < OPENS; open++) {
      var isOver = new AtomicBoolean();
      try (var opened = new TestOwner(cluster.config(memoryBytes), job, settings.build())) {
        owner = opened;
        owner.client.maxDeadRows = maxDeadRows;
        model = new TreeMap<>(committed);
        time = owner.partition.streamTime();
        if (open == 0) {
          IntStream.range(0, PREFIXES * 10).forEach(at -> put(key(at * 30) + "s", "stays"));
          commit();
        }
        var queries =
            CompletableFuture.runAsync(() -> query(isOver), run -> new Thread(run).start());
        IntStream.range(0, STEPS).forEach(step -> step());
        isOver.set(true);
        queries.join();
        finishScans();
        // What is not committed by now is aborted.
        assertTrue(owner.partition.flush(DevCluster.LIMIT));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("-Dtidemark.seed=" + seed, e);
      } finally {
        isOver.set(true);
      }
    }
    assertTrue(found > OPENS * STEPS, "too few reads found anything");
  }

  private static String prefix(int at) {
    return (100 + at / KEYS_PER_PREFIX) + "\0\1";
  }

  /** Some keys are a whole prefix, and some have none. */
  private static String key(int at) {
    return switch (at % KEYS_PER_PREFIX) {
      case 0 -> prefix(at);
      case KEYS_PER_PREFIX - 1 -> (100 + at / KEYS_PER_PREFIX) + "x";
      default -> prefix(at) + (1000 + at % KEYS_PER_PREFIX);
    };
  }

  private void step() {
    int first = random.nextInt(PREFIXES * KEYS_PER_PREFIX);
    int length = 1 + random.nextInt(random.nextInt(4) > 0 ? 20 : 500);
    int stride = (random.nextBoolean() ? 1 : -1) * (random.nextInt(4) > 0 ? 1 : 170);
    var keys =
        IntStream.range(0, length)
            .mapToObj(at -> key(Math.floorMod(first + at * stride, PREFIXES * KEYS_PER_PREFIX)));
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> {
        time += random.nextInt(10);
        keys.forEach(key -> put(key, "v".repeat(random.nextInt(100)) + serial++));
      }
      case 4 -> keys.forEach(key -> put(key, null));
      case 5, 6 -> keys.limit(40).forEach(this::get);
      case 7 -> prefetch(keys.limit(50).toList());
      case 8 -> owner.partition.prefetchShared(List.of(bytes(prefix(first).substring(0, 3))));
      case 9 -> commit();
      case 10 -> owner.partition.state.evict(2 + random.nextInt(30));
      case 11, 12 -> scans.removeIf(scan -> !advance(scan, length));
      case 13 -> takeHead(first, length);
      default -> {
        var scan = scan(first, length);
        if (advance(scan, random.nextInt(3) == 0 ? Integer.MAX_VALUE : random.nextInt(80))) {
          scans.add(scan);
        }
        if (scans.size() > 3) {
          scans.remove(0).rows.close();
        }
      }
    }
  }

  private void put(String key, String value) {
    owner.put(key, value, time);
    model.compute(key, (same, old) -> value == null ? null : new Stored(value, time));
  }

  /** Some keys are written while their answers are under way. The first get waits for those. */
  private void prefetch(List<String> keys) {
    owner.partition.prefetch(keys.stream().map(TestOwner::bytes).toList());
    if (random.nextBoolean()) {
      keys.stream().skip(1).forEach(key -> put(key, random.nextBoolean() ? null : "p" + serial++));
      keys.forEach(this::get);
    }
  }

  private void commit() {
    // A node drops the rows that have expired by what is committed, whatever iterator is open.
    if (retentionMs > 0) {
      finishScans();
    }
    put("last", null);
    owner.commit();
    committed = new TreeMap<>(model);
    if (random.nextBoolean()) {
      owner.partition.flush(random.nextInt(8) == 0 ? DevCluster.LIMIT : Duration.ZERO);
    }
  }

  private boolean isLive(Stored row) {
    return row != null && (retentionMs == 0 || row.written + retentionMs > time);
  }

  private void get(String key) {
    var row = model.get(key);
    assertEquals(isLive(row) ? row.value : null, owner.get(key), key);
  }

  private Scan scan(int first, int length) {
    var from = random.nextInt(20) == 0 ? "" : key(first);
    var shared = prefix(first).substring(0, 3);
    var to =
        switch (random.nextInt(8)) {
          case 0 -> null;
          case 1, 2 -> shared + "\0\2";
          default -> key(first + length);
        };
    boolean reverse = random.nextBoolean();
    var range = new Range(bytes(from), bytes(to));
    var rows =
        random.nextInt(4) == 0
            ? owner.partition.range(range, reverse, bytes(shared))
            : owner.partition.range(range, reverse);
    var part = range.isEmpty() ? new TreeMap<String, Stored>() : between(model, from, to);
    return new Scan(rows, shown(reverse ? part.descendingMap() : part).toList().iterator());
  }

  private static <V> NavigableMap<String, V> between(
      TreeMap<String, V> map, String from, String to) {
    return to == null ? map.tailMap(from, true) : map.subMap(from, true, to, false);
  }

  private Stream<String> shown(Map<String, Stored> rows) {
    var live = rows.entrySet().stream().filter(row -> isLive(row.getValue()));
    return live.map(row -> row.getKey() + "=" + row.getValue().value);
  }

  private static String show(Row row) {
    return new String(row.key, UTF_8) + "=" + new String(row.value, UTF_8);
  }

  /** Returns whether it may have more. */
  private boolean advance(Scan scan, int count) {
    for (; count > 0; count--, found++) {
      var expected = scan.expected.hasNext() ? scan.expected.next() : null;
      assertEquals(expected, scan.rows.hasNext() ? show(scan.rows.next()) : null);
      if (expected == null) {
        return false;
      }
    }
    return true;
  }

  private void finishScans() {
    scans.removeIf(scan -> !advance(scan, Integer.MAX_VALUE));
  }

  /** As a queue does: deletes the first rows of a scan while it is open. */
  private void takeHead(int first, int length) {
    var scan = scan(first, length);
    try (var rows = scan.rows) {
      for (int count = 0; count < length && scan.expected.hasNext(); count++) {
        var row = rows.next();
        assertEquals(scan.expected.next(), show(row));
        if (!show(row).endsWith("=stays")) {
          put(new String(row.key, UTF_8), null);
        }
      }
    }
  }

  /** An interactive query may show any write, but must find each row that nobody changes. */
  private void query(AtomicBoolean isOver) {
    var own = new Random(seed + 1);
    var staying = new TreeMap<String, String>();
    IntStream.range(0, PREFIXES * 10).forEach(at -> staying.put(key(at * 30) + "s", "stays"));
    while (!isOver.get()) {
      int first = own.nextInt(PREFIXES * 10) * 30;
      var from = key(first);
      var to = key(first + 1 + own.nextInt(600));
      boolean reverse = own.nextBoolean();
      var rows = owner.partition.range(new Range(bytes(from), bytes(to)), reverse).toList();
      var seen = rows.stream().map(RandomHistoryTest::show).filter(row -> row.endsWith("=stays"));
      var part = between(staying, from, to);
      var expected = (reverse ? part.descendingMap() : part).entrySet().stream();
      var value = owner.get(from + "s");
      if (retentionMs == 0) {
        assertEquals(expected.map(Object::toString).toList(), seen.toList());
        assertEquals("stays", value);
      }
    }
  }
}
