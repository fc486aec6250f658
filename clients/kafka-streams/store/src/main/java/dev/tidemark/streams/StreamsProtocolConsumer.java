package dev.tidemark.streams;

import dev.tidemark.streams.internals.SmallReads;
import dev.tidemark.streams.thread.RebalanceListenerWrapper;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.AsyncKafkaConsumer;
import org.apache.kafka.clients.consumer.internals.StreamsRebalanceData;
import org.apache.kafka.clients.consumer.internals.StreamsRebalanceListener;
import org.apache.kafka.common.TopicPartition;

/**
 * With {@code group.protocol=streams}, Streams makes its consumer without the client supplier, and
 * only an internal setting can wrap it. This passes the calls that matter to a {@code
 * ConsumerWrapper}. {@link Tidemark#configure} names it.
 */
public final class StreamsProtocolConsumer
    extends org.apache.kafka.streams.internals.ConsumerWrapper {
  private Consumer<byte[], byte[]> wrapped;

  @Override
  public void wrapConsumer(
      AsyncKafkaConsumer<byte[], byte[]> consumer,
      Map<String, Object> config,
      Optional<StreamsRebalanceData> rebalances) {
    super.wrapConsumer(consumer, config, rebalances);
    SmallReads.install(consumer);
    wrapped = TidemarkClientSupplier.wrapMainConsumer(consumer, config);
  }

  @Override
  public void subscribe(Collection<String> topics, StreamsRebalanceListener listener) {
    super.subscribe(
        topics, RebalanceListenerWrapper.around(listener, StreamsRebalanceListener.class));
  }

  @Override
  public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    return wrapped.poll(timeout);
  }

  /**
   * If the member is fenced during this call, Kafka's consumer returns with a callback still
   * queued. Run after Streams has subscribed again, that would drop the new subscription and end
   * the thread. A second call runs it now.
   */
  @Override
  public void unsubscribe() {
    wrapped.unsubscribe();
    super.unsubscribe();
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    return wrapped.committed(partitions);
  }

  @Override
  public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
    wrapped.commitSync(offsets);
  }

  @Override
  public long position(TopicPartition partition) {
    return wrapped.position(partition);
  }

  @Override
  public OptionalLong currentLag(TopicPartition partition) {
    return wrapped.currentLag(partition);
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
