package dev.tidemark.flink.rows;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Prefix;
import java.util.HexFormat;
import java.util.Random;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.junit.jupiter.api.Test;

class RowKeysTest {
  private static final HexFormat HEX = HexFormat.ofDelimiter(" ");

  @Test
  void theStoredLayoutDoesNotChange() {
    int id = RowKeys.stateId("count");
    var header = "02 2e c9 b5 c5 72 ";
    var values =
        new KeyCodec<>(id, Shape.VALUE, IntSerializer.INSTANCE, VoidNamespaceSerializer.INSTANCE);
    assertEquals(
        header + "00 00 02 01 02 00",
        HEX.formatHex(values.prefix(300, 0x0102, VoidNamespace.INSTANCE)));
    var lists =
        new KeyCodec<>(id, Shape.LIST, StringSerializer.INSTANCE, StringSerializer.INSTANCE);
    assertEquals(
        header + "02 6b 02 02 6e 02 00 01 00 00 00 00 00 00 00 07",
        HEX.formatHex(RowKeys.withOffset(lists.prefix(300, "k", "n"), 7)));
    assertEquals(header + "00 01", HEX.formatHex(RowKeys.queuePrefix(300, id)));
  }

  @Test
  void anyBytesComeBackAndOnlyTheirEndClosesAPrefix() {
    var random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      var bytes = new byte[random.nextInt(8)];
      for (int at = 0; at < bytes.length; at++) {
        bytes[at] = (byte) (random.nextInt(5) - 1);
      }
      int keyGroup = random.nextInt(1 << 15);
      int id = RowKeys.stateId("state " + round);
      var value = RowKeys.prefix(keyGroup, id, Shape.VALUE, bytes, 0, bytes.length);
      assertFalse(Prefix.escaped(value).isClosed());
      assertArrayEquals(bytes, RowKeys.keyAndNamespace(value, Shape.VALUE));
      var prefix = RowKeys.prefix(keyGroup, id, Shape.MAP, bytes, 0, bytes.length);
      var entry = RowKeys.withSuffix(prefix, bytes, 0, bytes.length);
      assertEquals(prefix.length, RowKeys.suffixStart(entry));
      assertArrayEquals(bytes, RowKeys.keyAndNamespace(entry, Shape.MAP));
      assertTrue(RowKeys.range(keyGroup, id).contains(entry));
    }
  }
}
