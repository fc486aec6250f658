package dev.tidemark.streams;

import dev.tidemark.streams.changelog.Changelogs;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import dev.tidemark.streams.changelog.RetentionCheckpoint;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.TimestampType;

/** One changelog partition with Kafka's semantics, whose history a test can script. */
public final class MemoryChangelog implements Changelogs {
  private static final class Transaction {
    boolean decided;
    boolean committed;
  }

  /** A transaction marker, or an offset that log compaction has emptied, has no record. */
  private record Entry(ConsumerRecord<byte[], byte[]> record, Transaction transaction) {}

  volatile Uuid id = Uuid.randomUuid();
  volatile long start;
  volatile long keepsDeletesMs = 86_400_000;
  volatile boolean hasRetention = true;

  /** The leader takes a transaction for open from here on, whatever earlier leaders have done. */
  volatile long hangsAt = Long.MAX_VALUE;

  /** How many more requests for the log's end go to a deposed leader that has no record. */
  volatile int staleAnswers;

  volatile RetentionCheckpoint checkpoint;

  /** What the last save has kept. It counts only until a test replaces {@link #checkpoint}. */
  private List<RetentionCheckpoint> saved = List.of();

  volatile Map<TopicPartition, OffsetAndMetadata> inputOffsets = Map.of();
  final List<String> members = new ArrayList<>();

  /** Runs once, after the next membership check. */
  volatile Runnable afterConfirm = () -> {};

  /** Runs after each read. */
  volatile Runnable afterRead = () -> {};

  /** Runs after each request for the written end, without the lock. */
  volatile Runnable afterWrittenEnd = () -> {};

  /** Of the brokers that have it, if there are several. */
  volatile List<String> replicas = List.of();

  /** The one among them that gives an old end. */
  static final String DEPOSED = "the deposed leader";

  volatile Predicate<String> isSilent = broker -> false;

  /** Runs after each count. */
  volatile Runnable afterCount = () -> {};

  /**
   * Whether records get {@link Writer#ackedTime} in the log too. The topic's settings do not show
   * it.
   */
  volatile boolean hasLogAppendTime;

  /** Of the writers that are made from now on. */
  volatile boolean transactional;

  private final List<Entry> entries = new ArrayList<>();
  private final TreeSet<Long> holes = new TreeSet<>();

  public MemoryChangelog() {
    this(true);
  }

  MemoryChangelog(boolean transactional) {
    this.transactional = transactional;
  }

  /** Writes at once, as Kafka's has by the time that it commits. */
  final class Writer extends MockProducer<byte[], byte[]> {
    /**
     * Thrown by the next commit, after it has taken effect if {@link #commitsAnyway}. Without
     * transactions, it fails the next send.
     */
    RuntimeException nextError;

    boolean commitsAnyway;

    /** The next record is written only after the one that follows it, as after a retry. */
    boolean retriesNext;

    /** With {@link #retriesNext}, the flush that writes that record: 2 is the one after next. */
    int retriesAtFlush;

    /** The timestamp of every acknowledgement, or null for each record's own. */
    Long ackedTime;

    /** Where the log ended when the transaction got its offsets. */
    long writtenAtOffsets;

    private Runnable retry;
    private final boolean transactional = MemoryChangelog.this.transactional;
    private Transaction open;

    @Override
    public void beginTransaction() {}

    @Override
    public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> sent, Callback callback) {
      synchronized (MemoryChangelog.this) {
        if (!transactional && nextError != null) {
          callback.onCompletion(null, nextError);
          return CompletableFuture.failedFuture(nextError);
        }
        if (retriesNext) {
          retriesNext = false;
          retry = () -> send(sent, callback);
          return new CompletableFuture<>();
        }
        open = open == null ? new Transaction() : open;
        open.decided = open.committed = !transactional;
        var record =
            new ConsumerRecord<>(
                sent.topic(),
                0,
                entries.size(),
                hasLogAppendTime ? ackedTime : sent.timestamp(),
                hasLogAppendTime ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME,
                0,
                0,
                sent.key(),
                sent.value(),
                sent.headers(),
                Optional.empty());
        entries.add(new Entry(record, open));
        var metadata =
            new RecordMetadata(
                new TopicPartition(sent.topic(), 0),
                record.offset(),
                0,
                ackedTime == null ? sent.timestamp() : ackedTime,
                0,
                0);
        if (callback != null) {
          callback.onCompletion(metadata, null);
        }
        runRetry();
        return CompletableFuture.completedFuture(metadata);
      }
    }

    private void runRetry() {
      var due = retry;
      retry = null;
      if (due != null) {
        due.run();
      }
    }

    @Override
    public void flush() {
      super.flush();
      if (retriesAtFlush > 0 && --retriesAtFlush == 0) {
        runRetry();
      }
    }

