package dev.tidemark.streams.rows;

import java.util.Arrays;

/** Numbers of 7 bits a byte, as in protobuf. Avro's are zigzag too. Any bytes may be passed. */
public final class Varints {
  private static final int MAX_BYTES = 10;

  private Varints() {}

  /** The position behind the number at {@code at}, or -1 if there is none. */
  public static int end(byte[] bytes, int at) {
    for (int next = at; at >= 0 && next < bytes.length && next < at + MAX_BYTES; next++) {
      if (bytes[next] >= 0) {
        return next + 1;
      }
    }
    return -1;
  }

  /** Of a number that has an {@link #end}. */
  public static long value(byte[] bytes, int at, boolean zigzag) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      value |= (bytes[at] & 0x7fL) << shift;
      if (bytes[at++] >= 0) {
        return zigzag ? (value >>> 1) ^ -(value & 1) : value;
      }
    }
  }

  /** The position behind a length at {@code at} and as many bytes, or -1. */
  public static int endOfBytes(byte[] bytes, int at, boolean zigzag) {
    int start = end(bytes, at);
    long length = start < 0 ? -1 : value(bytes, at, zigzag);
    return length < 0 || length > bytes.length - start ? -1 : start + (int) length;
  }

  public static byte[] encode(long value, boolean zigzag) {
    var bytes = new byte[MAX_BYTES];
    int length = 0;
    long rest = zigzag ? (value << 1) ^ (value >> 63) : value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
    return Arrays.copyOf(bytes, length);
  }
}
