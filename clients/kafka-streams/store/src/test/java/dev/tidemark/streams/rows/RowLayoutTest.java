package dev.tidemark.streams.rows;

import static dev.tidemark.client.SharedTestVectors.bytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.Failure;
import dev.tidemark.client.SharedTestVectors;
import java.io.IOException;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class RowLayoutTest {
  @Test
  void recordsBecomeTheRowsThatTheSharedVectorsSay() throws IOException {
    var lines = SharedTestVectors.read("kafka-rows.txt");
    assertFalse(lines.isEmpty());
    for (var words : lines) {
      var layout = RowLayout.valueOf(words.get(0).toUpperCase(Locale.ROOT).replace('-', '_'));
      var logged = bytes(words.get(1));
      long timestamp = Long.parseLong(words.get(3));
      if (words.get(5).equals("invalid")) {
        assertThrows(Failure.class, () -> layout.rowKey(logged));
        continue;
      }
      var key = layout.rowKey(logged);
      assertArrayEquals(bytes(words.get(5)), key);
      assertArrayEquals(bytes(words.get(6)), RowLayout.stamp(timestamp, bytes(words.get(2))));
      assertEquals(Long.parseLong(words.get(7)), layout.rowTimestamp(key, timestamp));
      if (layout != RowLayout.KEY_VALUE) {
        assertArrayEquals(logged, layout.loggedKey(key));
      }
    }
  }
}
