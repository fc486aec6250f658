package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.ForwardingProxy;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Makes each restore of a remote store start at that store's offset, wherever Streams seeks to.
 * Streams does not ask for the offset before 4.3, nor through a wrapper that does not pass the
 * question on. This also tells the store how far Streams has read when it stops.
 */
public final class RestoreConsumerWrapper extends ForwardingProxy<Consumer<byte[], byte[]>> {
  private final Supplier<ThreadContext> threadContext;

  /** For each assigned changelog, the offset after the last record that was polled. */
  private final Map<TopicPartition, Long> polledEnds = new HashMap<>();

  private RestoreConsumerWrapper(
      Consumer<byte[], byte[]> inner, Supplier<ThreadContext> threadContext) {
    super(inner);
    this.threadContext = threadContext;
  }

  public static Consumer<byte[], byte[]> around(
      Consumer<byte[], byte[]> consumer, Supplier<ThreadContext> threadContext) {
    return new RestoreConsumerWrapper(consumer, threadContext).as(Consumer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    if (method.getName().equals("assign")) {
      inner.assignment().stream()
          .filter(changelog -> !((Collection<?>) args[0]).contains(changelog))
          .forEach(this::endRestore);
    }
    var result = forward(method, args);
    switch (method.getName()) {
      case "seek" -> beginRestore((TopicPartition) args[0]);
      case "seekToBeginning", "seekToEnd" ->
          ((Collection<?>) args[0]).forEach(each -> beginRestore((TopicPartition) each));
      case "poll" -> notePolled((ConsumerRecords<?, ?>) result);
      default -> {}
    }
    return result;
  }

  private void beginRestore(TopicPartition changelog) {
    var ownership = threadContext.get().stores.of(changelog);
    if (ownership != null) {
      ownership.restoreStart().ifPresent(offset -> inner.seek(changelog, offset));
    }
  }

  private void notePolled(ConsumerRecords<?, ?> polled) {
    for (var changelog : polled.partitions()) {
      var records = polled.records(changelog);
      if (!records.isEmpty()) {
        polledEnds.put(changelog, records.get(records.size() - 1).offset() + 1);
      }
    }
  }

  private void endRestore(TopicPartition changelog) {
    var polledEnd = polledEnds.remove(changelog);
    var ownership = threadContext.get().stores.of(changelog);
    if (ownership != null) {
      ownership.restoreEnded(polledEnd == null ? 0 : polledEnd, position(changelog));
    }
  }

  /** 0 if the consumer does not know it without asking a broker. */
  private long position(TopicPartition changelog) {
    try {
      return inner.position(changelog, Duration.ZERO);
    } catch (InterruptException e) {
      throw e;
    } catch (KafkaException e) {
      return 0;
    }
  }
}
