package dev.tidemark.streams.keyrules;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.streams.rows.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Turns the field that starts at some position into a part of a key. */
interface FieldReader {
  /** Null if no such field starts there. {@code at} is within {@code bytes}. */
  byte[] read(byte[] bytes, int at);

  /** All but the last {@code spare} bytes. */
  record Rest(int spare) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      if (at == 0 && spare == 0) {
        return bytes;
      }
      return at + spare > bytes.length ? null : Arrays.copyOfRange(bytes, at, bytes.length - spare);
    }
  }

  record Fixed(int length) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      return at + length > bytes.length ? null : Arrays.copyOfRange(bytes, at, at + length);
    }
  }

  /** Up to a terminator, or the end. */
  record Until(byte terminator) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      int end = at;
      while (end < bytes.length && bytes[end] != terminator) {
        end++;
      }
      return Arrays.copyOfRange(bytes, at, end);
    }
  }

  /** Behind its length. */
  record Sized(boolean zigzag) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      int end = Varints.endOfBytes(bytes, at, zigzag);
      return end < 0 ? null : Arrays.copyOfRange(bytes, Varints.end(bytes, at), end);
    }
  }

  /** How the input or the key may write a number. */
  enum Notation {
    DECIMAL,
    LONG,
    INT,
    VARINT,
    ZIGZAG;

    private static final int MAX_DIGITS = 19;

    /** Null if there is none. */
    Long parse(byte[] bytes, int at) {
      return switch (this) {
        case DECIMAL -> decimal(bytes, at);
        case LONG -> at + Long.BYTES > bytes.length ? null : ByteBuffer.wrap(bytes).getLong(at);
        case INT ->
            at + Integer.BYTES > bytes.length ? null : (long) ByteBuffer.wrap(bytes).getInt(at);
        case VARINT, ZIGZAG ->
            Varints.end(bytes, at) < 0 ? null : Varints.value(bytes, at, this == ZIGZAG);
      };
    }

    private static Long decimal(byte[] bytes, int at) {
      int start = bytes[at] == '-' ? at + 1 : at;
      int end = start;
      long number = 0;
      while (end < bytes.length && bytes[end] >= '0' && bytes[end] <= '9') {
        number = 10 * number + bytes[end++] - '0';
      }
      return end == start || end - start > MAX_DIGITS ? null : start == at ? number : -number;
    }

    byte[] write(long number) {
      return switch (this) {
        case DECIMAL -> Long.toString(number).getBytes(US_ASCII);
        case LONG -> ByteBuffer.allocate(Long.BYTES).putLong(number).array();
        case INT -> ByteBuffer.allocate(Integer.BYTES).putInt((int) number).array();
        case VARINT, ZIGZAG -> Varints.encode(number, this == ZIGZAG);
      };
    }
  }

  record Numeric(Notation from, Notation to) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      Long number = from.parse(bytes, at);
      return number == null ? null : to.write(number);
    }
  }

  /** A time plus a constant, as in the key of a timer. */
  record Deadline(Notation from, long delay, Notation to) implements FieldReader {
    /** In seconds since 1970, that is in 2001. */
    private static final long EARLIEST = 1_000_000_000L;

    /** In nanoseconds, that is in 2096. */
    private static final long LATEST = 4 * EARLIEST * EARLIEST;

    @Override
    public byte[] read(byte[] bytes, int at) {
      Long time = from.parse(bytes, at);
      return time == null ? null : to.write(time + delay);
    }

    /**
     * Those that turn the number in {@code bytes} into that in {@code key}, if both may be times.
     */
    static List<FieldReader> between(byte[] bytes, int at, byte[] key, int keyAt) {
      var readers = new ArrayList<FieldReader>(0);
      for (var to : List.of(Notation.DECIMAL, Notation.LONG)) {
        Long due = to.parse(key, keyAt);
        if (due == null || due < EARLIEST || due > LATEST) {
          continue;
        }
        for (var from : Notation.values()) {
          Long time = from.parse(bytes, at);
          if (time != null && time > due - due / 8 && time < due + due / 8) {
            readers.add(new Deadline(from, due - time, to));
          }
        }
      }
      return readers;
    }
  }

  /** The number of the span of {@code width} that a time is in, as in windows made by hand. */
  record Bucket(Notation from, long width, Notation to) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      Long time = from.parse(bytes, at);
      return time == null ? null : to.write(time / width);
    }

    /**
     * Those that turn the time in {@code bytes} into the number in {@code key}. Many widths may
     * give one number, so only whole seconds of a time in milliseconds are tried.
     */
    static List<FieldReader> between(byte[] bytes, int at, byte[] key, int keyAt) {
      var readers = new ArrayList<FieldReader>(0);
      for (var from : List.of(Notation.DECIMAL, Notation.LONG)) {
        Long time = from.parse(bytes, at);
        if (time == null
            || time / 1000 < Deadline.EARLIEST
            || time / 1000 > 4 * Deadline.EARLIEST) {
          continue;
        }
        for (var to : List.of(Notation.DECIMAL, Notation.LONG, Notation.INT)) {
          Long number = to.parse(key, keyAt);
          // Below this, which is that of a day, nearly any number would pass for one.
          long width = number == null || number < 10_000 ? 0 : time / number;
          width -= width % (width > 3_600_000 ? 60_000 : 1000);
          if (width > 0 && time / width == number) {
            readers.add(new Bucket(from, width, to));
          }
        }
      }
      return readers;
    }
  }

  /** Behind its length, as a foreign-key join and a key in Avro or protobuf have it. */
  record WithLength(FieldReader inner, Notation notation) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      var field = inner.read(bytes, at);
      return field == null ? null : KeyRule.concat(notation.write(field.length), field);
    }
  }

  record InCase(FieldReader inner, boolean upper) implements FieldReader {
    @Override
    public byte[] read(byte[] bytes, int at) {
      var field = inner.read(bytes, at);
      if (field == null) {
        return null;
      }
      var text = new String(field, UTF_8);
      return (upper ? text.toUpperCase(Locale.ROOT) : text.toLowerCase(Locale.ROOT))
          .getBytes(UTF_8);
    }
  }

  /** Those that are tried at every position, the likeliest first. */
  List<FieldReader> COMMON = common();

  private static List<FieldReader> common() {
    var texts = List.of(new Rest(0), new Sized(true), new Sized(false), new Until((byte) '"'));
    var readers = new ArrayList<FieldReader>(texts);
    for (var from : Notation.values()) {
      for (var to : Notation.values()) {
        readers.add(new Numeric(from, to));
      }
    }
    for (var text : texts) {
      for (var notation : List.of(Notation.INT, Notation.ZIGZAG, Notation.VARINT)) {
        readers.add(new WithLength(text, notation));
      }
      readers.add(new InCase(text, false));
      readers.add(new InCase(text, true));
    }
    return List.copyOf(readers);
  }

  /** Those that take exactly {@code length} bytes from {@code at} on. */
  static List<FieldReader> taking(byte[] bytes, int at, int length) {
    int end = at + length;
    return end == bytes.length
        ? List.of(new Fixed(length))
        : List.of(new Until(bytes[end]), new Fixed(length), new Rest(bytes.length - end));
  }
}
