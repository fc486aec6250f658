package dev.tidemark.client;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The keys from {@code start} up to but not including {@code end}, which is null for no end. */
public record Range(byte[] start, byte[] end) {
  public static final Range ALL = new Range(new byte[0], null);

  /** Every key that starts with {@code prefix}. */
  public static Range prefix(byte[] prefix) {
    return new Range(prefix, beyond(prefix, prefix.length));
  }

  /** The first key after {@code key}. */
  public static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The first key beyond all that start with the first {@code length} bytes of {@code key}. */
  static byte[] beyond(byte[] key, int length) {
    for (int last = length - 1; last >= 0; last--) {
      if (key[last] != (byte) 0xff) {
        var end = Arrays.copyOf(key, last + 1);
        end[last]++;
        return end;
      }
    }
    return null;
  }

  /** What its keys start with. It may go a little beyond that, as {@link Prefix#scanEnd} does. */
  public byte[] sharedPrefix() {
    if (end == null || isEmpty()) {
      return new byte[0];
    }
    int length = Arrays.mismatch(start, end);
    boolean isWhole = new Prefix(start, start.length).coversScan(this);
    return isWhole ? start : Arrays.copyOf(start, length);
  }

  public static int compare(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right);
  }

  /** The 8 bytes from {@code from} on as a big-endian number, with zeros from {@code end} on. */
  public static long abbreviate(byte[] bytes, int from, int end) {
    if (from + Long.BYTES <= end) {
      return ByteBuffer.wrap(bytes).getLong(from);
    }
    long word = 0;
    for (int at = from; at < from + Long.BYTES; at++) {
      word = word << Byte.SIZE | (at < end ? bytes[at] & 0xff : 0);
    }
    return word;
  }

  public boolean isEmpty() {
    return end != null && compare(end, start) <= 0;
  }

  public boolean contains(byte[] key) {
    return compare(key, start) >= 0 && (end == null || compare(key, end) < 0);
  }

  /** Whether it goes on at least up to {@code bound}, which is null for no end. */
  public boolean reaches(byte[] bound) {
    return end == null || (bound != null && compare(bound, end) <= 0);
  }

  /** Whether it has an end, and that is {@code bound}. */
  public boolean endsAt(byte[] bound) {
    return end != null && Arrays.equals(end, bound);
  }

  /** What a scan has covered once it has returned {@code key}. */
  Range through(byte[] key, boolean reverse) {
    return reverse ? new Range(key, end) : new Range(start, after(key));
  }

  /** What a scan has covered when it has {@code rest} left, which is null for nothing. */
  public Range before(Range rest, boolean reverse) {
    if (rest == null) {
      return this;
    }
    return reverse ? new Range(rest.end, end) : new Range(start, rest.start);
  }

  public Range intersection(Range other) {
    boolean endsFirst = other.end == null || (end != null && compare(end, other.end) < 0);
    return new Range(
        compare(start, other.start) > 0 ? start : other.start, endsFirst ? end : other.end);
  }

  /** What a scan has left after its first {@code part}. Null if nothing. */
  public Range rest(Range part, boolean reverse) {
    if (!reverse && part.end == null) {
      return null;
    }
    var rest = reverse ? new Range(start, part.start) : new Range(part.end, end);
    return rest.isEmpty() ? null : rest;
  }

  public Wire.Range toWire(boolean reverse, int limit) {
    var range = Wire.Range.newBuilder().setStart(UnsafeByteOperations.unsafeWrap(start));
    if (end != null) {
      range.setEnd(UnsafeByteOperations.unsafeWrap(end));
    }
    return range.setReverse(reverse).setLimit(limit).build();
  }

  /** What a node's {@code rows} cover. Throws unless they are a valid first page of this range. */
  public Slice slice(List<Row> rows, boolean more, boolean reverse) {
    for (int at = 1; at < rows.size(); at++) {
      if ((reverse ? -1 : 1) * compare(rows.get(at - 1).key, rows.get(at).key) >= 0) {
        throw Failure.malformed("a page is out of order");
      } else if (rows.get(at - 1).value == null) {
        throw Failure.malformed("a page goes on after a delete");
      }
    }
    if (rows.isEmpty()
        ? more
        : !contains(rows.get(0).key) || !contains(rows.get(rows.size() - 1).key)) {
      throw Failure.malformed("a page does not fit its range");
    }
    var all = new Slice(this, reverse, rows);
    if (rows.isEmpty() || rows.get(rows.size() - 1).value != null) {
      return more ? all.first(rows.size()) : all;
    } else if (!more) {
      throw Failure.malformed("a range ends in a delete");
    }
    // The node has stopped among dead rows, and this is the last that it has passed.
    return new Slice(through(rows.remove(rows.size() - 1).key, reverse), reverse, rows);
  }
}
