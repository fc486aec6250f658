package dev.tidemark.streams;

import static dev.tidemark.client.Vectors.bytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Vectors;
import java.io.IOException;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class LayoutTest {
  @Test
  void recordsBecomeTheRowsThatTheSharedVectorsSay() throws IOException {
    var lines = Vectors.read("kafka-rows.txt");
    assertFalse(lines.isEmpty());
    for (var words : lines) {
      var layout = Layout.valueOf(words.get(0).toUpperCase(Locale.ROOT).replace('-', '_'));
      var logged = bytes(words.get(1));
      long timestamp = Long.parseLong(words.get(3));
      if (words.get(5).equals("invalid")) {
        assertThrows(Failure.class, () -> layout.rowKey(logged));
        continue;
      }
      var key = layout.rowKey(logged);
      assertArrayEquals(bytes(words.get(5)), key);
      assertArrayEquals(bytes(words.get(6)), Layout.stamp(timestamp, bytes(words.get(2))));
      assertEquals(Long.parseLong(words.get(7)), layout.rowTimestamp(key, timestamp));
      if (layout != Layout.KEY_VALUE) {
        assertArrayEquals(logged, layout.loggedKey(key));
      }
    }
  }
}
