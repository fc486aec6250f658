package dev.tidemark.streams;

import java.lang.reflect.Method;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Before 4.3, Streams does not ask a store for its offset, and restores ours from the start of
 * their changelogs. This moves its restore consumer on to the store's offset instead, and tells the
 * store when Streams has stopped reading.
 */
final class RestoreConsumerWrapper extends ForwardingProxy<Consumer<byte[], byte[]>> {
  private final Supplier<ThreadContext> threadContext;

  private RestoreConsumerWrapper(
      Consumer<byte[], byte[]> inner, Supplier<ThreadContext> threadContext) {
    super(inner);
    this.threadContext = threadContext;
  }

  static Consumer<byte[], byte[]> around(
      Consumer<byte[], byte[]> consumer, Supplier<ThreadContext> threadContext) {
    return new RestoreConsumerWrapper(consumer, threadContext).as(Consumer.class);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    if (method.getName().equals("assign")) {
      inner.assignment().stream()
          .filter(changelog -> !((Collection<?>) args[0]).contains(changelog))
          .map(threadContext.get()::ownership)
          .filter(Objects::nonNull)
          .forEach(StoreOwnership::restoreEnded);
    }
    var result = forward(method, args);
    if (method.getName().equals("seekToBeginning")) {
      for (var each : (Collection<?>) args[0]) {
        var changelog = (TopicPartition) each;
        var ownership = threadContext.get().ownership(changelog);
        if (ownership != null) {
          ownership.restoreStart().ifPresent(offset -> inner.seek(changelog, offset));
        }
      }
    }
    return result;
  }
}
