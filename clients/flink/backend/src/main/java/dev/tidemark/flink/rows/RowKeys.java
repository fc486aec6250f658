package dev.tidemark.flink.rows;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/**
 * The layout of rows' keys. It is stored data, and both state APIs share it.
 *
 * <pre>
 * value  HEADER  escaped(key, namespace)
 * list   HEADER  escaped(key, namespace)  00 01  offset (8 bytes)
 * map    HEADER  escaped(key, namespace)  00 01  the entry's key
 * timer  HEADER                           00 01  time, key, namespace
 * </pre>
 *
 * <p>The header is the key group in 2 bytes and the state's id in 4, as digits from 1 to 255. Nodes
 * and caches take all up to the first {@code 00 01} as a prefix that is read together. So escaping
 * puts a {@code 02} between a {@code 00} and a following {@code 01} or {@code 02}.
 */
public final class RowKeys {
  private static final int KEY_GROUP_BYTES = 2;
  private static final int HEADER_BYTES = KEY_GROUP_BYTES + Integer.BYTES;
  private static final int BASE = 255;
  private static final byte CLOSE = 1;
  private static final byte ESCAPE = 2;

  private RowKeys() {}

  /** A hash, since subtasks register states in any order and must agree. No byte of it is 0. */
  public static int stateId(String name) {
    long hash =
        UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits()
            & Long.MAX_VALUE;
    int id = 0;
    for (int digit = 0; digit < Integer.BYTES; digit++, hash /= BASE) {
      id = id << Byte.SIZE | (int) (hash % BASE + 1);
    }
    return id;
  }

  /** All rows of a state in a key group. */
  public static Range range(int keyGroup, int stateId) {
    return Range.prefix(prefix(keyGroup, stateId, Shape.VALUE, new byte[0], 0, 0));
  }

  /** What all timers of a queue in a key group start with. */
  public static byte[] queuePrefix(int keyGroup, int stateId) {
    return prefix(keyGroup, stateId, Shape.QUEUE, new byte[0], 0, 0);
  }

  /** A value's whole key, or a collection's prefix, for a serialized key and namespace. */
  public static byte[] prefix(
      int keyGroup, int stateId, Shape shape, byte[] bytes, int from, int to) {
    int length = HEADER_BYTES + to - from + (shape == Shape.VALUE ? 0 : 2);
    for (int at = from + 1; at < to; at++) {
      length += needsEscape(bytes, at) ? 1 : 0;
    }
    var key = new byte[length];
    key[0] = (byte) (keyGroup / BASE + 1);
    key[1] = (byte) (keyGroup % BASE + 1);
    ByteBuffer.wrap(key).putInt(KEY_GROUP_BYTES, stateId);
    for (int at = from, next = HEADER_BYTES; at < to; at++) {
      if (at > from && needsEscape(bytes, at)) {
        key[next++] = ESCAPE;
      }
      key[next++] = bytes[at];
    }
    if (shape != Shape.VALUE) {
      key[length - 1] = CLOSE;
    }
    return key;
  }

  private static boolean needsEscape(byte[] bytes, int at) {
    return bytes[at - 1] == 0 && (bytes[at] == CLOSE || bytes[at] == ESCAPE);
  }

  /** Where a list's offset, a map's key or a timer starts. For a value, the key's length. */
  public static int suffixStart(byte[] rowKey) {
    return Prefix.escaped(rowKey).length;
  }

  /** The serialized key and namespace that {@link #prefix} was given. */
  public static byte[] keyAndNamespace(byte[] rowKey, Shape shape) {
    int end = shape == Shape.VALUE ? rowKey.length : suffixStart(rowKey) - 2;
    var bytes = new ByteArrayOutputStream(end);
    for (int at = HEADER_BYTES; at < end; at++) {
      if (rowKey[at - 1] != 0 || rowKey[at] != ESCAPE) {
        bytes.write(rowKey[at]);
      }
    }
    return bytes.toByteArray();
  }

  public static byte[] withSuffix(byte[] prefix, byte[] bytes, int from, int to) {
    var key = Arrays.copyOf(prefix, prefix.length + to - from);
    System.arraycopy(bytes, from, key, prefix.length, to - from);
    return key;
  }

  /** That of a list's row. */
  public static long offset(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getLong(rowKey.length - Long.BYTES);
  }

  public static byte[] withOffset(byte[] prefix, long offset) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(offset).array();
  }
}
