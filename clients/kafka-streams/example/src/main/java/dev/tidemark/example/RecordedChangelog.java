package dev.tidemark.example;

import dev.tidemark.example.StoreCall.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** The committed records of one store of one task, as read from Kafka. */
record RecordedChangelog(List<Entry> entries, long end) {
  /** A record has the timestamp of the input that caused it, and no two inputs have the same. */
  record Entry(long offset, long input, String row, String value, Writer writer) {
    Entry(long offset, long input, String row, String value) {
      this(offset, input, row, value, Writer.NONE);
    }
  }

  /** The owner that a record's header names, as docs/internals/kafka-rows.md tells. */
  record Writer(long since, long epoch) {
    static final Writer NONE = new Writer(-1, 0);

    static Writer of(Headers headers) {
      var header = headers.lastHeader("tidemark");
      if (header == null) {
        return NONE;
      }
      var value = ByteBuffer.wrap(header.value()).position(Integer.BYTES);
      return new Writer(varint(value), varint(value));
    }

    private static long varint(ByteBuffer bytes) {
      byte first = bytes.get();
      return first >= 0 ? first : (first & 0x7f) | varint(bytes) << 7;
    }

    boolean isBefore(Writer other) {
      return since != other.since ? since < other.since : epoch < other.epoch;
    }
  }

  static RecordedChangelog read(String kafka, Store store, int task) throws Exception {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            kafka,
            "isolation.level",
            "read_committed",
            "fetch.max.wait.ms",
            10,
            "max.poll.records",
            10_000);
    var partition = new TopicPartition(store.changelog(), task);
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      var entries = new ArrayList<Entry>();
      while (consumer.position(partition) < end) {
        for (var record : consumer.poll(Duration.ofMillis(20))) {
          String row = StoreModel.row(store, StoreCall.hex(record.key()));
          String value = record.value() == null ? null : StoreModel.brief(record.value());
          var writer = Writer.of(record.headers());
          entries.add(new Entry(record.offset(), record.timestamp(), row, value, writer));
        }
      }
      return new RecordedChangelog(entries, end);
    }
  }

  /** The offset after the last committed record. */
  long lastOffset() {
    return entries.isEmpty() ? 0 : entries.get(entries.size() - 1).offset + 1;
  }
}
