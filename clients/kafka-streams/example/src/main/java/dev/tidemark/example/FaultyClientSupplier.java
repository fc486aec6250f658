package dev.tidemark.example;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier;

/** For tests and benchmarks: injects commit failures, and logs task assignments. */
public final class FaultyClientSupplier extends DefaultKafkaClientSupplier {
  static final String ASSIGNED = "assigned at ";

  static final String GAINED = "gained tasks at ";
  static volatile boolean isRebalanceDue;

  @Override
  public Producer<byte[], byte[]> getProducer(Map<String, Object> config) {
    return FailingCommitProducer.oneIn > 0
        ? new FailingCommitProducer(config)
        : super.getProducer(config);
  }

  @Override
  public Consumer<byte[], byte[]> getConsumer(Map<String, Object> config) {
    return new AssignmentLogger(config);
  }

  /**
   * Logs the start of the poll that assigned tasks, since Streams creates them inside that poll.
   */
  private static final class AssignmentLogger extends KafkaConsumer<byte[], byte[]> {
    private static final Duration REBALANCE_POLL = Duration.ofMillis(10);

    private boolean hasTasks;
    private int partitions;

    AssignmentLogger(Map<String, Object> config) {
      super(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    @Override
    public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      long began = System.currentTimeMillis();
      var records = isRebalanceDue ? rebalance(timeout) : super.poll(timeout);
      if (!hasTasks && !assignment().isEmpty()) {
        hasTasks = true;
        System.out.println(ASSIGNED + began);
      }
      int before = partitions;
      partitions = assignment().size();
      if (partitions > before) {
        System.out.println(GAINED + began);
      }
      return records;
    }

    /** A poll in which a whole rebalance takes place. Records would end it sooner. */
    private ConsumerRecords<byte[], byte[]> rebalance(Duration timeout) {
      isRebalanceDue = false;
      var running = new HashSet<>(assignment());
      running.removeAll(paused());
      pause(running);
      int generation = groupMetadata().generationId();
      enforceRebalance();
      var records = super.poll(timeout);
      while (records.isEmpty() && groupMetadata().generationId() == generation) {
        records = super.poll(REBALANCE_POLL);
      }
      running.retainAll(assignment());
      resume(running);
      return records;
    }
  }
}
