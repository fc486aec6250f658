package dev.tidemark.streams.fencing;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * With transactions, the header that tells for which input record a changelog record was written.
 * Kafka is to commit both or neither, and this shows it if a broker has not.
 *
 * @param topic the hash of the input topic's name
 */
public record InputHeader(int topic, long offset) {
  public static final String NAME = "tidemark-input";
  private static final int BYTES = Integer.BYTES + Long.BYTES;

  public InputHeader(String topic, long offset) {
    this(topic.hashCode(), offset);
  }

  public boolean isOf(TopicPartition input) {
    return topic == input.topic().hashCode();
  }

  public ProducerRecord<byte[], byte[]> addTo(ProducerRecord<byte[], byte[]> record) {
    return WriterHeader.withHeader(
        record, NAME, ByteBuffer.allocate(BYTES).putInt(topic).putLong(offset).array());
  }

  public static Optional<InputHeader> of(ConsumerRecord<byte[], byte[]> record) {
    return Optional.ofNullable(record.headers().lastHeader(NAME))
        .map(Header::value)
        .filter(value -> value.length == BYTES)
        .map(ByteBuffer::wrap)
        .map(value -> new InputHeader(value.getInt(), value.getLong()));
  }
}