    @Override
    public void sendOffsetsToTransaction(
        Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
      writtenAtOffsets = writtenEnd(null);
    }

    @Override
    public void commitTransaction() {
      end(nextError == null || commitsAnyway);
      if (nextError != null) {
        throw nextError;
      }
    }

    @Override
    public void abortTransaction() {
      end(false);
    }

    private void end(boolean committed) {
      synchronized (MemoryChangelog.this) {
        if (open != null) {
          open.decided = true;
          open.committed = committed;
          entries.add(new Entry(null, open));
          open = null;
        }
      }
    }
  }

  /** Keeps each key's last record, unless that is a delete. */
  synchronized void compact() {
    var seen = new HashSet<ByteBuffer>();
    for (int at = entries.size() - 1; at >= 0; at--) {
      var entry = entries.get(at);
      if (entry.record != null
          && entry.transaction.committed
          && (!seen.add(ByteBuffer.wrap(entry.record.key())) || entry.record.value() == null)) {
        entries.set(at, new Entry(null, entry.transaction));
        holes.add((long) at);
      }
    }
  }

  /** As if this much time had passed since the checkpoint was saved. */
  void ageCheckpoint(long ms) {
    checkpoint =
        new RetentionCheckpoint(
            checkpoint.store(),
            checkpoint.offset(),
            checkpoint.timeMs() - ms,
            checkpoint.keepsDeletesMs());
  }

  synchronized void truncate(int end) {
    entries.subList(end, entries.size()).clear();
  }

  @Override
  public Extent extent(TopicPartition changelog) {
    long timeMs = System.currentTimeMillis();
    return new Extent(id, start, decidedEnd(changelog), keepsDeletesMs, timeMs);
  }

  @Override
  public synchronized long decidedEnd(TopicPartition changelog) {
    long end = Math.min(endAsAnswered(), hangsAt);
    return entries.stream().limit(end).takeWhile(entry -> entry.transaction.decided).count();
  }

  synchronized void setStaleAnswers(int count) {
    staleAnswers = count;
  }

  @Override
  public Map<TopicPartition, CompletionStage<Long>> decidedEnds(List<TopicPartition> inputs) {
    throw new UnsupportedOperationException("it has no input");
  }

  @Override
  public long writtenEnd(TopicPartition changelog) {
    long end = endAsAnswered();
    afterWrittenEnd.run();
    return end;
  }

  @Override
  public List<String> replicas(TopicPartition changelog) {
    return replicas;
  }

  @Override
  public synchronized OptionalLong endThrough(
      String broker, TopicPartition changelog, IsolationLevel isolation, Duration limit) {
    if (broker.equals(DEPOSED)) {
      return OptionalLong.of(0);
    }
    return isSilent.test(broker) ? OptionalLong.empty() : OptionalLong.of(entries.size());
  }

  private synchronized long endAsAnswered() {
    if (staleAnswers > 0) {
      staleAnswers--;
      return 0;
    }
    return entries.size();
  }

  @Override
  public synchronized Batch read(TopicPartition changelog, long from, long until) {
    int end = (int) Math.min(until, from + 100);
    var committed =
        entries.subList((int) from, end).stream()
            .filter(entry -> entry.record != null && entry.transaction.committed);
    afterRead.run();
    return new Batch(committed.map(Entry::record).toList(), end);
  }

  @Override
  public synchronized boolean hasHole(TopicPartition changelog, long from, long until) {
    return !holes.subSet(from, until).isEmpty();
  }

  @Override
  public synchronized long countWritten(TopicPartition changelog, long from, long until) {
    var range = entries.subList((int) from, (int) until);
    long count = range.stream().filter(entry -> entry.record != null).count();
    afterCount.run();
    return count;
  }

  @Override
  public boolean hasRetention(String topic) {
    return hasRetention;
  }

  @Override
  public List<OffsetAndMetadata> offsetsOf(Set<TopicPartition> inputs) {
    return inputs.stream().filter(inputOffsets::containsKey).map(inputOffsets::get).toList();
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> inputOffsets() {
    return inputOffsets;
  }

  @Override
  public boolean hasMember(String member) {
    boolean found;
    synchronized (this) {
      found = members.contains(member);
    }
    var then = afterConfirm;
    afterConfirm = () -> {};
    then.run();
    return found;
  }

  @Override
  public synchronized List<RetentionCheckpoint> checkpoints(TopicPartition changelog) {
    var last = checkpoint;
    return last == null ? List.of() : saved.contains(last) ? saved : List.of(last);
  }

  @Override
  public synchronized void saveCheckpoint(
      TopicPartition changelog, RetentionCheckpoint checkpoint) {
    saved = checkpoint.savedAfter(checkpoints(changelog));
    this.checkpoint = checkpoint;
  }

  @Override
  public void close() {}
}
