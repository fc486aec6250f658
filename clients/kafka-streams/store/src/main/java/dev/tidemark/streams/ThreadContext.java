package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.FLUSH_EVERY_NANOS;
import static dev.tidemark.streams.Constants.SEARCH_STEPS_PER_POLL;
import static dev.tidemark.streams.Constants.WARN_EVERY_NANOS;

import dev.tidemark.client.Failure;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.streams.errors.TaskCorruptedException;
import org.apache.kafka.streams.errors.TaskMigratedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links one stream thread's consumer, producer and stores, through a thread-local. Streams hands a
 * store neither client, but calls all three on this thread.
 */
final class ThreadContext {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadContext.class);
  private static final ThreadLocal<ThreadContext> CURRENT = new ThreadLocal<>();

  final WorkerContext worker;
  final RecentPolls polls = new RecentPolls();
  final WorkBudget searches = new WorkBudget(SEARCH_STEPS_PER_POLL);
  final Rehearsals rehearsals;
  final PollDeadline deadline;
  final WriteLimiter writes;
  final EarlyCommits earlyCommits;
  final FencedProducers fencedProducers = new FencedProducers();

  /** The iterator that has last given a punctuator a row, since the last poll. May be null. */
  ScannedRows scanned;

  /** How many records the thread has polled. */
  long polledRecords;

  /** This thread's group member id at the last poll. */
  volatile String member = "";

  /**
   * A transaction or a send has failed, and the thread has kept its partitions. Streams 4.4.0
   * revives their tasks, but if the next poll ends a rebalance it forgets to go back to the
   * committed offsets, and skips input. Giving the tasks up makes it go back.
   */
  boolean mustRejoin;

  /** Without transactions: a send has failed since the input's offsets were last committed. */
  private volatile boolean hasFailedSend;

  /** Why Kafka has refused a record that a revoked task wrote in close. It stops the job. */
  private Failure refusedInClose;

  /** Without transactions: the producer, if it has sent anything since it was last flushed. */
  Producer<byte[], byte[]> unflushed;

  /** The thread's producer. With transactions, Streams replaces it when it gives up all tasks. */
  volatile Producer<byte[], byte[]> producer;

  /** The thread's main consumer. */
  Consumer<byte[], byte[]> consumer;

  private final CommitFence fence = new CommitFence();
  final CloseTransaction closes = new CloseTransaction(this, fence);
  private long lastCommit = System.nanoTime();
  private final List<StoreOwnership> ownerships = new CopyOnWriteArrayList<>();
  final IndexFiller indexes = new IndexFiller(ownerships);
  private volatile Map<TopicPartition, StoreOwnership> byChangelog = Map.of();
  private volatile Thread thread;
  private long blockedSince;
  private boolean blocked;
  private long quietUntil = System.nanoTime();
  private volatile long blockedNanos;
  private long hintsQuietUntil = System.nanoTime();

  ThreadContext(WorkerContext worker) {
    this.worker = worker;
    rehearsals = new Rehearsals(worker);
    deadline = new PollDeadline(worker);
    writes = new WriteLimiter(this, worker);
    earlyCommits = new EarlyCommits(writes);
  }

  /** Null on any but a stream thread of a job that was configured for Tidemark. */
  static ThreadContext current() {
    return CURRENT.get();
  }

  /**
   * Whether the caller is to repeat a request that has timed out. A stream thread waits on if it
   * would cost anything to give its tasks up: without transactions they would repeat input, and
   * with them Streams would erase their local stores.
   */
  static boolean retriesRequest() {
    var current = CURRENT.get();
    boolean retries =
        current != null
            && (!current.worker.transactional || current.hasLocalStores())
            && current.deadline.keepsWaiting();
    if (retries) {
      LOG.warn("No node has answered a read in time: waiting on, until max.poll.interval.ms");
    }
    return retries;
  }

  private boolean hasLocalStores() {
    var remote = new HashMap<TaskInternals, Integer>();
    TaskInternals.running().forEach(task -> remote.put(task, 0));
    // These include a task that is starting.
    for (var ownership : ownerships) {
      TaskInternals.of(ownership.context).ifPresent(task -> remote.merge(task, 1, Integer::sum));
    }
    return remote.entrySet().stream().anyMatch(task -> task.getKey().stores() > task.getValue());
  }

  /** At the start of each poll. */
  void makeCurrent() {
    thread = Thread.currentThread();
    CURRENT.set(this);
    deadline.notePoll();
  }

  /** The calling thread is no longer a stream thread. */
  static void clearCurrent() {
    CURRENT.remove();
  }

  boolean isCurrent() {
    return thread == Thread.currentThread();
  }

  synchronized void add(StoreOwnership ownership) {
    ownerships.add(ownership);
    index();
  }

  synchronized void remove(StoreOwnership ownership) {
    // The store is about to forget that its transaction must not commit.
    mustRejoin |= ownership.isTaskLost() && fence.hasRecordOf(ownership);
    ownerships.remove(ownership);
    index();
  }

  List<StoreOwnership> ownerships() {
    return ownerships;
  }

  private void index() {
    var index = new HashMap<TopicPartition, StoreOwnership>();
    ownerships.forEach(ownership -> index.put(ownership.changelog, ownership));
    byChangelog = index;
  }

  /** Null unless it is the changelog of one of this thread's remote stores. */
  StoreOwnership ownership(TopicPartition changelog) {
    return byChangelog.get(changelog);
  }

  /** Whether the thread may take more input. Throws if its tasks must be opened again. */
  boolean admitsInput() {
    // Streams' own flushes are 30 s apart by default. Until one, writes escape the tails' bound.
    if (unflushed != null && System.nanoTime() - lastCommit >= FLUSH_EVERY_NANOS) {
      flush(unflushed);
    }
    fencedProducers.closeUnused();
    checkRejoin();
    // After a failed read a row may be the job's guess, and the tasks are about to be given up.
    if (!writes.isInTransaction() && ownerships.stream().noneMatch(StoreOwnership::isTaskLost)) {
      feeders().forEach(feeder -> feeder.relog(feeder.producer(producer)));
    }
    // With steady input, a transaction would be open at every poll.
    boolean awaitsCommit =
        writes.isInTransaction() && feeders().anyMatch(SegmentFeeder::hasRowsToRelog);
    boolean opening = false;
    for (var ownership : ownerships) {
      opening |= ownership.review();
    }
    boolean full = worker.client.memory().isFull();
    noteBlocked(full);
    indexes.step();
    return !full && !opening && !awaitsCommit && !indexes.holdsInput();
  }

  void checkRejoin() {
    if (refusedInClose != null) {
      throw StoreOwnership.forStreams(refusedInClose, "a task that has closed");
    }
    if (mustRejoin) {
      mustRejoin = false;
      var why = "a commit or a send has failed, or a task was lost as it started or stopped";
      throw StoreOwnership.forStreams(new Failure(Failure.Kind.REOPEN, why), "the thread's tasks");
    }
  }

  private void noteBlocked(boolean full) {
    long now = System.nanoTime();
    if (blocked) {
      blockedNanos += now - blockedSince;
    } else if (full && now - quietUntil >= 0) {
      quietUntil = now + WARN_EVERY_NANOS;
      LOG.warn("The tails are full: this thread takes no input until Tidemark has flushed them");
    }
    blocked = full;
    blockedSince = now;
  }

  long blockedNanos() {
    return blockedNanos;
  }

  void polled(ConsumerRecords<byte[], byte[]> records, String member) {
    this.member = member;
    scanned = null;
    polledRecords += records.count();
    searches.refill();

    fence.polled(records);
    if (!records.isEmpty() && worker.prefetches) {
      try {
        prefetch(records);
      } catch (Throwable thrown) {
        hintFailed(thrown);
      }
    }
  }

  private void prefetch(ConsumerRecords<byte[], byte[]> records) {
    polls.add(records);
    for (var ownership : ownerships) {
      ownership.prefetcher.polled(records);
      ownership.scanPrefetcher.polled(records);
    }
    if (worker.rehearsed != null) {
      rehearsals.polled(records, ownerships);
    }
  }

  /** Prefetch only saves time, so no failure of it reaches the job. */
  void hintFailed(Throwable thrown) {
    if (System.nanoTime() - hintsQuietUntil >= 0) {
      hintsQuietUntil = System.nanoTime() + WARN_EVERY_NANOS;
      LOG.warn("A prefetch has failed: the reads will ask for themselves", thrown);
    }
  }

  /** Sends a record of the thread's to Kafka. */
  Future<RecordMetadata> send(
      Producer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record, Callback callback) {
    var partition = record.partition();
    var ownership =
        partition == null ? null : ownership(new TopicPartition(record.topic(), partition));
    if (ownership != null && ownership.isTaskLost()) {
      // The job may have written a guess. Its input cannot be committed now, so nothing is lost.
      // An exception would end the thread if the record cache were being closed.
      return CompletableFuture.failedFuture(new KafkaException("A read of its task has failed"));
    }
    var feeder = ownership == null ? null : ownership.openFeeder();
    writes.noteSend(record, feeder != null);
    if (feeder != null && worker.transactional) {
      fence.noteSend(ownership);
    }
    if (!worker.transactional) {
      earlyCommits.noteWork();
      callback = notingFailure(callback);
    }
    return feeder == null
        ? producer.send(record, callback)
        : feeder
            .producer(producer)
            .send(feeder.withWriter(record), feeder.sending(record, callback));
  }

  private Callback notingFailure(Callback callback) {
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

  /** A processor may have caught the exception of a failed read, and skipped its record. */
  void checkReads() {
    for (var ownership : ownerships) {
      var failure = ownership.failedRead();
      if (failure != null) {
        var why =
            "A read or write of "
                + ownership
                + " failed in this transaction: "
                + failure.getMessage();
        if (failure.isFatal()) {
          throw new KafkaException(why);
        }
        throw worker.transactional
            ? new ProducerFencedException(why)
            : new TaskMigratedException(why);
      }
    }
  }

  /** Without transactions, before the input's offsets are committed. */
  void logDroppedDeletes() {
    boolean hasSent = false;
    for (var ownership : ownerships) {
      var feeder = ownership.openFeeder();
      if (feeder != null && !ownership.isTaskLost()) {
        hasSent |= feeder.logDroppedDelete(feeder.producer(producer));
      }
    }
    if (hasSent) {
      flush(producer);
    }
  }

  /**
   * Without transactions, before the input's offsets are committed. The job's {@code
   * ProductionExceptionHandler} may have told Streams to go on without a changelog record.
   */
  void checkSends() {
    try {
      var refusal = refusal();
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      feeders().forEach(SegmentFeeder::checkSends);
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
    if (hasFailedSend && (mustRejoin || TaskInternals.isCommittingSurvivors())) {
      throw new CommitFailedException("A send has failed, and any task may lack its records");
    }
    hasFailedSend = false;
    earlyCommits.noteCommit();
  }

  /**
   * A record that Kafka refuses for good also fails the sends of the stores that share its
   * producer. To open those again would be to forget it, and to send it again for ever.
   */
  private Optional<Failure> refusal() {
    return feeders().map(SegmentFeeder::refusal).filter(Objects::nonNull).findFirst();
  }

  /** The task of these inputs starts from its committed offsets. */
  void noteStart(Set<TopicPartition> inputs) {
    fence.noteStart(inputs);
    earlyCommits.noteStart();
  }

  /** Streams pauses these inputs, as it does to revive their task. See {@link #mustRejoin}. */
  void pausing(Collection<?> inputs) {
    // With transactions that erases local stores, so it is only for a task that has input to skip.
    mustRejoin |= (!worker.transactional || fence.hasPolled(inputs)) && TaskInternals.isReviving();
  }

  /** Streams is about to add these offsets to the transaction. Returns those to add. */
  Map<TopicPartition, OffsetAndMetadata> sendingOffsets(
      Producer<byte[], byte[]> producer, Map<TopicPartition, OffsetAndMetadata> streams) {
    var offsets = new HashMap<>(streams);

    fence.addTo(offsets, consumer, producer);
    // The fence's flush may have left the parts of a split batch in the producer.
    feeders().forEach(feeder -> feeder.awaitAcks(producer::flush));
    return offsets;
  }

  /**
   * Streams has suspended the tasks that the group has revoked, and the thread still owns them.
   * Commits what they have written since their last commit, as in a processor's {@code close}.
   */
  void tasksRevoked() {
    if (!worker.transactional) {
      suspendedTasks().forEach(this::flushRevoked);
      refusal().ifPresent(refusal -> refusedInClose = refusal);
      return;
    }
    if (mustRejoin) {
      return;
    }
    try {
      suspendedTasks().forEach(task -> task.task().flush());
      fence.handOver(TaskInternals::commitRunning);
    } catch (TimeoutException | TaskCorruptedException e) {
      LOG.warn("Cannot commit the last writes of the revoked tasks", e);
      mustRejoin = true;
    }
  }

  /** Without transactions, the next owner would take a record that came later for a zombie's. */
  private void flushRevoked(TaskInternals task) {
    try {
      task.task().flush();
    } catch (RuntimeException e) {
      LOG.warn("Revoked task {} may have lost what it wrote in close", task.task().id(), e);
      // It may be any task's failed send, which Streams has now forgotten. Otherwise it is a
      // record cache that has forwarded to a closed processor, and the other tasks are whole.
      mustRejoin |= hasFailedSend;
    }
    List<Runnable> steps =
        List.of(task::flushProducer, () -> feeders().forEach(SegmentFeeder::checkSends));
    for (var step : steps) {
      try {
        step.run();
      } catch (RuntimeException e) {
        LOG.warn("Revoked task {} may have lost what it wrote in close", task.task().id(), e);
        mustRejoin = true;
      }
    }
  }

  /**
   * Tasks that were closed without a flush, as when a {@code close} has thrown, are about to get
   * new owners. Those would take a record that came later for a zombie's.
   */
  void leavingGroup() {
    try {
      fencedProducers.flush();
    } catch (RuntimeException e) {
      LOG.warn("The thread's tasks may have lost what they wrote in close", e);
    }
  }

  private Stream<TaskInternals> suspendedTasks() {
    return ownerships.stream()
        .flatMap(store -> TaskInternals.of(store.context).stream())
        .filter(TaskInternals::isSuspended)
        .distinct();
  }

  void committed() {
    feeders().forEach(SegmentFeeder::committed);
    writes.noteEnd();
    fence.noteEnd();
    lastCommit = System.nanoTime();
  }

  /** Without transactions, flushes unless a put has yet to be sent, as within a {@code putAll}. */
  void flushBetweenWrites() {
    if (unflushed != null && feeders().allMatch(SegmentFeeder::hasSentAll)) {
      flush(unflushed);
      checkFeeders();
    }
  }

  /**
   * Without transactions, processors close after Streams' last flush. A store that lacked their
   * writes would be behind its changelog for as long as the job is down.
   */
  void flushAtStop() {
    if (isCurrent() && unflushed != null && TaskInternals.isStoppingCleanly()) {
      try {
        // No put is under way. One that was never sent fails only its own store.
        flush(unflushed);
      } catch (Failure | KafkaException e) {
        LOG.warn("The next open will replay the last writes of a task that stops", e);
      }
    }
  }

  /** What is written to a failed store would never leave its memory. */
  private void checkFeeders() {
    for (var feeder : feeders().toList()) {
      var failure = feeder.partition.failure();
      if (failure != null) {
        throw failure;
      }
    }
  }

  /** Without transactions, a record is committed once all in-sync replicas have acknowledged it. */
  void flush(Producer<byte[], byte[]> producer) {
    producer.flush();
    fencedProducers.flush();
    feeders().forEach(feeder -> feeder.awaitAcks(feeder.producer(producer)::flush));
    unflushed = null;
    refusal().ifPresent(this::giveUp);
    committed();
  }

  /** The open transaction has not committed, or may not have. */
  void lose(String why) {
    // Nothing commits after that one has failed, and the tasks still need their stores to close.
    if (!closes.isCommitting()) {
      feeders().forEach(feeder -> feeder.lose(why));
    }

    writes.noteEnd();
    fence.noteEnd();
  }

  /** Ends every ownership, so that no task waits for a node again while Streams closes it. */
  void giveUp(Failure why) {
    feeders().forEach(feeder -> feeder.partition.fail(why));
  }

  private Stream<SegmentFeeder> feeders() {
    return ownerships.stream().map(StoreOwnership::openFeeder).filter(Objects::nonNull);
  }
}
