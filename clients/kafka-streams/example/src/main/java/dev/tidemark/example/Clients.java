package dev.tidemark.example;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;

/** For the tests and the benchmark: makes commits fail, and says when the first task comes. */
public final class Clients extends DefaultKafkaClientSupplier {
  static final String ASSIGNED = "assigned at ";

  static volatile boolean isRebalanceDue;

  @Override
  public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
    return FailingCommits.oneIn > 0 ? new FailingCommits(config) : super.getProducer(config);
  }

  @Override
  public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
    return new Announcer(config);
  }

  /** Says when the poll began that brought tasks, since Streams makes them inside it. */
  private static final class Announcer extends KafkaConsumer<byte[], byte[]> {
    private boolean hasTasks;

    Announcer(Map<String, Object> config) {
      super(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    @Override
    public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      if (isRebalanceDue) {
        isRebalanceDue = false;
        enforceRebalance();
      }
      long began = System.currentTimeMillis();
      var records = super.poll(timeout);
      if (!hasTasks && !assignment().isEmpty()) {
        hasTasks = true;
        System.out.println(ASSIGNED + began);
      }
      return records;
    }
  }
}
