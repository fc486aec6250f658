package dev.tidemark.streams.rows;

import dev.tidemark.client.Range;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of a window or session store's index by time: docs/internals/kafka-rows.md.
 *
 * <p>They start with 00 00, which no escaped key does. Where a row's key has its time they have -1,
 * which no read asks for. So a reader that knows nothing of the index passes over them.
 */
public final class IndexRows {
  private static final long NO_TIME = -1;

  /** The key of the row that says which rows the index covers. */
  public static final byte[] COVERAGE =
      ByteBuffer.allocate(2 + 2 * Long.BYTES).position(2).putLong(NO_TIME).putLong(NO_TIME).array();

  /** An escaped prefix with a time behind it, so that nodes skip the files of other times. */
  private static final byte[] PREFIX = {0, 0, 1};

  private IndexRows() {}

  /** The entry of a row. Entries sort by {@link RowLayout#timeOrder}. */
  public static byte[] entry(RowLayout layout, byte[] rowKey) {
    var entry = ByteBuffer.allocate(PREFIX.length + timeBytes(layout) + rowKey.length);
    entry.put(PREFIX).put(rowKey, rowKey.length - layout.suffixBytes, timeBytes(layout));
    return entry.put(rowKey).putLong(entry.capacity() - layout.suffixBytes, NO_TIME).array();
  }

  /** The inverse of {@link #entry}. */
  public static byte[] rowKey(RowLayout layout, byte[] entry) {
    var key = Arrays.copyOfRange(entry, PREFIX.length + timeBytes(layout), entry.length);
    System.arraycopy(entry, PREFIX.length, key, key.length - layout.suffixBytes, Long.BYTES);
    return key;
  }

  /** The entries of these times, inclusive. Neither is negative. */
  public static Range between(long from, long to) {
    // Keys are compared without a sign, so this is right even if it overflows.
    return new Range(bound(from), bound(to + 1));
  }

  private static byte[] bound(long time) {
    return ByteBuffer.allocate(PREFIX.length + Long.BYTES).put(PREFIX).putLong(time).array();
  }

  /** A window's start, or a session's end and start. */
  private static int timeBytes(RowLayout layout) {
    return layout == RowLayout.SESSION ? 2 * Long.BYTES : Long.BYTES;
  }
}
