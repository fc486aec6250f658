package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.INPUT_END_AGE_NANOS;
import static dev.tidemark.streams.thread.Constants.WAIT_STEP;

import dev.tidemark.streams.changelog.Changelogs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ends of one thread's inputs, read again when they have grown old. The admin client asks,
 * since the consumer's request would wait behind its fetch.
 */
final class InputEnds {
  private static final Logger LOG = LoggerFactory.getLogger(InputEnds.class);

  private final Changelogs kafka;
  private final Supplier<List<TopicPartition>> inputs;
  private final Map<TopicPartition, CompletableFuture<OptionalLong>> answers = new HashMap<>();
  private final AtomicBoolean hasWarned = new AtomicBoolean();
  private long askedAt;

  /** All the {@code inputs} are asked for together. */
  InputEnds(Changelogs kafka, Supplier<List<TopicPartition>> inputs) {
    this.kafka = kafka;
    this.inputs = inputs;
  }

  /** Empty while its leader has not answered. */
  OptionalLong recent(TopicPartition input) {
    if (!answers.containsKey(input) || System.nanoTime() - askedAt >= INPUT_END_AGE_NANOS) {
      ask();
    }
    return answers.get(input).getNow(OptionalLong.empty());
  }

  private void ask() {
    askedAt = System.nanoTime();
    answers.values().removeIf(CompletableFuture::isDone);
    var wanted = inputs.get().stream().filter(input -> !answers.containsKey(input)).toList();
    kafka
        .decidedEnds(wanted)
        .forEach((input, end) -> answers.put(input, end.handle(this::read).toCompletableFuture()));
    CompletableFuture.allOf(wanted.stream().map(answers::get).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, WAIT_STEP.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private OptionalLong read(Long end, Throwable thrown) {
    if (thrown == null) {
      return OptionalLong.of(end);
    }
    if (!(thrown.getCause() instanceof AuthorizationException)) {
      return OptionalLong.empty();
    }
    // To wait would never end, so the consumer's own lag has to do.
    if (!hasWarned.getAndSet(true)) {
      LOG.warn(
          "Joins may miss rows after a pause: the admin client needs Describe on the job's input",
          thrown);
    }
    return OptionalLong.of(0);
  }
}
