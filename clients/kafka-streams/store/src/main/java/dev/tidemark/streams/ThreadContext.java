package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.FLUSH_EVERY_NANOS;
import static dev.tidemark.streams.Constants.INDEX_STEP_NANOS;
import static dev.tidemark.streams.Constants.WARN_EVERY_NANOS;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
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
  final Rehearsals rehearsals;

  /** The iterator that has last given a punctuator a row, since the last poll. May be null. */
  ScannedRows scanned;

  /** A store has more to do before the thread takes input, so a poll should not wait. */
  boolean isPreparing;

  /** How many records the thread has polled. */
  long polledRecords;

  /** This thread's group member id at the last poll. */
  volatile String member = "";

  /**
   * A transaction has failed, and the thread has kept its partitions. Streams 4.4.0 revives their
   * tasks, but if the next poll ends a rebalance it forgets to go back to the committed offsets,
   * and skips input. Giving the tasks up makes it go back.
   */
  boolean mustRejoin;

  /** Without transactions: the producer, if it has sent anything since it was last flushed. */
  Producer<byte[], byte[]> unflushed;

  /** Without transactions, the thread's one producer. */
  volatile Producer<byte[], byte[]> producer;

  private long lastCommit = System.nanoTime();
  private final List<StoreOwnership> ownerships = new CopyOnWriteArrayList<>();
  private volatile Map<TopicPartition, StoreOwnership> byChangelog = Map.of();
  private volatile Thread thread;
  private long blockedSince;
  private boolean blocked;
  private long quietUntil = System.nanoTime();
  private volatile long blockedNanos;

  ThreadContext(WorkerContext worker) {
    this.worker = worker;
    rehearsals = new Rehearsals(worker.rehearsed);
  }

  /** Null on any but a stream thread of a job that was configured for Tidemark. */
  static ThreadContext current() {
    return CURRENT.get();
  }

  void makeCurrent() {
    thread = Thread.currentThread();
    CURRENT.set(this);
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
    if (!worker.transactional) {
      feeders().forEach(feeder -> feeder.relog(producer));
    }
    if (mustRejoin) {
      mustRejoin = false;
      throw StoreOwnership.forStreams(
          new Failure(Failure.Kind.REOPEN, "a commit has failed"), "the thread's tasks");
    }
    boolean opening = false;
    for (var ownership : ownerships) {
      opening |= ownership.review();
    }
    var memory = worker.client.memory();
    boolean full = memory.isFull();
    noteBlocked(full);
    if (memory.isExhausted()) {
      awaitMemory();
    }
    long stepEnd = System.nanoTime() + INDEX_STEP_NANOS;
    isPreparing = !ownerships.stream().allMatch(ownership -> ownership.prepare.test(stepEnd));
    return !full && !opening && !isPreparing;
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

  /** Punctuators write without input. Only giving up the tasks bounds that, and loses nothing. */
  private void awaitMemory() {
    long deadline = System.nanoTime() + worker.client.config().timeout().toNanos();
    for (var backoff = new Backoff(); worker.client.memory().isExhausted(); backoff.pause()) {
      if (System.nanoTime() - deadline >= 0) {
        var why = "the tails have outgrown " + TidemarkConfig.MEMORY_BYTES;
        throw StoreOwnership.forStreams(new Failure(Failure.Kind.REOPEN, why), "the worker");
      }
    }
  }

  void polled(ConsumerRecords<byte[], byte[]> records, String member) {
    this.member = member;
    scanned = null;
    polledRecords += records.count();
    if (!records.isEmpty() && worker.prefetches) {
      polls.add(records);
      for (var ownership : ownerships) {
        ownership.prefetcher.polled(records);
        ownership.scanPrefetcher.polled(records);
      }
      if (worker.rehearsed != null) {
        rehearsals.polled(records, ownerships);
      }
    }
  }

  /** Sends a record of the thread's to Kafka. */
  Future<RecordMetadata> send(
      Producer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record, Callback callback) {
    var partition = record.partition();
    var ownership =
        partition == null ? null : ownership(new TopicPartition(record.topic(), partition));
    var feeder = ownership == null ? null : ownership.openFeeder();
    return feeder == null
        ? producer.send(record, callback)
        : producer.send(feeder.withWriter(record), feeder.sending(record, callback));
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

  /**
   * Without transactions, before the input's offsets are committed. The job's {@code
   * ProductionExceptionHandler} may have told Streams to go on without a changelog record.
   */
  void checkSends() {
    try {
      feeders().forEach(SegmentFeeder::checkSends);
    } catch (Failure failure) {
      // Streams answers the second by giving its tasks up.
      throw failure.isFatal()
          ? new KafkaException(failure.getMessage())
          : new CommitFailedException(failure.getMessage());
    }
  }

  void committed() {
    feeders().forEach(SegmentFeeder::committed);
    lastCommit = System.nanoTime();
  }

  /** Without transactions, a record is committed once all in-sync replicas have acknowledged it. */
  void flush(Producer<byte[], byte[]> producer) {
    producer.flush();
    unflushed = null;
    committed();
    // Streams may answer a failed send by reviving the task, as it does after a failed transaction.
    mustRejoin |=
        feeders()
            .map(feeder -> feeder.partition.failure())
            .anyMatch(failure -> failure != null && !failure.isFatal());
  }

  /** The open transaction has not committed, or may not have. */
  void lose(String why) {
    feeders().forEach(feeder -> feeder.lose(why));
  }

  private Stream<SegmentFeeder> feeders() {
    return ownerships.stream().map(StoreOwnership::openFeeder).filter(Objects::nonNull);
  }
}
