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
    for (; at < length; at++) {
      mixed = (mixed ^ (key[at] & 0xff)) * GOLDEN_RATIO;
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
    for (int at = 1; at < key.length; at++) {
      if (key[at] == 1 && key[at - 1] == 0) {
        return at + 1;
      }
    }
    return 0;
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
