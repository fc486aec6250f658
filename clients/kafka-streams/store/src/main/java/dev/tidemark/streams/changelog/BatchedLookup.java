package dev.tidemark.streams.changelog;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.KafkaFuture;

/**
 * Joins the keys that are asked for during one request into the next. The admin client sends a
 * broker one request at a time, and hundreds of stores may open at once.
 *
 * <p>Every answer is to a request that was made after its question, so none is stale.
 */
final class BatchedLookup<K, V> {
  /** The admin client itself has thrown, which no second try would mend. */
  static final class NotSent extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotSent(RuntimeException cause) {
      super(cause);
    }
  }

  /** Makes one request for the keys, and gives each key's answer. */
  private final Function<Set<K>, Function<K, KafkaFuture<V>>> request;

  private Map<K, CompletableFuture<V>> waiting = new HashMap<>();
  private boolean isUnderWay;

  BatchedLookup(Function<Set<K>, Function<K, KafkaFuture<V>>> request) {
    this.request = request;
  }

  Future<V> ask(K key) {
    CompletableFuture<V> answer;
    synchronized (this) {
      answer = waiting.computeIfAbsent(key, any -> new CompletableFuture<>());
      if (isUnderWay) {
        return answer;
      }
      isUnderWay = true;
    }
    sendWaiting();
    return answer;
  }

  private void sendWaiting() {
    Map<K, CompletableFuture<V>> batch;
    synchronized (this) {
      isUnderWay = !waiting.isEmpty();
      if (!isUnderWay) {
        return;
      }
      batch = waiting;
      waiting = new HashMap<>();
    }
    try {
      var answers = request.apply(batch.keySet());
      batch.forEach((key, answer) -> forward(answers.apply(key), answer));
    } catch (RuntimeException e) {
      batch.values().forEach(answer -> answer.completeExceptionally(new NotSent(e)));
    }
    CompletableFuture.allOf(batch.values().toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, Constants.LOOKUP_BATCH_WAIT.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((any, thrown) -> sendWaiting());
  }

  private static <V> void forward(KafkaFuture<V> from, CompletableFuture<V> to) {
    from.whenComplete(
        (value, thrown) -> {
          if (thrown == null) {
            to.complete(value);
          } else {
            to.completeExceptionally(thrown);
          }
        });
  }
}
