package dev.tidemark.client.tail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.Range;
import dev.tidemark.client.Slice;
import dev.tidemark.client.Wire;
import dev.tidemark.client.pages.PagePool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverlayTest {
  /** Each write's timestamp is its number, and the model has that of each key's newest. */
  @ParameterizedTest
  @CsvSource({"1,10", "3,2000", "300,5"})
  void getsAndRangesGiveTheNewestWritesAboveTheFloor(int prefixes, int keysPerPrefix) {
    long seed = Long.getLong("tidemark.seed", System.nanoTime());
    var where = "-Dtidemark.seed=" + seed;
    var random = new Random(seed);
    var settings = Wire.Settings.newBuilder().setEscapedPrefix(true).build();
    var overlay = new Overlay(settings, 0, new PagePool(1 << 16));
    var model = new TreeMap<byte[], Long>(Range::compare);
    var sealed = new ArrayDeque<Overlay.Sealed>();
    for (int step = 0; step < 50_000; step++) {
      var prefix = random.nextInt(prefixes) + "\0\1";
      var key = (prefix + random.nextInt(keysPerPrefix)).getBytes(UTF_8);
      int action = random.nextInt(1000);
      if (action < 700) {
        model.put(key, overlay.endWrite());
        overlay.put(key, new byte[random.nextInt(300)], overlay.endWrite());
      } else if (action < 970) {
        var row = overlay.get(key);
        assertEquals(model.get(key), row == null ? null : row.written, where);
      } else if (action < 990) {
        var range = new Range(key, (action % 4 == 0 ? "a" : prefix + "a").getBytes(UTF_8));
        var rows = overlay.layOver(new Slice(range, false, List.of()), Integer.MAX_VALUE).rows();
        var expected = List.copyOf(model.subMap(key, range.end()).values());
        assertEquals(expected, rows.stream().map(row -> row.written).toList(), where);
      } else if (action < 995) {
        sealed.add(overlay.seal(null));
      } else if (sealed.size() > 2) {
        long end = sealed.peek().end();
        overlay.release(List.of(sealed.remove()));
        model.values().removeIf(write -> write < end);
      }
    }
    sealed.add(overlay.seal(null));
    overlay.release(List.copyOf(sealed));
    assertEquals(0, overlay.sizeBytes());
  }
}
