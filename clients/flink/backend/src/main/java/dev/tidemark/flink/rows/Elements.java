package dev.tidemark.flink.rows;

import java.util.Arrays;

/** A list's serialized elements, one after the other in one array. */
public final class Elements {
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

  public int size() {
    return size;
  }

  /** How many bytes the elements before that index have. */
  public int start(int index) {
    return index == 0 ? 0 : ends[index - 1];
  }

  /** A copy of one element. */
  public byte[] get(int index) {
    return Arrays.copyOfRange(bytes, start(index), ends[index]);
  }

  /** The length of the longest element, or 0. */
  public int longest() {
    int longest = 0;
    for (int index = 0; index < size; index++) {
      longest = Math.max(longest, ends[index] - start(index));
    }
    return longest;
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
