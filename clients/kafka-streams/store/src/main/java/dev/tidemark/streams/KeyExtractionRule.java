package dev.tidemark.streams;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A guess at how to extract a store's key from a polled record's bytes. A wrong one costs only a
 * fetch.
 */
sealed interface KeyExtractionRule {
  /** As a terminator: the field runs to the end. */
  int END = 256;

  int ANCHOR_BYTES = 6;
  int MAX_PLACES = 3;

  /** The key by this rule, or null. */
  byte[] apply(ConsumerRecord<byte[], byte[]> record);

  /** The record's own key, as in all of the DSL's aggregations and joins. */
  record WholeKey() implements KeyExtractionRule {
    @Override
    public byte[] apply(ConsumerRecord<byte[], byte[]> record) {
      return record.key();
    }
  }

  /** At a fixed offset, as in a binary struct. */
  record Fixed(boolean inValue, int start, int length) implements KeyExtractionRule {
    @Override
    public byte[] apply(ConsumerRecord<byte[], byte[]> record) {
      var bytes = part(record, inValue);
      return start + length > bytes.length
          ? null
          : Arrays.copyOfRange(bytes, start, start + length);
    }
  }

  /** After so many separators, as in a line of fields. */
  record Counted(boolean inValue, byte separator, int count, int terminator)
      implements KeyExtractionRule {
    @Override
    public byte[] apply(ConsumerRecord<byte[], byte[]> record) {
      var bytes = part(record, inValue);
      int at = 0;
      for (int left = count; left > 0; left -= bytes[at++] == separator ? 1 : 0) {
        if (at == bytes.length) {
          return null;
        }
      }
      return field(bytes, at, terminator);
    }
  }

  /** After a label, as in JSON. */
  record Labelled(boolean inValue, ByteBuffer label, int terminator) implements KeyExtractionRule {
    @Override
    public byte[] apply(ConsumerRecord<byte[], byte[]> record) {
      var bytes = part(record, inValue);
      int at = find(bytes, label.array(), 0);
      return at < 0 ? null : field(bytes, at + label.capacity(), terminator);
    }
  }

  /** The rules that give {@code key} for {@code record}, the likeliest first. */
  static List<KeyExtractionRule> explaining(ConsumerRecord<byte[], byte[]> record, byte[] key) {
    if (Arrays.equals(record.key(), key)) {
      return List.of(new WholeKey());
    }
    var rules = new ArrayList<KeyExtractionRule>();
    for (boolean inValue : List.of(false, true)) {
      var bytes = part(record, inValue);
      int at = key.length == 0 ? -1 : find(bytes, key, 0);
      for (int places = 0; at >= 0 && places < MAX_PLACES; places++) {
        int terminator = at + key.length < bytes.length ? bytes[at + key.length] & 0xff : END;
        var label = Arrays.copyOfRange(bytes, Math.max(0, at - ANCHOR_BYTES), at);
        byte separator = at == 0 ? 0 : bytes[at - 1];
        int count = 0;
        for (int before = 0; before < at; before++) {
          count += bytes[before] == separator ? 1 : 0;
        }
        rules.add(new Counted(inValue, separator, count, terminator));
        rules.add(new Labelled(inValue, ByteBuffer.wrap(label), terminator));
        rules.add(new Fixed(inValue, at, key.length));
        at = find(bytes, key, at + 1);
      }
    }
    rules.removeIf(rule -> !Arrays.equals(rule.apply(record), key));
    return rules;
  }

  private static byte[] part(ConsumerRecord<byte[], byte[]> record, boolean inValue) {
    var bytes = inValue ? record.value() : record.key();
    return bytes == null ? new byte[0] : bytes;
  }

  private static byte[] field(byte[] bytes, int start, int terminator) {
    int end = start;
    while (end < bytes.length && (bytes[end] & 0xff) != terminator) {
      end++;
    }
    return Arrays.copyOfRange(bytes, start, end);
  }

  private static int find(byte[] bytes, byte[] wanted, int from) {
    for (int at = from; at + wanted.length <= bytes.length; at++) {
      if (Arrays.equals(bytes, at, at + wanted.length, wanted, 0, wanted.length)) {
        return at;
      }
    }
    return -1;
  }
}
