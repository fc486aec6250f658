package dev.tidemark.flink.cache;

import java.util.Arrays;
import java.util.zip.CRC32C;

/** A row's key, or the prefix of a list's or a map's rows, with its hash. */
public class CacheKey implements Comparable<CacheKey> {
  /** An array's header, and the mean of its padding. */
  private static final int ARRAY_OVERHEAD_BYTES = 20;

  /** Shared, so it must not be changed. */
  public final byte[] bytes;

  private final int hash;

  public CacheKey(byte[] bytes) {
    this.bytes = bytes;
    // Arrays.hashCode is slower, and gives neighbouring numbers the same hash.
    var crc = new CRC32C();
    crc.update(bytes, 0, bytes.length);
    // A CRC is linear, so similar keys can agree in the few bits that pick a bucket.
    hash = (int) (crc.getValue() * 0x9E3779B97F4A7C15L >>> Integer.SIZE);
  }

  CacheKey(CacheKey other) {
    bytes = other.bytes;
    hash = other.hash;
  }

  static long heapBytes(byte[] array) {
    return array == null ? 0 : ARRAY_OVERHEAD_BYTES + array.length;
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof CacheKey it && Arrays.equals(bytes, it.bytes);
  }

  @Override
  public final int hashCode() {
    return hash;
  }

  @Override
  public final int compareTo(CacheKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
