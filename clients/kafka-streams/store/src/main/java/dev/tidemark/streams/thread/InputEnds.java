package dev.tidemark.streams.thread;

import static dev.tidemark.streams.changelog.Constants.WARN_EVERY_NANOS;
import static dev.tidemark.streams.thread.Constants.INPUT_END_WAIT_NANOS;

import dev.tidemark.streams.changelog.Changelogs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A join's record waits for all that the other inputs had when it reached its topic. So it waits
 * for an end that was asked for after the record was known to exist: it had been polled, or was
 * below an earlier end of its own input. Two requests thus serve a whole backlog.
 *
 * <p>The admin client asks, since the consumer's request would wait behind its fetch.
 */
final class InputEnds {
  private static final Logger LOG = LoggerFactory.getLogger(InputEnds.class);

  private static final long UNKNOWN = Long.MAX_VALUE;

  /** For the end of one input. */
  private final class Request {
    /** {@link #reached}, from before it was first sent. */
    final Map<TopicPartition, Long> covered;

    final long askedAt = System.nanoTime();

    /** The lowest answer. After a truncation, the first may never be reached. */
    final AtomicLong end = new AtomicLong(UNKNOWN);

    long sentAt;
    CompletableFuture<?> attempt;

    Request(Map<TopicPartition, Long> covered, CompletionStage<Long> answer) {
      this.covered = covered;
      expect(answer);
    }

    void expect(CompletionStage<Long> answer) {
      sentAt = System.nanoTime();
      var ended = new CompletableFuture<Long>();
      answer
          .handle(InputEnds.this::read)
          .thenAccept(it -> ended.complete(end.accumulateAndGet(it, Math::min)));
      attempt = ended;
    }

    boolean serves(List<TopicPartition> waiting) {
      return waiting.stream()
          .allMatch(it -> polled.getOrDefault(it, 0L) <= covered.getOrDefault(it, 0L));
    }
  }

  private final Changelogs kafka;
  private final Supplier<List<TopicPartition>> inputs;

  /** The offset after each input's last polled record. */
  private final Map<TopicPartition, Long> polled = new HashMap<>();

  /** Each input is known to have come this far. */
  private final Map<TopicPartition, Long> reached = new HashMap<>();

  private final Map<TopicPartition, Request> latest = new HashMap<>();

  /**
   * Each stays while it serves. To wait for later ends too could starve a slow thread's records.
   */
  private final Map<TopicPartition, Request> awaited = new HashMap<>();

  private volatile long quietUntil = System.nanoTime();

  /** All the {@code inputs} are asked for together. */
  InputEnds(Changelogs kafka, Supplier<List<TopicPartition>> inputs) {
    this.kafka = kafka;
    this.inputs = inputs;
  }

  /** A poll has brought records of {@code input} below the offset {@code next}. */
  void notePolled(TopicPartition input, long next) {
    var before = polled.put(input, next);
    if (before != null && next <= before) {
      // Its topic may have been made anew, with other records at those offsets.
      reached.remove(input);
      latest.clear();
      awaited.clear();
    }
    reached.merge(input, next, Math::max);
  }

  /**
   * How far beyond {@code position} the task must read {@code input}, before it takes the polled
   * records of its {@code waiting} inputs. Empty while the leader has not answered.
   */
  OptionalLong lag(TopicPartition input, long position, List<TopicPartition> waiting) {
    var request = awaited.get(input);
    if (request == null || !request.serves(waiting)) {
      if (!latest.containsKey(input) || !latest.get(input).serves(waiting)) {
        ask(input);
      }
      request = latest.get(input);
      awaited.put(input, request);
      long leftNanos = request.askedAt + INPUT_END_WAIT_NANOS - System.nanoTime();
      request.attempt.copy().completeOnTimeout(null, leftNanos, TimeUnit.NANOSECONDS).join();
    }
    long end = request.end.get();
    // An attempt that has gone to a paused broker ends only after request.timeout.ms.
    if (end > position && System.nanoTime() - request.sentAt >= INPUT_END_WAIT_NANOS) {
      request.expect(kafka.decidedEnds(List.of(input)).get(input));
    }
    return end == UNKNOWN ? OptionalLong.empty() : OptionalLong.of(Math.max(0, end - position));
  }

  private void ask(TopicPartition needed) {
    latest.forEach(
        (input, request) -> {
          if (request.end.get() != UNKNOWN) {
            reached.merge(input, request.end.get(), Math::max);
          }
        });
    var covered = Map.copyOf(reached);
    var asked = inputs.get().stream().filter(it -> it.equals(needed) || !isUnderWay(it)).toList();
    kafka.decidedEnds(asked).forEach((input, end) -> latest.put(input, new Request(covered, end)));
  }

  private boolean isUnderWay(TopicPartition input) {
    return latest.containsKey(input) && !latest.get(input).attempt.isDone();
  }

  private long read(Long end, Throwable thrown) {
    if (thrown == null) {
      return end;
    }
    if (System.nanoTime() - quietUntil >= 0) {
      quietUntil = System.nanoTime() + WARN_EVERY_NANOS;
      LOG.warn(
          "The admin client cannot read the end of an input, which keeps joins in order", thrown);
    }
    // Without the right to Describe it a wait would never end, so the consumer's own lag has to do.
    return thrown.getCause() instanceof AuthorizationException ? 0 : UNKNOWN;
  }
}
