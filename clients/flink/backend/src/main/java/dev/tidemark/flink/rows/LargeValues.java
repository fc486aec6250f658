package dev.tidemark.flink.rows;

import dev.tidemark.client.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;

/**
 * Cuts a large value into pieces, which are rows of their own under {@link RowKeys#piecesPrefix}.
 * The value's row keeps only a head. It is stored data.
 *
 * <pre>
 * head   04   the value's length (4 bytes)
 * piece  the next 16 KiB of the value, or the rest
 * </pre>
 */
public final class LargeValues {
  public static final int PIECE_BYTES = 16 << 10;

  /** A state's own value is cut early, so that a change sends only the pieces that it touches. */
  private static final int MAX_WHOLE_VALUE_BYTES = 64 << 10;

  /** A list's or a map's rows are cut late, since each costs their scan another round trip. */
  private static final int MAX_WHOLE_ITEM_BYTES = 4 << 20;

  private static final byte IS_HEAD = 4;
  private static final int HEAD_BYTES = 1 + Integer.BYTES;

  private LargeValues() {}

  /** How many pieces {@code value} is to be stored in. 0 if it stays whole, or is null. */
  public static int piecesFor(byte[] key, byte[] value) {
    boolean isCut =
        value != null
            && value.length > MAX_WHOLE_VALUE_BYTES
            && (value.length > MAX_WHOLE_ITEM_BYTES || RowKeys.suffixStart(key) == key.length);
    return isCut ? count(value.length) : 0;
  }

  private static int count(int length) {
    return (length - 1) / PIECE_BYTES + 1;
  }

  /** How many pieces belong to a stored value, which may be null. 0 unless it is a head. */
  public static int piecesOf(byte[] stored) {
    return stored != null && stored.length == HEAD_BYTES && stored[0] == IS_HEAD
        ? count(length(stored))
        : 0;
  }

  private static int length(byte[] head) {
    return ByteBuffer.wrap(head).getInt(1);
  }

  public static byte[] head(byte[] value) {
    return ByteBuffer.allocate(HEAD_BYTES).put(IS_HEAD).putInt(value.length).array();
  }

  public static byte[] piece(byte[] value, int index) {
    return Arrays.copyOfRange(value, index * PIECE_BYTES, end(value, index));
  }

  private static int end(byte[] value, int index) {
    return (int) Math.min(value.length, (index + 1L) * PIECE_BYTES);
  }

  /** Of the {@code same} pieces of {@code value}, clears those that {@code next} changes. */
  public static void clearChanged(BitSet same, byte[] value, byte[] next) {
    for (int index = same.nextSetBit(0); index >= 0; index = same.nextSetBit(index + 1)) {
      int from = index * PIECE_BYTES;
      if (from >= next.length
          || !Arrays.equals(value, from, end(value, index), next, from, end(next, index))) {
        same.clear(index);
      }
    }
  }

  /** The value, from all the rows under its pieces' prefix. Null if some are missing. */
  public static byte[] join(byte[] head, Iterator<Row> pieces) {
    var value = ByteBuffer.allocate(length(head));
    pieces.forEachRemaining(piece -> value.put(piece.value));
    return value.hasRemaining() ? null : value.array();
  }

  /** For a value that cannot have expired. */
  public static IllegalStateException missingPieces() {
    return new IllegalStateException("a large value lacks some of its pieces");
  }
}
