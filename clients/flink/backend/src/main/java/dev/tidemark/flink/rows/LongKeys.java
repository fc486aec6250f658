package dev.tidemark.flink.rows;

import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stores a value, a map's entry or a timer whose key is too long for a row's key, under a hash.
 * SQL's joins keep whole rows as map keys. It is stored data.
 *
 * <pre>
 * prefix  if it leaves no room for a suffix of 128 bytes, {@link RowKeys#hashedPrefix}
 * suffix  if it does not fit behind that, its first 96 bytes and its SHA-256
 * value   the usual value, with 2 added to its first byte   the whole key   its length (4 bytes)
 * </pre>
 *
 * <p>A timer's empty value counts as one byte of 0 for that.
 */
public final class LongKeys {
  private static final int HEAD_BYTES = 96;
  private static final int HASH_BYTES = 32;
  private static final int MAX_PREFIX_BYTES = RecordPacker.MAX_KEY_BYTES - HEAD_BYTES - HASH_BYTES;
  private static final int HAS_KEY = 2;

  private LongKeys() {}

  /** A key or a prefix as it is stored. That is the same array, unless it has to be shortened. */
  public static byte[] storedKey(byte[] key, Shape shape) {
    if (key.length <= MAX_PREFIX_BYTES || shape == Shape.LIST) {
      return key;
    }
    int start = RowKeys.suffixStart(key);
    if (start > MAX_PREFIX_BYTES) {
      var prefix = RowKeys.hashedPrefix(RowKeys.prefixOf(key), shape);
      return storedKey(RowKeys.withSuffix(prefix, key, start, key.length), shape);
    }
    if (RecordPacker.fits(key)) {
      return key;
    }
    var hash = RowKeys.sha256(key, start);
    return RowKeys.withSuffix(Arrays.copyOf(key, start + HEAD_BYTES), hash, 0, HASH_BYTES);
  }

  /** The value of a row whose {@code key} is shortened. Null for a delete. */
  public static byte[] withKey(byte[] value, byte[] key) {
    if (value == null) {
      return null;
    }
    int end = Math.max(1, value.length);
    var stored = Arrays.copyOf(value, end + key.length + Integer.BYTES);
    stored[0] |= HAS_KEY;
    return ByteBuffer.wrap(stored).position(end).put(key).putInt(key.length).array();
  }

  /** Where the usual value ends in a stored one. */
  static int valueEnd(byte[] stored) {
    int lengthAt = stored.length - Integer.BYTES;
    return stored.length == 0 || (stored[0] & HAS_KEY) == 0
        ? stored.length
        : lengthAt - ByteBuffer.wrap(stored).getInt(lengthAt);
  }

  /** A row as it would be if keys had no limit. Its value lacks the key's first bytes, or none. */
  public static Row expand(Row stored, int lackingBytes) {
    int end = valueEnd(stored.value);
    if (end == stored.value.length) {
      return stored;
    }
    var start = Arrays.copyOf(stored.key, lackingBytes);
    var key = RowKeys.withSuffix(start, stored.value, end, stored.value.length - Integer.BYTES);
    var value = Arrays.copyOf(stored.value, end);
    value[0] &= ~HAS_KEY;
    return new Row(key, value, stored.written);
  }
}
