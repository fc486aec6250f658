package dev.tidemark.streams.thread;

import dev.tidemark.client.Partition;
import dev.tidemark.streams.internals.TaskInternals;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;

/**
 * What happens on one stream thread, as the wrappers of its clients, its processors and its stores
 * see it. Each feature of a thread is a listener. Unless a method says otherwise, it is called on
 * that thread, and what it throws reaches Streams.
 */
public interface ThreadListener {
  // The consumer

  default void beforePoll() {}

  default void polled(ConsumerRecords<byte[], byte[]> records) {}

  /** Streams is about to get records of these inputs. A hold from here on lasts. */
  default void afterPoll(Set<TopicPartition> inputs) {}

  /** The task of these inputs starts from its committed offsets. */
  default void taskStarting(Set<TopicPartition> inputs) {}

  /** Streams has closed the task of these inputs after a failure, and will start it again. */
  default void taskReviving(Collection<?> inputs) {}

  /** Without transactions, Streams is about to commit the input's offsets. */
  default void beforeInputCommit() {}

  /** Without transactions, Streams has committed the offsets of these inputs. */
  default void inputCommitted(Set<?> inputs) {}

  /** The group has revoked some tasks, and Streams is about to suspend them. */
  default void beforeRevocation() {}

  /** Streams has suspended the tasks that the group has revoked, and the thread still owns them. */
  default void tasksRevoked() {}

  /** The thread's tasks are about to get new owners. */
  default void beforeLeavingGroup() {}

  /** The consumer has closed. */
  default void threadEnded() {}

  // The producer

  /**
   * Returns the callback to send {@code record} with.
   *
   * @param store null unless the record is for the changelog of an open remote store
   * @param callback may be null
   */
  default Callback sending(
      ProducerRecord<byte[], byte[]> record, StoreOwnership store, Callback callback) {
    return callback;
  }

  /** Streams has flushed its producer. */
  default void flushed() {}

  /** Streams is about to add {@code offsets} to the transaction. A listener may add more. */
  default void addingOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets, Producer<byte[], byte[]> producer) {}

  /** Kafka is about to be asked to commit the transaction. Until then a failure is an abort. */
  default void committing() {}

  /** All that was sent is committed. */
  default void committed() {}

  /** What was sent since the last commit is not committed, or may not be. */
  default void aborted(String why) {}

  /** A call of the producer has thrown. */
  default void producerFailed() {}

  default void producerClosed() {}

  /** Whether the producer is to send and commit nothing more. */
  default boolean stopsProducer() {
    return false;
  }

  // The processors of tasks that have a remote store

  /** A processor's {@code init} has ended. */
  default void processorStarted(InternalProcessorContext<?, ?> task) {}

  /** A processor is about to get a record. The {@code store} is any of its task's. */
  default void processing(StoreOwnership store) {}

  /** Where a processor is among those of its task, in the order in which they close. */
  record Closing(TaskInternals task, boolean isFirst, BooleanSupplier areAllClosed) {
    /** Ask after the flush of what it has written, which may start others again. */
    public boolean isLast() {
      return areAllClosed.getAsBoolean();
    }
  }

  /** Returns what to run in place of the processor's {@code close}. Its task may have no store. */
  default Runnable closingProcessor(Closing place, Runnable close) {
    return close;
  }

  // The remote stores

  default void storeAdded(StoreOwnership store) {}

  /** Before each write to {@code store}, which has {@code partition}. Throws {@code Failure}. */
  default void writing(StoreOwnership store, Partition partition) {}

  /** Without transactions, the writes since the last flush take too much memory. */
  default void flushWanted() {}

  /** The store is closed even if this throws. */
  default void storeClosing(StoreOwnership store) {}
}
