package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.TURN_WAIT_NANOS;

import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Lets input partitions take turns at being first after a thread has given its tasks up. Kafka's
 * consumer returns one partition's whole fetch before the next one's, and starts in the same order
 * each time. A thread that fails often would never come to its last partitions.
 */
public final class InputTurns implements ThreadListener {
  private final Set<TopicPartition> served = new HashSet<>();

  /** The thread has given its tasks up, and has had no input since. */
  private boolean isStarting;

  /** Null until a task has started again. Its partitions may be assigned long before. */
  private Long lastTaskStart;

  @Override
  public void beforeLeavingGroup() {
    isStarting = true;
    lastTaskStart = null;
  }

  @Override
  public void taskStarting(Set<TopicPartition> inputs) {
    lastTaskStart = System.nanoTime();
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    served.addAll(records.partitions());
    isStarting &= records.isEmpty();
  }

  /** The partitions that are left out of this poll, since others have input and had no turn. */
  Set<TopicPartition> skipped(Consumer<?, ?> consumer) {
    if (isStarting && lastTaskStart != null && isRoundOver(consumer)) {
      served.clear();
      isStarting = false;
    }
    return isStarting ? Set.copyOf(served) : Set.of();
  }

  private boolean isRoundOver(Consumer<?, ?> consumer) {
    return System.nanoTime() - lastTaskStart >= TURN_WAIT_NANOS
        || consumer.assignment().stream()
            .allMatch(it -> served.contains(it) || consumer.currentLag(it).orElse(1) == 0);
  }
}
