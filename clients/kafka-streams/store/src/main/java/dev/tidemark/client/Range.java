package dev.tidemark.client;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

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

  static int compare(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right);
  }

  boolean isEmpty() {
    return end != null && compare(end, start) <= 0;
  }

  boolean contains(byte[] key) {
    return compare(key, start) >= 0 && (end == null || compare(key, end) < 0);
  }

  Range intersection(Range other) {
    boolean endsFirst = other.end == null || (end != null && compare(end, other.end) < 0);
    return new Range(
        compare(start, other.start) > 0 ? start : other.start, endsFirst ? end : other.end);
  }

  /** What a scan has left after its first {@code part}. Null if nothing. */
  Range rest(Range part, boolean reverse) {
    if (!reverse && part.end == null) {
      return null;
    }
    var rest = reverse ? new Range(start, part.start) : new Range(part.end, end);
    return rest.isEmpty() ? null : rest;
  }

  Wire.Range toWire(boolean reverse, int limit) {
    var range = Wire.Range.newBuilder().setStart(UnsafeByteOperations.unsafeWrap(start));
    if (end != null) {
      range.setEnd(UnsafeByteOperations.unsafeWrap(end));
    }
    return range.setReverse(reverse).setLimit(limit).build();
  }

  /**
   * The rows of {@code page} in ascending order. Throws unless it is a valid first page of this
   * range.
   */
  Row[] rows(Wire.Page page, boolean reverse) {
    var given = RecordPacker.unpack(page.getPacked());
    page.getRowsList().forEach(row -> given.add(new Row(row)));
    var rows = new Row[given.size()];
    for (int at = 0; at < rows.length; at++) {
      rows[at] = given.get(reverse ? rows.length - 1 - at : at);
      if (at > 0 && compare(rows[at - 1].key, rows[at].key) >= 0) {
        throw Failure.malformed("a page is out of order");
      }
    }
    if (rows.length == 0
        ? page.getMore()
        : !contains(rows[0].key) || !contains(rows[rows.length - 1].key)) {
      throw Failure.malformed("a page does not fit its range");
    }
    return rows;
  }
}
