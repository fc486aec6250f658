package dev.tidemark.streams.thread;

import dev.tidemark.streams.changelog.Changelogs;
import dev.tidemark.streams.internals.TaskInternals;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Answers Streams' questions about the position and the lag of a thread's inputs. Streams counts on
 * a thread that polls often, and only when its tasks have run out of records. Neither is so for one
 * that waits for Tidemark, and the consumer's own answers would then mislead it.
 */
final class InputProgress {
  private final Consumer<?, ?> consumer;
  private final InputEnds ends;

  /** The task of each input, as of the last poll. Only a poll gives a task records. */
  private final Map<TopicPartition, TaskInternals> tasks = new HashMap<>();

  InputProgress(Consumer<?, ?> consumer, Changelogs kafka) {
    this.consumer = consumer;
    ends = new InputEnds(kafka, this::joinedInputs);
  }

  void notePause() {
    ends.notePause();
  }

  void notePoll(Set<TopicPartition> polled) {
    tasks.clear();
    TaskInternals.running()
        .forEach(task -> task.task().inputPartitions().forEach(input -> tasks.put(input, task)));
    polled.stream()
        .filter(this::isJoined)
        .flatMap(
            input ->
                tasks.get(input).task().inputPartitions().stream()
                    .filter(other -> !other.equals(input)))
        .forEach(ends::noteOtherInputPolled);
  }

  /** Null if Streams has no record of {@code input} in its buffer. */
  private Long firstBuffered(TopicPartition input) {
    var task = tasks.get(input);
    return task == null ? null : task.firstBufferedOffset(input);
  }

  /** Whether a running task has processed all that was polled of {@code input}. */
  boolean isDrained(TopicPartition input) {
    var task = tasks.get(input);
    return task != null && task.isRunning() && firstBuffered(input) == null;
  }

  /**
   * Buffered records count as not yet polled. Streams takes all offsets between a task's last
   * record and this one for transaction markers, and moves the checkpoint of a source table past
   * them.
   */
  long position(TopicPartition input) {
    var buffered = firstBuffered(input);
    return buffered != null ? buffered : consumer.position(input);
  }

  /**
   * At a lag of 0 a task goes on with its other inputs, whatever their timestamps. The consumer
   * says 0 by the last fetch that it has come to, however old that is.
   */
  OptionalLong lag(TopicPartition input) {
    var lag = consumer.currentLag(input);
    if (lag.orElse(1) > 0 || !isJoined(input) || !tasks.get(input).task().hasRecordsQueued()) {
      return lag;
    }
    var end = ends.awaited(input);
    if (end == null) {
      return OptionalLong.empty();
    }
    try {
      return OptionalLong.of(Math.max(0, end - consumer.position(input, Duration.ZERO)));
    } catch (TimeoutException e) {
      // The consumer is checking its position with a new leader.
      return OptionalLong.empty();
    }
  }

  /** Whether its task has another input too. */
  private boolean isJoined(TopicPartition input) {
    var task = tasks.get(input);
    return task != null && task.task().inputPartitions().size() > 1;
  }

  private List<TopicPartition> joinedInputs() {
    return tasks.keySet().stream().filter(this::isJoined).toList();
  }
}
