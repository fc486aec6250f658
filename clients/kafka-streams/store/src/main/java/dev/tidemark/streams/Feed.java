package dev.tidemark.streams;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Records;
import dev.tidemark.streams.Log.Extent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Turns one changelog partition's committed records into an owned partition's segments.
 *
 * <p>A segment says that it has all the committed records of its offsets. Kafka lets a zombie's
 * producer write between ours, so any offset that is not known to be ours is looked up first.
 */
final class Feed {
  /** A marker goes with the next segment, or by itself if there is none for this long. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A mark is renewed this many times while it is good, but at most once a second. */
  private static final int RENEWALS_PER_MARK = 100;

  private static final long SHORTEST_RENEWAL_MS = 1000;

  /** Offsets that the segment which starts at {@code segment} covers, but has no records for. */
  private record Doubt(long segment, long from, long until) {}

  final Partition partition;
  private final Log log;
  private final Layout layout;
  private final TimeLimit timeLimit;
  private final TopicPartition changelog;
  private final Extent opened;
  private final Records sent = new Records();
  private final Receipts receipts = new Receipts();
  private final Deque<Doubt> doubts = new ArrayDeque<>();

  /** The last one that was saved. */
  private volatile Mark mark;

  /** Is saved once the store is durable up to its offset. Only the auditor uses it. */
  private Mark nextMark;

  /** The open transaction's puts, less its sends. It ends at 0, if they were the same. */
  private long unsent;

  private boolean written;
  private int sends;

  /** The last segment ends with a record of ours, so one of the next offsets is its marker. */
  private boolean markerDue;

  private boolean atLogEnd;
  private long lastActive = System.nanoTime();

  Feed(Opening opening, Partition partition, Extent opened, Mark mark) {
    this.partition = partition;
    this.opened = opened;
    this.mark = mark;
    log = opening.worker().log;
    layout = opening.spec().layout();
    timeLimit = layout == Layout.KEY_VALUE ? TimeLimit.NONE : opening.worker().timeLimit;
    changelog = opening.changelog();
  }

  /** Where a replay takes up the log. */
  long next() {
    return Math.max(partition.offsets().committed(), opened.start());
  }

  void put(byte[] key, byte[] value, long timestamp) {
    timeLimit.checkWrite(timestamp);
    partition.put(key, value, timestamp);
    unsent += digest(key, value);
    written = true;
  }

  private static long digest(byte[] key, byte[] value) {
    return ((long) Arrays.hashCode(key) << 24) + (value == null ? 1 : value.length);
  }

  Callback sending(ProducerRecord<byte[], byte[]> record, Callback callback) {
    written = true;
    var key = layout.rowKey(record.key());
    var value = Layout.stamp(record.timestamp(), record.value());
    sent.add(key, value, layout.rowTimestamp(key, record.timestamp()));
    unsent -= digest(key, value);
    sends++;
    return (metadata, error) -> {
      receipts.add(error == null ? metadata.offset() : -1);
      if (callback != null) {
        callback.onCompletion(metadata, error);
      }
    };
  }

  /** The producer's commit has returned. */
  synchronized void committed() {
    if (!written) {
      return;
    }
    try {
      var runs = receipts.take(sends);
      long start = partition.offsets().committed();
      if (unsent != 0 || runs.isEmpty() || runs.get(0).from() < start) {
        throw new Failure(Kind.REOPEN, "what was put is not what its changelog confirmed");
      }
      // Streams restored all that was decided at the open before it let the task write.
      long known = Math.max(start, opened.end());
      for (var run : runs) {
        if (run.from() > known + (markerDue ? 1 : 0)) {
          doubt(new Doubt(start, known, run.from()));
        }
        known = run.until();
        markerDue = false;
      }
      partition.commit(known, sent);
    } catch (Failure failure) {
      partition.fail(failure);
    }
    written = false;
    sends = 0;
    markerDue = true;
    noteActive();
  }

  void lose(String why) {
    if (written) {
      partition.fail(new Failure(Kind.REOPEN, why));
    }
  }

