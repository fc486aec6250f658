package dev.tidemark.streams.commit;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.ThreadListener;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.streams.errors.TaskCorruptedException;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.apache.kafka.streams.processor.internals.InternalProcessorContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * With transactions: each write of a remote store is in one of Streams' own commits, and that
 * commits only while the thread owns the task.
 */
public final class ExactlyOnce implements ThreadListener {
  private static final Logger LOG = LoggerFactory.getLogger(ExactlyOnce.class);

  private final ThreadContext thread;
  private final CommitFence fence = new CommitFence();
  private final CloseTransaction closes;

  /** The commit before a revocation has failed, so this producer must commit nothing more. */
  private boolean lacksOffsets;

  public ExactlyOnce(ThreadContext thread) {
    this.thread = thread;
    closes = new CloseTransaction(thread, fence);
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    fence.polled(records);
  }

  @Override
  public void taskStarting(Set<TopicPartition> inputs) {
    fence.noteStart(inputs);
  }

  /** To give the tasks up erases local stores, so it is only for a task that has input to skip. */
  @Override
  public void taskReviving(Collection<?> inputs) {
    thread.mustRejoin |= fence.hasPolled(inputs);
  }

  /**
   * Streams commits only a task that has had input, so what init has cached would wait for the
   * flush that follows the last commit.
   */
  @Override
  public void processorStarted(InternalProcessorContext<?, ?> task) {
    if (!thread.mustRejoin) {
      TaskInternals.of(task).ifPresent(TaskInternals::commitInit);
    }
  }

  @Override
  public Callback sending(
      ProducerRecord<byte[], byte[]> record, StoreOwnership store, Callback callback) {
    if (store != null) {
      fence.noteSend(store);
    }
    return callback;
  }

  @Override
  public void addingOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets, Producer<byte[], byte[]> producer) {
    fence.addTo(offsets, thread.consumer, producer);
    // The fence's flush may have left the parts of a split batch in the producer.
    thread.stores.feeders().forEach(feeder -> feeder.commits.awaitAcks(producer::flush));
    try {
      thread.stores.feeders().forEach(SegmentFeeder::checkFirstCommit);
    } catch (Failure failure) {
      throw new ProducerFencedException("A task may have read old rows: " + failure.getMessage());
    }
  }

  @Override
  public void committed() {
    fence.noteEnd();
  }

  @Override
  public void aborted(String why) {
    // Nothing commits after that one has failed, and the tasks still need their stores to close.
    if (!closes.isCommitting()) {
      thread.stores.loseOpenWrites(why);
    }
    fence.noteEnd();
  }

  @Override
  public void beforeRevocation() {
    if (!StreamsVersion.commitsWithoutOffsets() || !thread.isInTransaction) {
      return;
    }
    try {
      // At a stop no task is left, and what they have sent since their last commit is to be
      // aborted.
      if (TaskInternals.running().anyMatch(TaskInternals::hasUncommittedWork)) {
        TaskInternals.commitRunning();
      }
    } catch (TimeoutException | TaskCorruptedException | TaskMigratedException e) {
      LOG.warn("Cannot commit before tasks are revoked", e);
      lacksOffsets = true;
      thread.mustRejoin = true;
    } catch (RuntimeException e) {
      lacksOffsets = true;
      thread.stopAtNextPoll(e);
    }
  }

  /** Commits what they have written since their last commit, as in a processor's {@code close}. */
  @Override
  public void tasksRevoked() {
    handOver(
        () -> {
          thread.stores.suspendedTasks().forEach(task -> task.task().flush());
          fence.handOver(TaskInternals::commitRunning);
        });
  }

  private void handOver(Runnable step) {
    if (thread.mustRejoin) {
      return;
    }
    try {
      step.run();
    } catch (TimeoutException | TaskCorruptedException | TaskMigratedException e) {
      LOG.warn("Cannot commit the last writes of the revoked tasks", e);
      thread.mustRejoin = true;
    }
  }

  @Override
  public Runnable closingProcessor(Closing place, Runnable close) {
    return () -> {
      closes.around(place, close);
      // A record cache forwards to processors that are about to close.
      if (CallStack.isRevokingCleanly()) {
        handOver(place.task().task()::flush);
      }
    };
  }

  @Override
  public void storeClosing(StoreOwnership store) {
    // The store is about to forget that its transaction must not commit.
    thread.mustRejoin |= store.isTaskLost() && fence.hasRecordOf(store);
  }

  @Override
  public void producerFailed() {
    closes.noteProducerFailure();
  }

  @Override
  public void producerClosed() {
    closes.noteProducerClosed();
    lacksOffsets = false;
  }

  @Override
  public boolean stopsProducer() {
    return closes.hasFailed() || lacksOffsets;
  }
}
