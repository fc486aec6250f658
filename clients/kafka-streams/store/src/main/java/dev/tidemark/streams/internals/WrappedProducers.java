package dev.tidemark.streams.internals;

import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;

/**
 * Finds Kafka's own producer inside one that the job's {@code KafkaClientSupplier} has wrapped, as
 * libraries for tracing do. It follows the fields that hold a producer, and dynamic proxies.
 */
public final class WrappedProducers {
  private WrappedProducers() {}

  /** Null unless there is exactly one. */
  public static KafkaProducer<?, ?> unwrap(Producer<?, ?> producer) {
    var found = Wrappers.find(producer, KafkaProducer.class, List.of(Producer.class));
    return found.size() == 1 ? found.get(0) : null;
  }
}
