package dev.tidemark.flink.rows;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A list's serialized elements, one after the other in one array.
 *
 * <p>A row has a chunk of them, which is stored data: a byte of flags, their count, each one's
 * length, and then their bytes. Numbers have 7 bits to a byte, the lowest first.
 */
public final class Elements {
  /** A chunk has no more than this, unless it is of one element. About a node's block. */
  public static final int CHUNK_BYTES = 4 << 10;

  /** Stands between elements in a canonical savepoint, and for queryable state. */
  public static final byte DELIMITER = ',';

  private static final int VARINT_BITS = 7;
  private static final int VARINT_MORE = 1 << VARINT_BITS;
  private static final byte[] NO_BYTES = {};
  private static final int[] NO_ENDS = {};

  /** The object, and the headers of its arrays. */
  private static final int OVERHEAD_BYTES = 64;

  /** {@link #shiftTo} compares no more than this many times the list's bytes. */
  private static final int MAX_SHIFT_PASSES = 4;

  byte[] bytes;
  private int[] ends;
  private int size;

  public Elements() {
    this(NO_BYTES, NO_ENDS);
  }

  Elements(byte[] bytes, int[] ends) {
    this.bytes = bytes;
    this.ends = ends;
    size = ends.length;
  }

  /** It shares the array, and never changes it. */
  public static Elements of(byte[] element) {
    return new Elements(element, new int[] {element.length});
  }

  public static Elements ofChunk(byte[] chunk) {
    var in = ByteBuffer.wrap(chunk).position(1);
    var ends = new int[readVarint(in)];
    for (int index = 0, end = 0; index < ends.length; index++) {
      ends[index] = end += readVarint(in);
    }
    return new Elements(Arrays.copyOfRange(chunk, in.position(), chunk.length), ends);
  }

  /** The row's value that has the elements from {@code from} up to {@code to}. */
  public byte[] chunk(int from, int to) {
    int length = start(to) - start(from);
    int headerBytes = 1 + varintBytes(to - from);
    for (int index = from; index < to; index++) {
      headerBytes += varintBytes(ends[index] - start(index));
    }
    var out = ByteBuffer.allocate(headerBytes + length).position(1);
    writeVarint(to - from, out);
    for (int index = from; index < to; index++) {
      writeVarint(ends[index] - start(index), out);
    }
    return out.put(bytes, start(from), length).array();
  }

  /** All elements with delimiters. It must have one. */
  public byte[] toCanonical() {
    var out = ByteBuffer.allocate(Math.addExact(start(size), size - 1)).put(bytes, 0, ends[0]);
    for (int index = 1; index < size; index++) {
      out.put(DELIMITER).put(bytes, start(index), ends[index] - start(index));
    }
    return out.array();
  }

  /** About how many bytes those elements take in chunks. */
  public long chunkBytes(int from, int to) {
    return (long) start(to) - start(from) + (to - from);
  }

  /** Where the chunk that starts at {@code from} ends. */
  public int chunkEnd(int from) {
    int to = from + 1;
    while (to < size && chunkBytes(from, to + 1) <= CHUNK_BYTES) {
      to++;
    }
    return to;
  }

  private static int varintBytes(int number) {
    return (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number | 1)) / VARINT_BITS + 1;
  }

  private static void writeVarint(int number, ByteBuffer out) {
    for (; number >= VARINT_MORE; number >>>= VARINT_BITS) {
      out.put((byte) (number | VARINT_MORE));
    }
    out.put((byte) number);
  }

  private static int readVarint(ByteBuffer in) {
    for (int number = 0, shift = 0; ; shift += VARINT_BITS) {
      byte next = in.get();
      number |= (next & (VARINT_MORE - 1)) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  public int size() {
    return size;
  }

  /** How many bytes the elements before that index have. */
  public int start(int index) {
    return index == 0 ? 0 : ends[index - 1];
  }

  /** Gives a copy of each element. */
  public void forEach(Consumer<byte[]> action) {
    for (int index = 0; index < size; index++) {
      action.accept(Arrays.copyOfRange(bytes, start(index), ends[index]));
    }
  }

  /**
   * How many of its first elements must go, so that {@code next} begins with the rest. It gives up
   * on lists that repeat themselves a lot, and then says all.
   */
  public int shiftTo(Elements next) {
    int end = start(size);
    long comparedBytes = 0;
    for (int shift = Math.max(0, size - next.size); shift < size; shift++) {
      int from = start(shift);
      int mismatch = Arrays.mismatch(bytes, from, end, next.bytes, 0, next.start(size - shift));
      if (mismatch < 0) {
        return hasEndsOf(next, shift) ? shift : size;
      } else if ((comparedBytes += mismatch) > (long) MAX_SHIFT_PASSES * end) {
        break;
      }
    }
    return size;
  }

  private boolean hasEndsOf(Elements next, int shift) {
    int from = start(shift);
    for (int index = shift; index < size; index++) {
      if (ends[index] - from != next.ends[index - shift]) {
        return false;
      }
    }
    return true;
  }

  public void add(byte[] element) {
    addAll(of(element));
  }

  public void addAll(Elements more) {
    int start = start(size);
    int length = more.start(more.size);
    if (bytes.length - start < length) {
      bytes = Arrays.copyOf(bytes, grown(bytes.length, Math.addExact(start, length)));
    }
    if (ends.length - size < more.size) {
      ends = Arrays.copyOf(ends, grown(ends.length, size + more.size));
    }
    System.arraycopy(more.bytes, 0, bytes, start, length);
    for (int index = 0; index < more.size; index++) {
      ends[size++] = start + more.ends[index];
    }
  }

  private static int grown(int capacity, int needed) {
    return Math.max(needed, capacity + capacity / 2);
  }

  public long heapBytes() {
    return OVERHEAD_BYTES + bytes.length + (long) Integer.BYTES * ends.length;
  }
}