  /** Takes in committed records, in order. {@code stamped} says that their values are rows'. */
  void replay(Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    var client = partition.client();
    if (!client.memory().awaitRoomToReplay(partition, client.config().timeout())) {
      throw new Failure(Kind.REOPEN, "Tidemark takes no more of its replay");
    }
    synchronized (this) {
      long start = partition.offsets().committed();
      long end = start;
      var records = new Records();
      for (var record : batch) {
        if (record.offset() >= start && record.key() != null) {
          var key = layout.rowKey(record.key());
          var value = stamped ? record.value() : Layout.stamp(record.timestamp(), record.value());
          long timestamp =
              partition.applyCeiling(record.offset(), layout.rowTimestamp(key, record.timestamp()));
          timeLimit.checkLogged(partition, record.offset(), timestamp);
          partition.put(key, value, timestamp);
          records.add(key, value, timestamp);
          partition.counters().replayedRecords.increment();
          end = record.offset() + 1;
        }
      }
      if (end > start) {
        checkPace(start);
        partition.commit(end, records);
        noteActive();
      }
    }
  }

  /** Had compaction overtaken the replay, a row that was read earlier could outlive its delete. */
  private void checkPace(long start) {
    long now = System.currentTimeMillis();
    if (start == 0) {
      mark = new Mark(mark.incarnation(), 0, now, opened.keepsDeletesMs());
    } else if (start < opened.end() && now - mark.timeMs() > mark.keepsDeletesMs()) {
      throw new Failure(
          Kind.CORRUPT,
          "its replay has taken longer than %s keeps deletes: raise the topic's delete.retention.ms"
              .formatted(changelog));
    }
  }

  /** Replays up to {@code until}, or the end at the open, with a consumer of our own. */
  void catchUp(long until) {
    until = Math.max(until, opened.end());
    for (long from = next(); from < until; ) {
      var batch = log.read(changelog, from, until);
      replay(batch.records(), false);
      from = batch.end();
    }
  }

  private void noteActive() {
    atLogEnd = false;
    lastActive = System.nanoTime();
  }

  private void doubt(Doubt doubt) {
    doubts.add(doubt);
    partition.hold(doubts.element().segment);
  }

  /** Asks the log about offsets that have no record of ours. One thread calls this, often. */
  void audit() {
    Doubt doubt;
    boolean quiet;
    synchronized (this) {
      doubt = doubts.peek();
      quiet = !atLogEnd && System.nanoTime() - lastActive > QUIET_NANOS;
    }
    if (doubt != null) {
      resolve(doubt, log.decidedEnd(changelog));
    } else if (quiet) {
      passMarkers();
    }
    if (opened.forgetsDeletes()) {
      renewMark();
    }
  }

  /** After a crash the store is a little behind, and only a recent mark spares it a full replay. */
  private void renewMark() {
    long everyMs = Math.max(SHORTEST_RENEWAL_MS, mark.keepsDeletesMs() / 2 / RENEWALS_PER_MARK);
    if (nextMark == null && Math.abs(System.currentTimeMillis() - mark.timeMs()) >= everyMs) {
      var extent = log.extent(changelog);
      nextMark = extent.mark(mark.incarnation(), extent.end());
    }
    if (nextMark != null && nextMark.offset() <= partition.offsets().durable()) {
      log.setMark(changelog, nextMark);
      mark = nextMark;
      nextMark = null;
    }
  }

  private void resolve(Doubt doubt, long decided) {
    while (doubt != null && doubt.until <= decided) {
      if (emptyUntil(doubt.from, doubt.until) < doubt.until) {
        throw new Failure(Kind.REOPEN, "another producer has committed to " + changelog);
      }
      synchronized (this) {
        doubts.remove();
        doubt = doubts.peek();
        partition.hold(doubt == null ? Long.MAX_VALUE : doubt.segment);
      }
    }
  }

  /** Lets an external reader who names the log's end have an answer. */
  private void passMarkers() {
    long start = partition.offsets().committed();
    long decided = log.decidedEnd(changelog);
    long end = emptyUntil(Math.max(start, opened.start()), decided);
    synchronized (this) {
      if (partition.offsets().committed() == start) {
        if (end > start) {
          partition.skip(end);
          markerDue = false;
        }
        atLogEnd = end >= decided && !markerDue && end >= opened.end();
        lastActive = System.nanoTime();
      }
    }
  }

  /** How far from {@code from} towards {@code until} the log has no committed record. */
  private long emptyUntil(long from, long until) {
    while (from < until) {
      var batch = log.read(changelog, from, until);
      if (!batch.records().isEmpty()) {
        return batch.records().get(0).offset();
      }
      from = batch.end();
    }
    return from;
  }
}
