package dev.tidemark.flink.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
    var group = "02 2e ";
    var ending = "00 01 c9 b5 c5 72";
    var values =
        new KeyCodec<>(id, Shape.VALUE, IntSerializer.INSTANCE, VoidNamespaceSerializer.INSTANCE);
    assertEquals(
        group + "00 00 02 01 02 00 " + ending,
        HEX.formatHex(values.prefix(300, 0x0102, VoidNamespace.INSTANCE)));
    var lists =
        new KeyCodec<>(id, Shape.LIST, StringSerializer.INSTANCE, StringSerializer.INSTANCE);
    assertEquals(
        group + "02 6b 02 02 6e 02 " + ending + " 00 00 00 00 00 00 00 07",
        HEX.formatHex(RowKeys.withOffset(lists.prefix(300, "k", "n"), 7)));
    assertEquals("fe " + group + ending, HEX.formatHex(RowKeys.queuePrefix(300, id)));
    var map = RowKeys.prefix(300, id, Shape.MAP, new byte[] {7}, 0, 1);
    assertEquals(group + "07 c5 76 " + ending, HEX.formatHex(map));
    assertEquals(
        "ff f9 ba 26 19 88 bc 70 42 c1 4f 3d ee 29 db 56 88 0a a6 40 3a 7e d9 39 d6 2a 9c 71 32 36 8e c4 14 "
            + ending,
        HEX.formatHex(RowKeys.piecesPrefix(map)));

    var elements = Elements.of(new byte[] {8, 9});
    elements.add(new byte[130]);
    assertEquals("00 02 02 82 01 08 09 00", HEX.formatHex(elements.chunk(0, 2), 0, 8));
    assertEquals("04 00 02 00 00", HEX.formatHex(LargeValues.head(new byte[1 << 17])));
  }

  @Test
  void anyBytesComeBackAndOnlyTheirEndClosesAPrefix() {
    var random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      var bytes = new byte[random.nextInt(round % 2 == 0 ? 8 : 40)];
      for (int at = 0; at < bytes.length; at++) {
        bytes[at] = (byte) (random.nextInt(5) - 1);
      }
      int keyGroup = random.nextInt(1 << 15);
      int id = RowKeys.stateId("state " + round);
      var value = RowKeys.prefix(keyGroup, id, Shape.VALUE, bytes, 0, bytes.length);
      assertEquals(value.length, RowKeys.suffixStart(value));
      assertArrayEquals(bytes, RowKeys.keyAndNamespace(value, Shape.VALUE));
      var escaped = new String(bytes, ISO_8859_1).replaceAll("\0(?=[\1\2])", "\0\2");
      assertEquals(escaped, new String(value, 2, value.length - 8, ISO_8859_1));
      var prefix = RowKeys.prefix(keyGroup, id, Shape.MAP, bytes, 0, bytes.length);
      var entry = RowKeys.withSuffix(prefix, bytes, 0, bytes.length);
      assertEquals(prefix.length, RowKeys.suffixStart(entry));
      assertArrayEquals(bytes, RowKeys.keyAndNamespace(entry, Shape.MAP));
      assertEquals(id, RowKeys.stateId(entry));
      assertTrue(RowKeys.states(keyGroup).contains(entry));
    }
  }
}
