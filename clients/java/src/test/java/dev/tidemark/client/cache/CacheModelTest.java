package dev.tidemark.client.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.KeyRules;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import dev.tidemark.client.Wire;
import dev.tidemark.client.pages.PagePool;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the cache knows agrees with a map, while its entries grow, split, join and move. */
class CacheModelTest {
  private static final int STEPS = Integer.getInteger("tidemark.steps", 60_000);
  private static final long RETENTION = 20_000;

  private final long seed = Long.getLong("tidemark.seed", System.nanoTime());
  private final Random random = new Random(seed);
  private final TreeMap<byte[], Row> model = new TreeMap<>(Range::compare);
  private KnownRanges cache;
  private long time;
  private int knownReads;

  private void open(int memoryBytes) {
    var settings = Wire.Settings.newBuilder().setEscapedPrefix(true).build();
    cache =
        new KnownRanges(new KeyRules(settings), new PartitionCounters(), new PagePool(memoryBytes));
  }

  /** The small budget has the smallest pages, and most of them are on the heap. */
  @ParameterizedTest
  @CsvSource({"65536,2000,4", "65536,20,400", "67108864,200,40", "67108864,2,4000"})
  void readsAgreeWithAMap(int memoryBytes, int prefixes, int keysPerPrefix) {
    open(memoryBytes);
    try {
      for (time = 0; time < STEPS; time++) {
        int number = random.nextInt(prefixes);
        var prefix = "\u00e9".repeat(number % 19) + number + "\0\1";
        int first = random.nextInt(keysPerPrefix);
        step(key(prefix, first), key(prefix, first + 1 + random.nextInt(1 << random.nextInt(8))));
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("step " + time + " of -Dtidemark.seed=" + seed, e);
    }
    assertTrue(knownReads > STEPS / 50, knownReads + " reads were known");
    cache.evict(1);
    cache.evict(1);
    assertEquals(0, cache.sizeBytes());
  }

  private static byte[] key(String prefix, int number) {
    return (prefix + (number == 0 ? "" : 10_000 + number)).getBytes(ISO_8859_1);
  }

  private void step(byte[] key, byte[] higher) {
    boolean isWithin = random.nextInt(8) > 0;
    var prefix = isWithin ? Prefix.escaped(key) : null;
    var range = new Range(key, random.nextBoolean() ? higher : isWithin ? prefix.end() : null);
    boolean reverse = random.nextBoolean();
    int limit = 1 + random.nextInt(1 << random.nextInt(8));
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4 -> write(key, value());
      case 5 -> write(key, null);
      case 6 -> {
        cache.learn(model.getOrDefault(key, new Row(key, null, 0)), reverse);
        assertNotNull(cache.get(key));
      }
      case 7, 8 -> {
        var all = new Slice(range, reverse, rows(range, reverse, limit));
        var page = all.rows().size() == limit ? all.first(limit) : all;
        cache.learn(page, prefix, random.nextBoolean());
        assertNull(cache.count(page.range(), reverse, Integer.MAX_VALUE).rest());
      }
      case 9, 10 -> checkGet(key);
      case 11, 12, 13 -> checkRead(range, reverse, limit);
      case 14 -> cache.evict(200 + random.nextInt(2000));
      default -> rareStep(range, prefix, limit);
    }
  }

  private void rareStep(Range range, Prefix prefix, int limit) {
    switch (random.nextInt(30)) {
      case 0 -> cache.keepLast(random.nextInt(4) == 0 ? limit : Integer.MAX_VALUE);
      case 1 -> cache.forget(range, prefix);
      case 2, 3 -> rows(range, false, limit).forEach(row -> write(row.key, null));
      default -> cache.expect(range.start());
    }
  }

  private byte[] value() {
    int most = random.nextInt(200) == 0 ? 50_000 : 600;
    var value = new byte[random.nextBoolean() ? 100 : random.nextInt(most)];
    random.nextBytes(value);
    return value;
  }

  private void write(byte[] key, byte[] value) {
    var row = new Row(key, value, time);
    model.compute(key, (same, old) -> value == null ? null : row);
    cache.write(row, time - RETENTION);
  }

  private List<Row> rows(Range range, boolean reverse, int limit) {
    var part = model.tailMap(range.start(), true);
    part = range.end() == null ? part : part.headMap(range.end(), false);
    var rows = (reverse ? part.descendingMap() : part).values().iterator();
    var live = new ArrayList<Row>();
    while (live.size() < limit && rows.hasNext()) {
      var row = rows.next();
      if (row.isLive(time - RETENTION)) {
        live.add(row);
      }
    }
    return live;
  }

  private byte[] liveValue(Row row) {
    return row != null && row.isLive(time - RETENTION) ? row.value : null;
  }

  private void checkGet(byte[] key) {
    var row = cache.get(key);
    if (row != null) {
      knownReads++;
      assertArrayEquals(liveValue(model.get(key)), liveValue(row));
    }
  }

  private void checkRead(Range range, boolean reverse, int limit) {
    var slice = cache.read(range, reverse, limit, 1 + random.nextInt(50_000), time - RETENTION);
    if (slice == null) {
      return;
    }
    knownReads++;
    assertArrayEquals(
        reverse ? range.end() : range.start(),
        reverse ? slice.range().end() : slice.range().start());
    var expected = rows(slice.range(), reverse, Integer.MAX_VALUE);
    assertEquals(expected.size(), slice.rows().size());
    for (int at = 0; at < expected.size(); at++) {
      assertArrayEquals(expected.get(at).key, slice.rows().get(at).key);
      assertArrayEquals(expected.get(at).value, slice.rows().get(at).value);
      assertEquals(expected.get(at).written, slice.rows().get(at).written);
    }
  }

  @Test
  void rowsThatKeepChangingTheirSizeNeedNoEvictionToStaySmall() {
    open(64 << 20);
    cache.learn(new Slice(Range.ALL, false, List.of()), null, false);
    for (int step = 0; step < 200_000; step++) {
      var key = key("k", random.nextInt(2000));
      write(key, new byte[random.nextInt(1000)]);
      cache.learn(model.get(key), false);
    }
    // Each row is there twice: as a single key, and in a span.
    long rowBytes = 2 * model.values().stream().mapToLong(Row::sizeBytes).sum();
    assertTrue(cache.sizeBytes() < 3 * rowBytes, cache.sizeBytes() + " bytes for " + rowBytes);
    assertNull(cache.skipKnown(Range.ALL, false));
  }
}
