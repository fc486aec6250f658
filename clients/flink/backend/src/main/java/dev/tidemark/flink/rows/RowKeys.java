package dev.tidemark.flink.rows;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * The layout of rows' keys. It is stored data, and both state APIs share it.
 *
 * <pre>
 * value     group  escaped(key, namespace)        00 01  state
 * list      group  escaped(key, namespace)        00 01  state  offset (8 bytes)
 * map       group  escaped(key, namespace)  mark  00 01  state  the entry's key
 * timer  FE group                                 00 01  state  time, key, namespace
 * piece  FF escaped(SHA-256 of its row's key)     00 01  state  its number (8 bytes)
 * </pre>
 *
 * <p>The key group has 2 bytes and the state's id 4, as digits from 1 to 255. A partition is a
 * family, whose tags are those ids. Nodes take all up to the first {@code 00 01} as a prefix. So
 * escaping puts a {@code 02} between a {@code 00} and a following {@code 01} or {@code 02}.
 *
 * <p>A map's mark is two bytes of its id. It gives the map a prefix of its own, right after its
 * key's other rows. So filters can tell that one side of a join is empty, though the other is not.
 */
public final class RowKeys {
  public static final int KEY_GROUP_BYTES = 2;
  private static final int MARK_BYTES = 2;

  /** 00 01 and the state's id. */
  private static final int ENDING_BYTES = 2 + Integer.BYTES;

  private static final byte TIMERS = (byte) 0xfe;
  private static final byte PIECES = (byte) 0xff;

  /** Set in each byte of a mark, so that none needs an escape. */
  private static final int MARK_BITS = 0x0404;

  private static final int BASE = 255;
  private static final byte CLOSE = 1;
  private static final byte ESCAPE = 2;
  private static final byte[] HASHED = {0, ESCAPE, 3};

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

  /** The state that a row belongs to. */
  public static int stateId(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getInt(Prefix.closedLength(rowKey));
  }

  private static byte[] digits(int keyGroup) {
    return new byte[] {(byte) (keyGroup / BASE + 1), (byte) (keyGroup % BASE + 1)};
  }

  private static byte[] timersStart(int keyGroup) {
    return withSuffix(new byte[] {TIMERS}, digits(keyGroup), 0, KEY_GROUP_BYTES);
  }

  /** The rows of all states in a key group, but for the pieces of large values. */
  public static Range states(int keyGroup) {
    return Range.prefix(digits(keyGroup));
  }

  /** Those and the key group's timers. */
  public static List<Range> statesAndTimers(int keyGroup) {
    return List.of(states(keyGroup), Range.prefix(timersStart(keyGroup)));
  }

  /** What the rows of a key's states start with, in all its namespaces. */
  public static byte[] startOf(SerializedKey key) {
    var closed = closed(digits(key.keyGroup()), key.bytes(), 0, key.bytes().length, 0, 0);
    return Arrays.copyOf(closed, closed.length - ENDING_BYTES);
  }

  /** What all timers of a queue in a key group start with. */
  public static byte[] queuePrefix(int keyGroup, int stateId) {
    return prefix(keyGroup, stateId, Shape.QUEUE, new byte[0], 0, 0);
  }

  /** What the pieces of a row's value start with. */
  public static byte[] piecesPrefix(byte[] rowKey) {
    var hash = sha256(rowKey, 0);
    return closed(new byte[] {PIECES}, hash, 0, hash.length, 0, stateId(rowKey));
  }

  static byte[] sha256(byte[] bytes, int from) {
    try {
      var hash = MessageDigest.getInstance("SHA-256");
      hash.update(bytes, from, bytes.length - from);
      return hash.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  /** A value's whole key, or a collection's prefix, for a serialized key and namespace. */
  public static byte[] prefix(
      int keyGroup, int stateId, Shape shape, byte[] bytes, int from, int to) {
    var start = shape == Shape.QUEUE ? timersStart(keyGroup) : digits(keyGroup);
    return closed(start, bytes, from, to, markBytes(shape), stateId);
  }

  /**
   * What stands for a {@link #prefix} that is too long: in place of its key and namespace, 00 02 03
   * and its escaped SHA-256. No key is escaped to those three bytes.
   */
  static byte[] hashedPrefix(byte[] prefix, Shape shape) {
    var hash = sha256(prefix, 0);
    var start = withSuffix(Arrays.copyOf(prefix, KEY_GROUP_BYTES), HASHED, 0, HASHED.length);
    return closed(start, hash, 0, hash.length, markBytes(shape), stateId(prefix));
  }

  /** Whether a state's row has a {@link #hashedPrefix}. */
  public static boolean isHashed(byte[] rowKey) {
    return Arrays.equals(
        rowKey, KEY_GROUP_BYTES, KEY_GROUP_BYTES + HASHED.length, HASHED, 0, HASHED.length);
  }

  private static int markBytes(Shape shape) {
    return shape == Shape.MAP ? MARK_BYTES : 0;
  }

  private static byte[] closed(
      byte[] start, byte[] bytes, int from, int to, int markBytes, int stateId) {
    int escapes = 0;
    for (int at = from; (at = nextEscape(bytes, at, to)) < to; ) {
      escapes++;
    }
    var key = Arrays.copyOf(start, start.length + to - from + escapes + markBytes + ENDING_BYTES);
    var out = ByteBuffer.wrap(key).position(start.length);
    for (int end; escapes-- > 0; from = end) {
      end = nextEscape(bytes, from, to);
      out.put(bytes, from, end - from).put(ESCAPE);
    }
    out.put(bytes, from, to - from);
    if (markBytes > 0) {
      out.putShort((short) (stateId | MARK_BITS));
    }
    out.putShort(CLOSE).putInt(stateId);
    return key;
  }

  /** The index of the first 01 or 02 that follows a 00 from there on, or else {@code to}. */
  private static int nextEscape(byte[] bytes, int from, int to) {
    return Prefix.afterZero(bytes, from, to, CLOSE, ESCAPE);
  }

  /** Where a list's offset, a map's key or a timer starts. For a value, the key's length. */
  public static int suffixStart(byte[] rowKey) {
    return Prefix.closedLength(rowKey) + Integer.BYTES;
  }

  /** The {@link #prefix} of a row's key. */
  public static byte[] prefixOf(byte[] rowKey) {
    return Arrays.copyOf(rowKey, suffixStart(rowKey));
  }

  /** The serialized key and namespace that {@link #prefix} was given. */
  public static byte[] keyAndNamespace(byte[] rowKey, Shape shape) {
    int end = suffixStart(rowKey) - ENDING_BYTES - markBytes(shape);
    return unescape(rowKey, shape == Shape.QUEUE ? end : KEY_GROUP_BYTES, end);
  }

  /** The byte before {@code from} must not be 0. */
  public static byte[] unescape(byte[] rowKey, int from, int to) {
    var bytes = new ByteArrayOutputStream(to);
    for (int at = from; at < to; at++) {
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
