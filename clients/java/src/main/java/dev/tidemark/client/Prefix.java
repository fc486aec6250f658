package dev.tidemark.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The first bytes of a key, or all of them, as the key of a hash table. */
public class Prefix implements Comparable<Prefix> {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final long EACH_BYTE = 0x0101010101010101L;

  public final byte[] key;
  public final int length;
  private final int hash;

  public Prefix(byte[] key, int length) {
    this.key = key;
    this.length = length;
    // Arrays.hashCode gives big-endian numbers few distinct values.
    long mixed = length;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      mixed = (mixed ^ (long) WORDS.get(key, at)) * GOLDEN_RATIO;
      mixed ^= mixed >>> 32;
    }
    if (0 < at && at < length) {
      // The last word overlaps the one before.
      mixed = (mixed ^ (long) WORDS.get(key, length - Long.BYTES)) * GOLDEN_RATIO;
      mixed ^= mixed >>> 32;
    } else {
      for (; at < length; at++) {
        mixed = (mixed ^ (key[at] & 0xff)) * GOLDEN_RATIO;
      }
    }
    hash = (int) (mixed * GOLDEN_RATIO >>> 32);
  }

  private Prefix(byte[] key, int hash, int length) {
    this.key = key;
    this.length = length;
    this.hash = hash;
  }

  /** With an array of its own, which has nothing else. */
  public final Prefix copy() {
    return new Prefix(Arrays.copyOf(key, length), hash, length);
  }

  /** Up to and with the first bytes 00 01, or else the whole key. */
  public static Prefix escaped(byte[] key) {
    int length = closedLength(key);
    return new Prefix(key, length == 0 ? key.length : length);
  }

  /** How many bytes {@code key} has up to and with the first 00 01. 0 if it has none. */
  public static int closedLength(byte[] key) {
    int second = afterZero(key, 0, key.length, 1, 1);
    return second == key.length ? 0 : second + 1;
  }

  /** The index of the first {@code one} or {@code other} that follows a 00, or else {@code to}. */
  public static int afterZero(byte[] bytes, int from, int to, int one, int other) {
    int at = from + 1;
    // Eight pairs at once.
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long before = (long) WORDS.get(bytes, at - 1);
      long word = (long) WORDS.get(bytes, at);
      long found =
          zeroBytes(before | (word ^ one * EACH_BYTE))
              | zeroBytes(before | (word ^ other * EACH_BYTE));
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < to && !((bytes[at] == one || bytes[at] == other) && bytes[at - 1] == 0)) {
      at++;
    }
    return Math.min(at, to);
  }

  /** Its lowest bit that is set lies in the lowest byte of {@code word} that is 0. */
  private static long zeroBytes(long word) {
    return (word - EACH_BYTE) & ~word & (EACH_BYTE << (Byte.SIZE - 1));
  }

  /** Whether longer keys can have this prefix, if it was made by {@link #escaped}. */
  public final boolean isClosed() {
    return length >= 2 && key[length - 2] == 0 && key[length - 1] == 1;
  }

  /** The first key beyond all that have this prefix, or null. */
  public final byte[] end() {
    return Range.beyond(key, length);
  }

  /**
   * Behind the next key of the same length, or null. Kafka's ranges include their ends, so that is
   * where a scan of a prefix by {@code range} ends.
   */
  public final byte[] scanEnd() {
    var end = end();
    return end == null ? null : Arrays.copyOf(end, length + 1);
  }

  /** Whether all keys of {@code range} have this prefix. */
  public final boolean contains(Range range) {
    return contains(range, end());
  }

  /** The same, up to {@link #scanEnd}. */
  public final boolean coversScan(Range range) {
    return contains(range, scanEnd());
  }

  private boolean contains(Range range, byte[] beyond) {
    var start = range.start();
    return Arrays.equals(key, 0, length, start, 0, Math.min(length, start.length))
        && beyond != null
        && range.end() != null
        && Range.compare(range.end(), beyond) <= 0;
  }

  @Override
  public final int hashCode() {
    return hash;
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof Prefix that
        && hash == that.hash
        && Arrays.equals(key, 0, length, that.key, 0, that.length);
  }

  @Override
  public final int compareTo(Prefix that) {
    return Arrays.compareUnsigned(key, 0, length, that.key, 0, that.length);
  }
}
