package dev.tidemark.flink.rows;

import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stores a map's entry whose key is too long for a row's key. SQL's joins keep whole rows as map
 * keys. It is stored data.
 *
 * <pre>
 * key    the map's prefix   the first 96 bytes of the entry's key   SHA-256 of that key
 * value  the usual value, with 2 added to its first byte   the entry's key   its length (4 bytes)
 * </pre>
 */
public final class LongMapKeys {
  private static final int HEAD_BYTES = 96;
  private static final int HASH_BYTES = 32;
  private static final int HAS_KEY = 2;

  private LongMapKeys() {}

  /** If the prefix alone is too long, the row stays as it is, and is refused. */
  private static boolean isShortened(byte[] key) {
    return key.length > RecordPacker.MAX_KEY_BYTES
        && RowKeys.suffixStart(key) + HEAD_BYTES + HASH_BYTES <= RecordPacker.MAX_KEY_BYTES;
  }

  public static byte[] storedKey(byte[] key) {
    if (!isShortened(key)) {
      return key;
    }
    int start = RowKeys.suffixStart(key);
    var hash = RowKeys.sha256(key, start);
    return RowKeys.withSuffix(Arrays.copyOf(key, start + HEAD_BYTES), hash, 0, HASH_BYTES);
  }

  /** Null for a delete. */
  public static byte[] storedValue(byte[] key, byte[] value) {
    if (value == null || !isShortened(key)) {
      return value;
    }
    int start = RowKeys.suffixStart(key);
    int length = key.length - start;
    var stored = ByteBuffer.allocate(value.length + length + Integer.BYTES);
    stored.put(value).put(key, start, length).putInt(length);
    return stored.put(0, (byte) (value[0] | HAS_KEY)).array();
  }

  /** Where the entry's own value ends in a stored one. */
  static int valueEnd(byte[] stored) {
    int lengthAt = stored.length - Integer.BYTES;
    return (stored[0] & HAS_KEY) == 0
        ? stored.length
        : lengthAt - ByteBuffer.wrap(stored).getInt(lengthAt);
  }

  /** A map's row as it would be if keys had no limit. */
  public static Row expand(Row stored) {
    return (stored.value[0] & HAS_KEY) == 0
        ? stored
        : expand(stored, RowKeys.suffixStart(stored.key));
  }

  /** The same, for a row whose entry's key starts there. */
  public static Row expand(Row stored, int suffixStart) {
    int end = valueEnd(stored.value);
    if (end == stored.value.length) {
      return stored;
    }
    var prefix = Arrays.copyOf(stored.key, suffixStart);
    var key = RowKeys.withSuffix(prefix, stored.value, end, stored.value.length - Integer.BYTES);
    var value = Arrays.copyOf(stored.value, end);
    value[0] &= ~HAS_KEY;
    return new Row(key, value, stored.written);
  }
}
