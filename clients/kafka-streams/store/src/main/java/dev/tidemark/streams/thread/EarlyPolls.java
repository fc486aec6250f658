package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.FETCH_WAIT;
import static dev.tidemark.streams.thread.Constants.MIN_RECORDS_TO_POLL_AHEAD;
import static dev.tidemark.streams.thread.Constants.POLL_EVERY_NANOS;

import dev.tidemark.streams.internals.TaskInternals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.api.RecordMetadata;

/**
 * Sends a stream thread to its next poll before its tasks have run out of records. Streams polls
 * once no task can run, so each task is held after the record in hand. The other records stay in
 * Streams' own buffers, and Streams commits no offset beyond them.
 *
 * <p>With a backlog, tasks are held before the records of the last poll. So the rows for those
 * arrive while the thread works on the poll before. A task is also held when the last poll was a
 * second ago, because a rebalance waits for every thread to poll.
 */
public final class EarlyPolls implements ThreadListener {
  /** A partition's last record before those that are to wait. */
  private record Limit(String topic, int partition, long offset) {
    boolean isReachedBy(RecordMetadata input) {
      return input.offset() >= offset
          && input.partition() == partition
          && topic.equals(input.topic());
    }
  }

  private final OwnedStores stores;
  private final WriteLimiter writes;
  private final List<Limit> limits = new ArrayList<>();

  /** The offset of each partition's last polled record. */
  private final Map<TopicPartition, Long> lastPolled = new HashMap<>();

  /** The partitions whose records of the last poll are to wait for the next. */
  private final List<TopicPartition> waiting = new ArrayList<>();

  private long lastPoll = System.nanoTime();
  private boolean hasHeld;
  private boolean isOverdue;

  public EarlyPolls(OwnedStores stores, WriteLimiter writes) {
    this.stores = stores;
    this.writes = writes;
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    if (!isOverdue) {
      limits.clear();
    }
    waiting.clear();
    lastPoll = System.nanoTime();
    hasHeld = false;
    isOverdue = false;
    for (var source : records.partitions()) {
      var part = records.records(source);
      var before =
          part.isEmpty() ? null : lastPolled.put(source, part.get(part.size() - 1).offset());
      if (records.count() >= MIN_RECORDS_TO_POLL_AHEAD) {
        limits.add(new Limit(source.topic(), source.partition(), before == null ? 0 : before));
        waiting.add(source);
      }
    }
  }

  /** Before Streams buffers a poll's records: holds their tasks, if those have no earlier ones. */
  void holdIdleTasks() {
    for (var store : waiting.isEmpty() ? List.<StoreOwnership>of() : stores.all()) {
      TaskInternals.of(store.context)
          .filter(it -> !it.task().hasRecordsQueued())
          .filter(it -> !Collections.disjoint(it.task().inputPartitions(), waiting))
          .ifPresent(this::hold);
    }
  }

  @Override
  public void processing(StoreOwnership store) {
    isOverdue = System.nanoTime() - lastPoll >= POLL_EVERY_NANOS;
    if (isOverdue || isAtLimit(store.input())) {
      TaskInternals.of(store.context).ifPresent(this::hold);
    }
    if (isOverdue) {
      // A commit releases held tasks, and one may follow each slow record.
      TaskInternals.markPollOverdue();
    }
  }

  private void hold(TaskInternals task) {
    hasHeld = true;
    writes.hold(task);
  }

  private boolean isAtLimit(RecordMetadata input) {
    for (var limit : limits) {
      if (input != null && limit.isReachedBy(input)) {
        return true;
      }
    }
    return false;
  }

  /**
   * How long this poll may take, of the time that Streams has {@code allowed}. While a task has
   * records left, it waits only for those that the broker is known to have.
   */
  Duration timeout(Duration allowed, Consumer<?, ?> consumer) {
    if (!hasHeld) {
      return allowed;
    }
    var paused = consumer.paused();
    boolean hasLag =
        consumer.assignment().stream()
            .anyMatch(
                it ->
                    !paused.contains(it)
                        && consumer.currentLag(it).orElse(0) >= MIN_RECORDS_TO_POLL_AHEAD);
    return hasLag ? Collections.min(List.of(allowed, FETCH_WAIT)) : Duration.ZERO;
  }

  /** Whether this poll is only for the group. Input would pile up in front of a slow task. */
  boolean isOverdue() {
    return isOverdue;
  }
}
