package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.INPUT_END_WAIT_NANOS;

import dev.tidemark.streams.changelog.Changelogs;
import dev.tidemark.streams.internals.TaskInternals;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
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

  /** Of an input's first buffered record. */
  private record Wait(Long offset, long since) {}

  private final Map<TopicPartition, Wait> waits = new HashMap<>();

  InputProgress(Consumer<?, ?> consumer, Changelogs kafka) {
    this.consumer = consumer;
    ends = new InputEnds(kafka, this::joinedInputs);
  }

  void notePoll(ConsumerRecords<?, ?> polled) {
    tasks.clear();
    TaskInternals.running()
        .forEach(task -> task.task().inputPartitions().forEach(input -> tasks.put(input, task)));
    for (var input : polled.partitions()) {
      var records = polled.records(input);
      if (!records.isEmpty()) {
        ends.notePolled(input, records.get(records.size() - 1).offset() + 1);
      }
    }
  }

  /**
   * The inputs whose records have long waited for the end of another. Streams takes one lag for all
   * that it has buffered, so each further record would make them wait for a later end.
   */
  Set<TopicPartition> stalled() {
    waits.entrySet().removeIf(it -> !it.getValue().offset.equals(firstBuffered(it.getKey())));
    return waits.keySet().stream()
        .filter(it -> System.nanoTime() - waits.get(it).since >= INPUT_END_WAIT_NANOS)
        .collect(Collectors.toSet());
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
    if (lag.orElse(1) > 0 || !isJoined(input)) {
      return lag;
    }
    var waiting =
        tasks.get(input).task().inputPartitions().stream()
            .filter(other -> !other.equals(input) && firstBuffered(other) != null)
            .toList();
    if (waiting.isEmpty()) {
      return lag;
    }
    try {
      long now = System.nanoTime();
      lag = ends.lag(input, consumer.position(input, Duration.ZERO), waiting);
      if (lag.orElse(1) > 0) {
        waiting.forEach(other -> waits.putIfAbsent(other, new Wait(firstBuffered(other), now)));
      }
      return lag;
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
