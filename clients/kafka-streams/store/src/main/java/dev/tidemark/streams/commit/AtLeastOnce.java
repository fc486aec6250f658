package dev.tidemark.streams.commit;

import static dev.tidemark.streams.commit.Constants.FLUSH_EVERY_NANOS;

import dev.tidemark.client.Failure;
import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.OwnedStores;
import dev.tidemark.streams.thread.StoreOwnership;
import dev.tidemark.streams.thread.TaskHolds;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.ThreadListener;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Without transactions: a record is committed once all in-sync replicas have acknowledged it, and
 * input is committed only after all of its writes.
 */
public final class AtLeastOnce implements ThreadListener {
  private static final Logger LOG = LoggerFactory.getLogger(AtLeastOnce.class);

  private final ThreadContext thread;
  private final OwnedStores stores;
  private final EarlyCommits earlyCommits;

  /** A send has failed since the input's offsets were last committed. */
  private volatile boolean hasFailedSend;

  private boolean hasUnflushed;
  private long lastFlush = System.nanoTime();

  public AtLeastOnce(ThreadContext thread, TaskHolds holds) {
    this.thread = thread;
    stores = thread.stores;
    earlyCommits = new EarlyCommits(holds);
  }

  @Override
  public void beforePoll() {
    // Streams' own flushes are 30 s apart by default. Until one, writes escape the tails' bound.
    if (hasUnflushed && System.nanoTime() - lastFlush >= FLUSH_EVERY_NANOS) {
      flush();
    }
    thread.fencedProducers.notePoll();
  }

  @Override
  public void taskStarting(Set<TopicPartition> inputs) {
    earlyCommits.noteStart();
  }

  @Override
  public void taskReviving(Collection<?> inputs) {
    thread.mustRejoin = true;
  }

  @Override
  public void processing(StoreOwnership store) {
    earlyCommits.noteWork();
  }

  @Override
  public Callback sending(
      ProducerRecord<byte[], byte[]> record, StoreOwnership store, Callback callback) {
    hasUnflushed = true;
    earlyCommits.noteWork();
    return (metadata, error) -> {
      if (error != null) {
        hasFailedSend = true;
        earlyCommits.noteFailedSend();
      }
      if (callback != null) {
        callback.onCompletion(metadata, error);
      }
    };
  }

  private void flush() {
    thread.producer.flush();
    commitFlushed();
  }

  /** Streams' own producer has been flushed. */
  private void commitFlushed() {
    thread.fencedProducers.flush();
    stores
        .feeders()
        .forEach(feeder -> feeder.commits.awaitAcks(feeder.producer(thread.producer)::flush));
    hasUnflushed = false;
    refusal().ifPresent(stores::giveUp);
    thread.committed();
    lastFlush = System.nanoTime();
  }

  @Override
  public void flushed() {
    commitFlushed();
    // Streams commits the input's offsets next.
    stores.checkReads(TaskMigratedException::new);
  }

  /** Flushes unless a put has yet to be sent, as within a {@code putAll}. */
  @Override
  public void flushWanted() {
    if (hasUnflushed && stores.feeders().allMatch(feeder -> feeder.commits.hasSentAll())) {
      flush();
      // What is written to a failed store would never leave its memory.
      var failures = stores.feeders().map(feeder -> feeder.partition.failure());
      var failure = failures.filter(Objects::nonNull).findFirst();
      if (failure.isPresent()) {
        throw failure.get();
      }
    }
  }

  @Override
  public void aborted(String why) {
    stores.loseOpenWrites(why);
  }

  @Override
  public void beforeInputCommit() {
    logDroppedDeletes();
    checkSends();
    hasFailedSend = false;
    earlyCommits.noteCommit();
  }

  private void logDroppedDeletes() {
    boolean hasSent = false;
    for (var store : stores.all()) {
      var feeder = store.openFeeder();
      if (feeder != null && !store.isTaskLost()) {
        hasSent |= feeder.repair.logDroppedDelete(feeder.producer(thread.producer));
      }
    }
    if (hasSent) {
      flush();
    }
  }

