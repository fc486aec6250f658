package dev.tidemark.streams;

import dev.tidemark.client.Backoff;
import dev.tidemark.client.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one stream thread's consumer, producer and stores know of each other. Streams hands a store
 * neither client, but calls all three on this thread.
 */
final class Seat {
  private static final Logger LOG = LoggerFactory.getLogger(Seat.class);
  private static final ThreadLocal<Seat> CURRENT = new ThreadLocal<>();

  private static final long WARN_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

  final Worker worker;
  final Polls polls = new Polls();

  /** Who this thread was in its group at the last poll. */
  volatile String member = "";

  /**
   * A transaction has failed, and the thread has kept its partitions. Streams 4.4.0 revives their
   * tasks, but if the next poll ends a rebalance it forgets to go back to the committed offsets,
   * and skips input. Giving the tasks up makes it go back.
   */
  boolean mustRejoin;

  private final List<Binding> bindings = new CopyOnWriteArrayList<>();
  private volatile Map<TopicPartition, Binding> byChangelog = Map.of();
  private volatile Thread thread;
  private long blockedSince;
  private boolean blocked;
  private long quietUntil = System.nanoTime();
  private volatile long blockedNanos;

  Seat(Worker worker) {
    this.worker = worker;
  }

  /** Null on any but a stream thread of a job that was configured for Tidemark. */
  static Seat current() {
    return CURRENT.get();
  }

  void take() {
    thread = Thread.currentThread();
    CURRENT.set(this);
  }

  /** The calling thread is no longer a stream thread. */
  static void vacate() {
    CURRENT.remove();
  }

  boolean isCurrent() {
    return thread == Thread.currentThread();
  }

  synchronized void add(Binding binding) {
    bindings.add(binding);
    index();
  }

  synchronized void remove(Binding binding) {
    bindings.remove(binding);
    index();
  }

  private void index() {
    var index = new HashMap<TopicPartition, Binding>();
    bindings.forEach(binding -> index.put(binding.changelog, binding));
    byChangelog = index;
  }

  /** Whether the thread may take more input. Throws if its tasks must be opened again. */
  boolean admitsInput() {
    if (mustRejoin) {
      mustRejoin = false;
      throw Binding.forStreams(
          new Failure(Failure.Kind.REOPEN, "a transaction has failed"), "the thread's tasks");
    }
    boolean opening = false;
    for (var binding : bindings) {
      opening |= binding.review();
    }
    var memory = worker.client.memory();
    boolean full = memory.isFull();
    noteBlocked(full);
    if (memory.isExhausted()) {
      awaitRoom();
    }
    return !full && !opening;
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
  private void awaitRoom() {
    long deadline = System.nanoTime() + worker.client.config().timeout().toNanos();
    for (var backoff = new Backoff(); worker.client.memory().isExhausted(); backoff.pause()) {
      if (System.nanoTime() - deadline >= 0) {
        var why = "the tails have outgrown " + TidemarkConfig.MEMORY_BYTES;
        throw Binding.forStreams(new Failure(Failure.Kind.REOPEN, why), "the worker");
      }
    }
  }

  void polled(ConsumerRecords<byte[], byte[]> records, String member) {
    this.member = member;
    if (!records.isEmpty() && worker.prefetches) {
      polls.add(records);
      for (var binding : bindings) {
        binding.prefetcher.polled(records);
        binding.scanPrefetcher.polled(records);
      }
    }
  }

  /** A record is on its way to Kafka. Gives the callback to send it with. */
  Callback sending(ProducerRecord<byte[], byte[]> record, Callback callback) {
    var partition = record.partition();
    var binding =
        partition == null ? null : byChangelog.get(new TopicPartition(record.topic(), partition));
    var feed = binding == null ? null : binding.openFeed();
    return feed == null ? callback : feed.sending(record, callback);
  }

  /** A processor may have caught the exception of a failed read, and skipped its record. */
  void checkReads() {
    for (var binding : bindings) {
      var failure = binding.failedRead();
      if (failure != null) {
        var why =
            "A read or write of "
                + binding
                + " failed in this transaction: "
                + failure.getMessage();
        throw failure.isFatal() ? new KafkaException(why) : new ProducerFencedException(why);
      }
    }
  }

  void committed() {
    feeds().forEach(Feed::committed);
  }

  /** The open transaction has not committed, or may not have. */
  void lose(String why) {
    feeds().forEach(feed -> feed.lose(why));
  }

  private Stream<Feed> feeds() {
    return bindings.stream().map(Binding::openFeed).filter(Objects::nonNull);
  }
}
