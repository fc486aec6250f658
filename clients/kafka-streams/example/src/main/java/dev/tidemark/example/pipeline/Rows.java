package dev.tidemark.example.pipeline;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** What the pipeline reads and keeps, all as JSON. */
final class Rows {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** By card. The table of cards gives it its {@code country}. */
  record Payment(String id, long cents, String merchant, String country, String memo) {
    Payment in(String country) {
      return new Payment(id, cents, merchant, country, memo);
    }
  }

  /** By the payment's id. */
  record Approval(int code, String reply) {}

  /** A card may move to another account, but keeps its country. */
  record Card(int version, String account, String country, String holder) {}

  record Account(int risk, String notes) {}

  record Totals(long count, long cents) {
    static final Totals NONE = new Totals(0, 0);

    Totals plus(Totals other) {
      return new Totals(count + other.count, cents + other.cents);
    }
  }

  private Rows() {}

  static <T> Serde<T> serde(Class<T> type) {
    return Serdes.serdeFrom((topic, row) -> bytes(row), (topic, bytes) -> parse(bytes, type));
  }

  static byte[] bytes(Object row) {
    try {
      return row == null ? null : JSON.writeValueAsBytes(row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T parse(byte[] bytes, Class<T> type) {
    try {
      return bytes == null ? null : JSON.readValue(bytes, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