  /** The job's exception handler may have told Streams to go on without a changelog record. */
  private void checkSends() {
    try {
      var refusal = refusal();
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      stores.feeders().forEach(feeder -> feeder.commits.checkSends());
    } catch (Failure failure) {
      // Streams answers the second by giving its tasks up.
      throw failure.isFatal()
          ? new KafkaException(failure.getMessage())
          : new CommitFailedException(failure.getMessage());
    }
    // Streams throws a task's failed send from the next send or flush of any task, which drops the
    // record in hand. So it cannot tell which tasks are whole. Where it commits all or none, the
    // failure has ended the commit before now, unless the job's handler chose to go on, or the
    // flush of a revoked task has caught it.
    if (hasFailedSend && (thread.mustRejoin || CallStack.isCommittingSurvivors())) {
      throw new CommitFailedException("A send has failed, and any task may lack its records");
    }
  }

  /**
   * A record that Kafka refuses for good also fails the sends of the stores that share its
   * producer. To open those again would be to forget it, and to send it again for ever.
   */
  private Optional<Failure> refusal() {
    return stores
        .feeders()
        .map(feeder -> feeder.commits.refusal())
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** The next owner would take a record that came later for a zombie's. */
  @Override
  public void tasksRevoked() {
    stores.suspendedTasks().forEach(this::flushRevoked);
    refusal()
        .map(refusal -> StoreOwnership.forStreams(refusal, "a task that has closed"))
        .ifPresent(thread::stopAtNextPoll);
  }

  /** A record cache forwards to processors that are about to close. */
  @Override
  public Runnable closingProcessor(Closing place, Runnable close) {
    return () -> {
      close.run();
      if (CallStack.isStoppingCleanly() || CallStack.isRevokingCleanly()) {
        flushCaches(place.task());
      }
    };
  }

  private void flushCaches(TaskInternals task) {
    try {
      task.task().flush();
    } catch (RuntimeException e) {
      LOG.warn("Task {} may have lost what it wrote in close", task.task().id(), e);
      // It may be any task's failed send, which Streams has now forgotten. Otherwise it is a
      // record cache that has forwarded to a closed processor, and the other tasks are whole.
      thread.mustRejoin |= hasFailedSend;
    }
  }

  private void flushRevoked(TaskInternals task) {
    flushCaches(task);
    List<Runnable> steps =
        List.of(
            task::flushProducer,
            () -> stores.feeders().forEach(feeder -> feeder.commits.checkSends()));
    for (var step : steps) {
      try {
        step.run();
      } catch (RuntimeException e) {
        LOG.warn("Revoked task {} may have lost what it wrote in close", task.task().id(), e);
        thread.mustRejoin = true;
      }
    }
  }

  /** Tasks may have been closed without a flush, as when a {@code close} has thrown. */
  @Override
  public void beforeLeavingGroup() {
    try {
      thread.fencedProducers.flush();
    } catch (RuntimeException e) {
      LOG.warn("The thread's tasks may have lost what they wrote in close", e);
    }
  }

  /**
   * At a stop, processors close after Streams' last flush. A store that lacked their writes would
   * be behind its changelog for as long as the job is down. This throws if Kafka has refused one of
   * them, which no later commit can report.
   */
  @Override
  public void storeClosing(StoreOwnership store) {
    if (!thread.isCurrent() || !CallStack.isStoppingCleanly()) {
      return;
    }
    try {
      // No put is under way. One that was never sent fails only its own store.
      if (hasUnflushed) {
        flush();
      }
    } catch (Failure | KafkaException e) {
      LOG.warn("The next open will replay the last writes of a task that stops", e);
    }
    var feeder = store.openFeeder();
    if (feeder != null && feeder.commits.refusal() != null) {
      throw StoreOwnership.forStreams(feeder.commits.refusal(), store);
    }
  }

  @Override
  public void threadEnded() {
    thread.fencedProducers.close();
  }
}
