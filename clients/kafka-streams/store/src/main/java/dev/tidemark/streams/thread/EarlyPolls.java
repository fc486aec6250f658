package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.MIN_RECORDS_TO_POLL_AHEAD;
import static dev.tidemark.streams.thread.Constants.POLL_EVERY_NANOS;

import dev.tidemark.streams.internals.TaskInternals;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.streams.processor.api.RecordMetadata;

/**
 * Sends a stream thread to its next poll before its tasks have run out of records. Streams polls
 * once no task can run, so each task is held after the record in hand. The other records stay in
 * Streams' own buffers, and Streams commits no offset beyond them.
 *
 * <p>A task is held halfway through its part of a poll, so that the next poll's rows arrive while
 * it works on the other half. It is also held when the last poll was a second ago, because a
 * rebalance waits for every thread to poll.
 */
public final class EarlyPolls implements ThreadListener {
  private record Halfway(String topic, int partition, long offset) {
    boolean isReachedBy(RecordMetadata input) {
      return input.offset() >= offset
          && input.partition() == partition
          && topic.equals(input.topic());
    }
  }

  private final WriteLimiter writes;
  private final List<Halfway> halfways = new ArrayList<>();
  private long lastPoll = System.nanoTime();
  private boolean hasHeld;
  private boolean isOverdue;

  public EarlyPolls(WriteLimiter writes) {
    this.writes = writes;
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    if (!isOverdue) {
      halfways.clear();
    }
    lastPoll = System.nanoTime();
    hasHeld = false;
    isOverdue = false;
    for (var source : records.partitions()) {
      var part = records.records(source);
      if (part.size() >= MIN_RECORDS_TO_POLL_AHEAD) {
        long offset = part.get(part.size() / 2).offset();
        halfways.add(new Halfway(source.topic(), source.partition(), offset));
      }
    }
  }

  @Override
  public void processing(StoreOwnership store) {
    isOverdue = System.nanoTime() - lastPoll >= POLL_EVERY_NANOS;
    if (isOverdue || isHalfway(store.input())) {
      hasHeld = true;
      TaskInternals.of(store.context).ifPresent(writes::hold);
    }
    if (isOverdue) {
      // A commit releases held tasks, and one may follow each slow record.
      TaskInternals.markPollOverdue();
    }
  }

  private boolean isHalfway(RecordMetadata input) {
    for (var halfway : halfways) {
      if (input != null && halfway.isReachedBy(input)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a task may have records left, so that this poll must not wait for more. */
  boolean hasHeld() {
    return hasHeld;
  }

  /** Whether this poll is only for the group. Input would pile up in front of a slow task. */
  boolean isOverdue() {
    return isOverdue;
  }
}
