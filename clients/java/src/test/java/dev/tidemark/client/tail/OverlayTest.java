package dev.tidemark.client.tail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DaemonThreads;
import dev.tidemark.client.KeyRules;
import dev.tidemark.client.Range;
import dev.tidemark.client.Slice;
import dev.tidemark.client.Wire;
import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.SpillFile;
import dev.tidemark.client.pages.SpillableBytes.Piece;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverlayTest {
  private static final Executor BACKGROUND =
      Executors.newSingleThreadExecutor(new DaemonThreads("background"));

  private static byte[] value(long write) {
    var random = new Random(write);
    // A range ends after a page's bytes, so all 6,000 keys must have less.
    var value = new byte[random.nextInt(100)];
    random.nextBytes(value);
    return value;
  }

  /**
   * Each write's timestamp is its number, and the model has that of each key's newest. If it {@code
   * spills}, transactions go to the file, and so do pieces of the tail, which the floor may pass on
   * their way.
   */
  @ParameterizedTest
  @CsvSource({
    "1,10,false",
    "3,2000,false",
    "300,5,false",
    "1,10,true",
    "3,2000,true",
    "300,5,true"
  })
  void getsAndRangesGiveTheNewestWritesAboveTheFloor(
      int prefixes, int keysPerPrefix, boolean spills, @TempDir Path folder) {
    long seed = Long.getLong("tidemark.seed", System.nanoTime());
    var where = "-Dtidemark.seed=" + seed;
    var random = new Random(seed);
    var settings = Wire.Settings.newBuilder().setEscapedPrefix(true).build();
    var file = new SpillFile(folder, 0, BACKGROUND);
    var overlay =
        new Overlay(
            new KeyRules(settings), 0, new PagePool(1 << 16), file, UncheckedIOException::new);
    Piece piece = null;
    long mostFileBytes = 0;
    var model = new TreeMap<byte[], Long>(Range::compare);
    var sealed = new ArrayDeque<Overlay.Sealed>();
    for (int step = 0; step < 50_000; step++) {
      var prefix = random.nextInt(prefixes) + "\0\1";
      var key = (prefix + random.nextInt(keysPerPrefix)).getBytes(UTF_8);
      int action = random.nextInt(1000);
      if (action < 700) {
        model.put(key, overlay.endWrite());
        overlay.put(key, value(overlay.endWrite()), overlay.endWrite());
        assertTrue(!spills || sealed.size() % 3 > 0 || overlay.spill());
        mostFileBytes = Math.max(mostFileBytes, file.sizeBytes());
      } else if (action < 970) {
        var row = overlay.get(key);
        assertEquals(model.get(key), row == null ? null : row.written, where);
        assertTrue(row == null || Arrays.equals(value(row.written), row.value), where);
      } else if (action < 990) {
        var range = new Range(key, (action % 4 == 0 ? "a" : prefix + "a").getBytes(UTF_8));
        var rows = overlay.layOver(new Slice(range, false, List.of()), Integer.MAX_VALUE).rows();
        var expected = List.copyOf(model.subMap(key, range.end()).values());
        assertEquals(expected, rows.stream().map(row -> row.written).toList(), where);
      } else if (spills && step % 20_000 < 8000) {
        // One transaction grows until its slots spill too.
        assertTrue(overlay.spill());
      } else if (action < 995) {
        sealed.add(overlay.seal(null));
        if (piece != null) {
          overlay.adopt(piece);
        }
        overlay.noteApplied(sealed.getLast());
        piece = spills ? overlay.nextAppliedPiece() : null;
        assertTrue(piece == null || piece.write());
      } else if (sealed.size() > 2) {
        long end = sealed.peek().end();
        overlay.release(List.of(sealed.remove()));
        model.values().removeIf(write -> write < end);
      }
    }
    sealed.add(overlay.seal(null));
    overlay.release(List.copyOf(sealed));
    if (piece != null) {
      overlay.adopt(piece);
    }
    assertEquals(0, overlay.sizeBytes());
    assertEquals(0, file.sizeBytes());
    assertEquals(spills, mostFileBytes > 0);
  }
}
