package dev.tidemark.streams.rows;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of the index of a {@code suppress()} buffer. They sort as its records are emitted: by
 * time, and then by key. Like {@link IndexRows}, they start with 00 00, which no escaped key does.
 */
public final class BufferEntries {
  /** The key of the row that has the buffer's totals. */
  public static final byte[] SUMMARY = {0, 0, 0};

  /** All entries lie between these. */
  public static final byte[] START = {0, 0, 1};

  public static final byte[] END = {0, 0, 2};

  private static final int KEY_AT = START.length + Long.BYTES;

  private BufferEntries() {}

  public static byte[] entry(long time, byte[] key) {
    var entry = ByteBuffer.allocate(KEY_AT + key.length).put(START);
    return entry.putLong(time ^ Long.MIN_VALUE).put(key).array();
  }

  public static long time(byte[] entry) {
    return ByteBuffer.wrap(entry).getLong(START.length) ^ Long.MIN_VALUE;
  }

  /** As the changelog has it. */
  public static byte[] key(byte[] entry) {
    return Arrays.copyOfRange(entry, KEY_AT, entry.length);
  }
}
