package dev.tidemark.streams.keyrules;

import dev.tidemark.client.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A guess at how a job makes a store's key: constants, and fields of its input, one after the
 * other. A wrong one costs only a fetch.
 */
public record KeyRule(List<Piece> pieces) {
  /** A polled record, and for a chained key a row that it reads first. That may be null. */
  public record Input(ConsumerRecord<byte[], byte[]> record, Row row) {}

  /** Where in the input a field is. */
  interface Part {
    /** May be null. */
    byte[] of(Input input);
  }

  enum Own implements Part {
    KEY,
    VALUE,
    TIMESTAMP,
    ROW_KEY,
    ROW_VALUE;

    @Override
    public byte[] of(Input input) {
      return switch (this) {
        case KEY -> input.record.key();
        case VALUE -> input.record.value();
        case TIMESTAMP -> ByteBuffer.allocate(Long.BYTES).putLong(input.record.timestamp()).array();
        case ROW_KEY -> input.row == null ? null : input.row.key;
        case ROW_VALUE -> input.row == null ? null : input.row.value;
      };
    }
  }

  record Header(String name) implements Part {
    @Override
    public byte[] of(Input input) {
      var header = input.record.headers().lastHeader(name);
      return header == null ? null : header.value();
    }
  }

  interface Piece {
    /** Null if the input has no such thing. */
    byte[] of(Input input);
  }

  record Constant(ByteBuffer bytes) implements Piece {
    @Override
    public byte[] of(Input input) {
      return bytes.array();
    }
  }

  record Field(Part part, FieldLocator locator, FieldReader reader) implements Piece {
    @Override
    public byte[] of(Input input) {
      var bytes = part.of(input);
      int at = bytes == null ? -1 : locator.find(bytes);
      return at < 0 || at >= bytes.length ? null : reader.read(bytes, at);
    }
  }

  /** The key by this rule, or null. It may be one of the input's own arrays. */
  public byte[] apply(Input input) {
    byte[] key = null;
    for (var piece : pieces) {
      var next = piece.of(input);
      if (next == null) {
        return null;
      }
      key = key == null ? next : concat(key, next);
    }
    return key;
  }

  /** Whether it needs a row. */
  boolean isChained() {
    return pieces.stream()
        .anyMatch(
            piece ->
                piece instanceof Field field
                    && (field.part == Own.ROW_KEY || field.part == Own.ROW_VALUE));
  }

  static byte[] concat(byte[] first, byte[] second) {
    var both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  /** Whether {@code bytes} has {@code wanted} at {@code at}. */
  public static boolean matches(byte[] bytes, int at, byte[] wanted) {
    return at + wanted.length <= bytes.length
        && Arrays.equals(bytes, at, at + wanted.length, wanted, 0, wanted.length);
  }
}
