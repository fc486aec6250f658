package dev.tidemark.streams.commit;

import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.StoreOwnership;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.streams.processor.internals.TopicPartitionMetadata;

/**
 * Lets a remote store's record commit only while the thread owns the task that wrote it.
 *
 * <p>The group vouches for that in two steps. It refuses a former member's transaction, but only by
 * its input offsets. Streams adds none for a task that has had no input since it started, so such a
 * transaction gets an offset that changes nothing. And a member owns a task until it gives it up,
 * so a transaction with a record of that task commits before then, or never. Streams itself would
 * commit what a processor's {@code close} writes some time after. Only the stream thread uses this.
 */
final class CommitFence {
  /** Of each input since its task started. Streams may have buffered these records. */
  private final Map<TopicPartition, Long> firstPolled = new HashMap<>();

  /** The stores that have a record in the open transaction. */
  private final Set<StoreOwnership> stores = new HashSet<>();

  /** Their tasks, and one that has sent anything as it closes. */
  private final Set<TaskInternals> writers = new HashSet<>();

  /** The thread has stopped some tasks, and has not yet told the group. */
  private boolean isHandingOver;

  void noteSend(StoreOwnership store) {
    if (!stores.contains(store)) {
      TaskInternals.of(store.context)
          .ifPresent(
              task -> {
                stores.add(store);
                writers.add(task);
              });
    }
  }

  /** The open transaction has what this task's processors have sent in {@code close}. */
  void noteClose(TaskInternals task) {
    writers.add(task);
  }

  boolean hasRecordOf(StoreOwnership store) {
    return stores.contains(store);
  }

  private boolean hasStoppedWriter() {
    return writers.stream().anyMatch(TaskInternals::hasStopped);
  }

  /** The open transaction has committed, or is lost. */
  void noteEnd() {
    stores.clear();
    writers.clear();
  }

  /** Runs {@code commit} if a task that has just stopped has a record in the open transaction. */
  void handOver(Runnable commit) {
    if (hasStoppedWriter()) {
      isHandingOver = true;
      try {
        commit.run();
      } finally {
        isHandingOver = false;
      }
    }
  }

  /** The task of these inputs starts. */
  void noteStart(Set<TopicPartition> inputs) {
    firstPolled.keySet().removeAll(inputs);
  }

  /** Whether any of these inputs has had a record since its task started. */
  boolean hasPolled(Collection<?> inputs) {
    return inputs.stream().anyMatch(firstPolled::containsKey);
  }

  void polled(ConsumerRecords<byte[], byte[]> records) {
    for (var input : records.partitions()) {
      if (!firstPolled.containsKey(input) && !records.records(input).isEmpty()) {
        firstPolled.put(input, records.records(input).get(0).offset());
      }
    }
  }

  /**
   * Before the transaction gets its {@code offsets}. Adds one if it has none, and throws if it must
   * not commit.
   */
  void addTo(
      Map<TopicPartition, OffsetAndMetadata> offsets,
      Consumer<?, ?> consumer,
      Producer<?, ?> producer) {
    if (writers.isEmpty()) {
      return;
    }
    var inputs = new HashSet<TopicPartition>();
    var assigned = consumer.assignment();
    for (var writer : writers) {
      var owned = writer.task().inputPartitions().stream().filter(assigned::contains).toList();
      if (owned.isEmpty() || (writer.hasStopped() && !isHandingOver)) {
        throw new ProducerFencedException(
            "Task " + writer.task().id() + " has written in this transaction, and was given up");
      }
      inputs.addAll(owned);
    }
    // A record that is still in the producer could reach the log after the next owner's.
    producer.flush();
    try {
      for (var writer : writers) {
        addProgress(writer, offsets, consumer);
      }
      if (offsets.isEmpty()) {
        offsets.putAll(unmoved(inputs, consumer));
      }
    } catch (InvalidOffsetException | UnknownMemberIdException e) {
      // The next poll sets the position, or gives the tasks up. Streams answers this by aborting.
      throw new TimeoutException("The offsets of " + inputs + " are not known", e);
    }
  }

  /** Streams 4 commits the progress of an emission on close only for a task that has had input. */
  private void addProgress(
      TaskInternals task, Map<TopicPartition, OffsetAndMetadata> offsets, Consumer<?, ?> consumer) {
    var progress = task.processorMetadata();
    var inputs = new HashSet<>(task.task().inputPartitions());
    inputs.retainAll(consumer.assignment());
    if (!progress.needsCommit() || inputs.stream().anyMatch(offsets::containsKey)) {
      return;
    }
    unmoved(inputs, consumer)
        .forEach(
            (input, at) -> {
              long time = TopicPartitionMetadata.decode(at.metadata()).partitionTime();
              var metadata = new TopicPartitionMetadata(time, progress).encode();
              offsets.put(input, new OffsetAndMetadata(at.offset(), at.leaderEpoch(), metadata));
            });
  }

  /** One of the inputs, with the offset from which its task would read it again. */
  private Map<TopicPartition, OffsetAndMetadata> unmoved(
      Set<TopicPartition> inputs, Consumer<?, ?> consumer) {
    for (var committed : consumer.committed(inputs).entrySet()) {
      if (committed.getValue() != null) {
        return Map.of(committed.getKey(), committed.getValue());
      }
    }
    var input = inputs.iterator().next();
    var first = firstPolled.get(input);
    return Map.of(input, new OffsetAndMetadata(first != null ? first : consumer.position(input)));
  }
}
