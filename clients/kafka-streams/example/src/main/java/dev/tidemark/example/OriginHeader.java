package dev.tidemark.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.header.internals.RecordHeaders;

/** Marks each output record with the engine and the instance that gave it, and the time. */
public final class OriginHeader implements ProducerInterceptor<byte[], byte[]> {
  private static final String NAME = "origin";
  private static final String TOPIC = "origin.topic";

  private String origin;
  private String topic;

  /** The {@code property=value} words that turn it on in an instance. */
  static String words(String job, StoreEngine engine, String instance) {
    return "producer.interceptor.classes=%s producer.%s=%s@%s producer.%s=%s"
        .formatted(
            OriginHeader.class.getName(), NAME, engine, instance, TOPIC, FraudTopology.output(job));
  }

  /** As in "rocksdb@instance-1 12:30:05.120". */
  static String of(ConsumerRecord<?, ?> record) {
    var header = record.headers().lastHeader(NAME);
    return header == null ? "unknown" : new String(header.value(), UTF_8);
  }

  @Override
  public void configure(Map<String, ?> config) {
    origin = (String) config.get(NAME);
    topic = (String) config.get(TOPIC);
  }

  @Override
  public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
    if (!record.topic().equals(topic)) {
      return record;
    }
    // The record shares its headers with the others that come of the same input.
    var headers = new RecordHeaders();
    headers.add(NAME, "%s %tT.%<tL".formatted(origin, System.currentTimeMillis()).getBytes(UTF_8));
    return new ProducerRecord<>(
        topic, record.partition(), record.timestamp(), record.key(), record.value(), headers);
  }

  @Override
  public void onAcknowledgement(RecordMetadata metadata, Exception error) {}

  @Override
  public void close() {}
}
