package dev.tidemark.client.filter;

import static dev.tidemark.client.SharedTestVectors.bytes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.SharedTestVectors;
import dev.tidemark.client.Wire;
import dev.tidemark.client.pages.PagePool;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileFilterTest {
  private static FileFilter filter(List<String> words) {
    var fingerprints = ByteString.copyFrom(bytes(words.get(3)));
    var listed = Wire.FilterFile.newBuilder().setSizeBytes(fingerprints.size()).build();
    var page = Wire.FilterPage.newBuilder().setSeed(Long.parseUnsignedLong(words.get(1), 16));
    page.setSegmentLength(Integer.parseInt(words.get(2))).setSizeBytes(fingerprints.size());
    var filter = new FileFilter(listed, new PagePool(1 << 16));
    filter.add(page.setFingerprints(fingerprints).build());
    return filter;
  }

  @Test
  void hashesAndAnswersAreThoseOfTheSharedVectors() throws IOException {
    FileFilter filter = null;
    int keys = 0;
    for (var words : SharedTestVectors.read("key-filter.txt")) {
      if (words.get(0).equals("filter")) {
        filter = filter(words);
      } else if (words.size() > 1) {
        var key = bytes(words.get(0));
        long hash = KeyFilter.hash(new Prefix(key, key.length));
        assertEquals(Long.parseUnsignedLong(words.get(2), 16), hash);
        assertEquals(words.get(6).equals("maybe"), filter.mayHold(hash));
        keys++;
      }
    }
    assertTrue(keys > 20);
  }
}
