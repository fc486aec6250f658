package dev.tidemark.streams.thread;

import static dev.tidemark.streams.changelog.Constants.WARN_EVERY_NANOS;
import static dev.tidemark.streams.thread.Constants.INPUT_END_AGE_NANOS;

import dev.tidemark.streams.changelog.Changelogs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far each input of a join went when the join's other inputs were last polled. Their records
 * must wait for that much. To wait for later records too could starve them on a slow thread.
 *
 * <p>The admin client asks, since the consumer's request would wait behind its fetch.
 */
final class InputEnds {
  private static final Logger LOG = LoggerFactory.getLogger(InputEnds.class);

  private record Request(long askedAt, CompletableFuture<OptionalLong> end) {
    boolean isOld() {
      return end.isDone() && System.nanoTime() - askedAt >= INPUT_END_AGE_NANOS;
    }
  }

  private final Changelogs kafka;
  private final Supplier<List<TopicPartition>> inputs;
  private final Map<TopicPartition, Request> requests = new HashMap<>();

  /** An end that was asked for before this time is too old for the records that wait for it. */
  private final Map<TopicPartition, Long> neededSince = new HashMap<>();

  private final Map<TopicPartition, Long> awaited = new HashMap<>();
  private long pausedAt = System.nanoTime();
  private volatile long quietUntil = System.nanoTime();

  /** All the {@code inputs} are asked for together. */
  InputEnds(Changelogs kafka, Supplier<List<TopicPartition>> inputs) {
    this.kafka = kafka;
    this.inputs = inputs;
  }

  /** A poll has brought no input by our choice, while the consumer's own lags have grown old. */
  void notePause() {
    pausedAt = System.nanoTime();
  }

  void noteOtherInputPolled(TopicPartition input) {
    long now = System.nanoTime();
    neededSince.put(input, now - Math.min(INPUT_END_AGE_NANOS, now - pausedAt));
    awaited.remove(input);
  }

  /** Null while its leader has not answered. */
  Long awaited(TopicPartition input) {
    if (isDue(input)) {
      ask(inputs.get().stream().filter(this::isDue).toList());
    }
    takeAnswer(input);
    return awaited.get(input);
  }

  private boolean isDue(TopicPartition input) {
    var request = requests.get(input);
    return request == null || request.isOld() || (request.end.isDone() && !serves(request, input));
  }

  private boolean serves(Request request, TopicPartition input) {
    return request.askedAt - neededSince.getOrDefault(input, request.askedAt) >= 0;
  }

  /**
   * A later answer is lower only if the log was truncated, and the first may then never be reached.
   */
  private void takeAnswer(TopicPartition input) {
    var request = requests.get(input);
    if (request != null && serves(request, input)) {
      request
          .end
          .getNow(OptionalLong.empty())
          .ifPresent(end -> awaited.merge(input, end, Math::min));
    }
  }

  private void ask(List<TopicPartition> due) {
    due.forEach(this::takeAnswer);
    long now = System.nanoTime();
    kafka
        .decidedEnds(due)
        .forEach(
            (input, end) ->
                requests.put(
                    input, new Request(now, end.handle(this::read).toCompletableFuture())));
    CompletableFuture.allOf(
            due.stream().map(input -> requests.get(input).end).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, INPUT_END_AGE_NANOS, TimeUnit.NANOSECONDS)
        .join();
  }

  private OptionalLong read(Long end, Throwable thrown) {
    if (thrown == null) {
      return OptionalLong.of(end);
    }
    if (System.nanoTime() - quietUntil >= 0) {
      quietUntil = System.nanoTime() + WARN_EVERY_NANOS;
      LOG.warn(
          "The admin client cannot read the end of an input, which keeps joins in order", thrown);
    }
    // Without the right to Describe it a wait would never end, so the consumer's own lag has to do.
    return thrown.getCause() instanceof AuthorizationException
        ? OptionalLong.of(0)
        : OptionalLong.empty();
  }
}
