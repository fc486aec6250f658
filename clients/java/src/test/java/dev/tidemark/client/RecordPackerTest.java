package dev.tidemark.client;

import static dev.tidemark.client.SharedTestVectors.bytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RecordPackerTest {
  @Test
  void recordsArePackedAsTheSharedVectorsSay() throws IOException {
    var lines = SharedTestVectors.read("records.txt");
    assertFalse(lines.isEmpty());
    for (var words : lines) {
      var records = new RecordPacker();
      int arrow = words.indexOf("->");
      for (int at = 0; at < arrow; at += 3) {
        records.add(
            bytes(words.get(at)), bytes(words.get(at + 1)), Long.parseLong(words.get(at + 2)));
      }
      var packed = ByteString.copyFrom(records.take().stream().map(ByteString::copyFrom).toList());
      assertArrayEquals(bytes(words.get(arrow + 1)), packed.toByteArray());
      assertEquals(words.get(arrow + 2), "%08x".formatted(RecordPacker.checksum(packed)));
    }
  }
}
