package dev.tidemark.flink.prefetch;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;

/**
 * A rule that makes a serialized map key of a serialized record. It runs no serializer, since one
 * that is given the wrong bytes may ask for any amount of memory.
 *
 * @param length that of the key, unless its form tells that
 */
record RecordPart(Form form, int offset, int length) {
  /** A row of SQL is its length, its kind and null bits in words of 8 bytes, and a word a field. */
  private static final int ROW_START = Integer.BYTES;

  /** Parts further into a record are not looked for. */
  private static final int MAX_OFFSET = 512;

  private static final int WORD_BYTES = Long.BYTES;

  enum Form {
    /** All of a row of SQL, as an insert. A join without a unique key looks that up. */
    ROW,
    /** A field of such a row with a fixed size. It is little-endian there. */
    ROW_NUMBER,
    /** A string or a binary field of such a row. */
    ROW_STRING,
    /** Any record's bytes as they are. */
    SLICE,
    /** The same, counted from its end, as for a field that follows one of varying size. */
    LATE_SLICE
  }

  /**
   * A rule that gives {@code key}, or null. It tries the form of the rule that has {@code failed}
   * last, since that may fit each record, though never in the same way. That may be null.
   */
  static RecordPart find(byte[] record, byte[] key, RecordPart failed) {
    var forms = Arrays.asList(Form.values());
    Collections.rotate(forms, failed == null ? 0 : -1 - failed.form.ordinal());
    for (var form : forms) {
      boolean isField = form == Form.ROW_NUMBER || form == Form.ROW_STRING;
      int end = form == Form.ROW ? 1 : Math.min(record.length, MAX_OFFSET);
      for (int at = isField ? ROW_START : 0; at < end; at += isField ? WORD_BYTES : 1) {
        var part = new RecordPart(form, at, key.length);
        if (Arrays.equals(part.of(record), key)) {
          return part;
        }
      }
    }
    return null;
  }

  /** Null if the record has no such part. */
  byte[] of(byte[] record) {
    return switch (form) {
      case ROW -> asInsert(record);
      case ROW_NUMBER -> length > WORD_BYTES ? null : reversed(slice(record, offset, length));
      case ROW_STRING -> string(record);
      case SLICE -> slice(record, offset, length);
      case LATE_SLICE -> slice(record, record.length - offset - length, length);
    };
  }

  private static byte[] slice(byte[] record, int from, int length) {
    boolean fits = from >= 0 && length >= 0 && length <= record.length - from;
    return fits ? Arrays.copyOfRange(record, from, from + length) : null;
  }

  private static byte[] asInsert(byte[] record) {
    if (record.length <= ROW_START
        || ByteBuffer.wrap(record).getInt() != record.length - ROW_START) {
      return null;
    }
    var row = record.clone();
    row[ROW_START] = 0;
    return row;
  }

  private static byte[] reversed(byte[] bytes) {
    for (int low = 0; bytes != null && low < bytes.length / 2; low++) {
      byte first = bytes[low];
      bytes[low] = bytes[bytes.length - 1 - low];
      bytes[bytes.length - 1 - low] = first;
    }
    return bytes;
  }

  /** A word with its top bit set has up to 7 bytes itself. Any other has their place and count. */
  private byte[] string(byte[] record) {
    if (offset + WORD_BYTES > record.length) {
      return null;
    }
    long word = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN).getLong(offset);
    var text =
        word < 0
            ? slice(record, offset, (int) (word >>> 56) & Byte.MAX_VALUE)
            : slice(record, ROW_START + (int) (word >>> Integer.SIZE), (int) word);
    return text == null
        ? null
        : ByteBuffer.allocate(Integer.BYTES + text.length).putInt(text.length).put(text).array();
  }
}
