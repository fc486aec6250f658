package dev.tidemark.streams;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.AsyncKafkaConsumer;
import org.apache.kafka.clients.consumer.internals.StreamsRebalanceData;
import org.apache.kafka.clients.consumer.internals.StreamsRebalanceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.TaskMigratedException;

/**
 * With {@code group.protocol=streams}, Streams makes its consumer without the client supplier, and
 * only an internal setting can wrap it. This passes the calls that matter to a {@link
 * ConsumerWrapper}. {@link Tidemark#configure} names it.
 */
public final class StreamsProtocolConsumer
    extends org.apache.kafka.streams.internals.ConsumerWrapper {
  private Consumer<byte[], byte[]> wrapped;
  private Runnable resubscribe = () -> {};

  @Override
  public void wrapConsumer(
      AsyncKafkaConsumer<byte[], byte[]> consumer,
      Map<String, Object> config,
      Optional<StreamsRebalanceData> rebalances) {
    super.wrapConsumer(consumer, config, rebalances);
    wrapped = TidemarkClientSupplier.wrapMainConsumer(consumer);
  }

  /**
   * A consumer that is fenced while its thread joins again can lose its new subscription. Streams
   * would end the thread. After a migrated task it subscribes once more.
   */
  @Override
  public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    try {
      return wrapped.poll(timeout);
    } catch (KafkaException | IllegalStateException e) {
      if (!(e instanceof StreamsException) && subscription().isEmpty()) {
        throw new TaskMigratedException("The consumer has lost its subscription", e);
      }
      throw e;
    }
  }

  @Override
  public void subscribe(Collection<String> topics, StreamsRebalanceListener listener) {
    resubscribe = () -> super.subscribe(topics, listener);
    resubscribe.run();
  }

  /** A member that has lost its subscription would never finish leaving its group. */
  @Override
  public void unsubscribe() {
    if (subscription().isEmpty()) {
      resubscribe.run();
    }
    resubscribe = () -> {};
    super.unsubscribe();
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    return wrapped.committed(partitions);
  }

  @Override
  public void pause(Collection<TopicPartition> partitions) {
    wrapped.pause(partitions);
  }

  @Override
  public void close() {
    wrapped.close();
  }

  @Override
  @SuppressWarnings("deprecation")
  public void close(Duration timeout) {
    wrapped.close(timeout);
  }

  @Override
  public void close(CloseOptions options) {
    wrapped.close(options);
  }
}
