package dev.tidemark.client;

import static dev.tidemark.client.Vectors.bytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RecordsTest {
  @Test
  void recordsArePackedAsTheSharedVectorsSay() throws IOException {
    var lines = Vectors.read("records.txt");
    assertFalse(lines.isEmpty());
    for (var words : lines) {
      var records = new Records();
      int arrow = words.indexOf("->");
      for (int at = 0; at < arrow; at += 3) {
        records.add(
            bytes(words.get(at)), bytes(words.get(at + 1)), Long.parseLong(words.get(at + 2)));
      }
      var packed = ByteString.copyFrom(records.take());
      assertArrayEquals(bytes(words.get(arrow + 1)), packed.toByteArray());
      assertEquals(words.get(arrow + 2), "%08x".formatted(Records.checksum(packed)));
    }
  }
}
