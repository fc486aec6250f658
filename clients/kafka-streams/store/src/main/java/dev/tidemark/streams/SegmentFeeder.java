package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.IDLE_CHECK_NANOS;
import static dev.tidemark.streams.Constants.QUIET_NANOS;
import static dev.tidemark.streams.Constants.RENEWALS_PER_CHECKPOINT;
import static dev.tidemark.streams.Constants.SHORTEST_RENEWAL_MS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.Changelogs.Extent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Turns one changelog partition's committed records into an owned partition's segments.
 *
 * <p>A segment must contain all the committed records of its offsets. Kafka lets a zombie's
 * producer write between ours, so any gap in our offsets is first verified against the log.
 */
final class SegmentFeeder {

  /** Offsets that the segment which starts at {@code segment} covers, but has no records for. */
  private record Gap(long segment, long from, long until) {}

  final Partition partition;
  private final Changelogs log;
  private final RowLayout layout;
  private final FutureTimestampLimit timeLimit;
  private final TopicPartition changelog;
  private final Extent opened;
  private final boolean transactional;
  private final RecordPacker sent = new RecordPacker();
  private final AckedOffsets ackedOffsets = new AckedOffsets();
  private final Deque<Gap> unverifiedGaps = new ArrayDeque<>();

  /** The last one that was saved. */
  private volatile RetentionCheckpoint checkpoint;

  /** Saved once the store is durable up to its offset. Only the verifier thread uses it. */
  private RetentionCheckpoint nextCheckpoint;

  /**
   * A checksum of the open transaction's puts, less that of its sends. It ends at 0 if they match.
   */
  private long unsent;

  private volatile boolean written;
  private int sends;

  /**
   * The last segment ends with a record of ours, so one of the next offsets is its transaction
   * marker.
   */
  private boolean markerDue;

  private volatile boolean restoreEnded;
  private boolean atLogEnd;
  private long lastActive = System.nanoTime();

  SegmentFeeder(
      StoreOpener opening, Partition partition, Extent opened, RetentionCheckpoint checkpoint) {
    this.partition = partition;
    this.opened = opened;
    this.checkpoint = checkpoint;
    log = opening.worker().log;
    layout = opening.spec().layout();
    timeLimit =
        layout == RowLayout.KEY_VALUE ? FutureTimestampLimit.NONE : opening.worker().timeLimit;
    changelog = opening.changelog();
    transactional = opening.worker().transactional;
  }

  /** The offset at which a replay resumes. */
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
    var value = RowLayout.stamp(record.timestamp(), record.value());
    sent.add(key, value, layout.rowTimestamp(key, record.timestamp()));
    unsent -= digest(key, value);
    sends++;
    return (metadata, error) -> {
      if (error == null) {
        ackedOffsets.add(metadata.offset());
      } else {
        ackedOffsets.fail(error);
      }
      if (callback != null) {
        callback.onCompletion(metadata, error);
      }
    };
  }

  /** The producer's commit has returned, or without transactions its flush. */
  synchronized void committed() {
    if (!written) {
      return;
    }
    try {
      var runs = ackedOffsets.take(sends);
      long start = partition.offsets().committed();
      if (unsent != 0 || runs.isEmpty() || runs.get(0).from() < start) {
        throw new Failure(Kind.REOPEN, "what was put is not what its changelog confirmed");
      }
      long known = next();
      for (var run : runs) {
        if (run.from() > known + (markerDue ? 1 : 0)) {
          gap(new Gap(start, known, run.from()));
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
    markerDue = transactional;
    noteActive();
  }

  void lose(String why) {
    if (written) {
      partition.fail(new Failure(Kind.REOPEN, why));
    }
  }

  /**
   * Applies committed records, in order. {@code stamped} says that their values start with a
   * timestamp.
   */
  void replay(Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    var client = partition.client();
    if (!client.memory().awaitMemoryToReplay(partition, client.config().timeout())) {
      throw new Failure(Kind.REOPEN, "Tidemark takes no more of its replay");
    }
    synchronized (this) {
      long start = partition.offsets().committed();
      long end = start;
      var records = new RecordPacker();
      for (var record : batch) {
        if (record.offset() >= start && record.key() != null) {
          var key = layout.rowKey(record.key());
          var value =
              stamped ? record.value() : RowLayout.stamp(record.timestamp(), record.value());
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

  /**
   * If log compaction overtook the replay, a row that was read earlier could outlive its delete.
   */
  private void checkPace(long start) {
    long now = System.currentTimeMillis();
    if (start == 0) {
      checkpoint =
          new RetentionCheckpoint(checkpoint.incarnation(), 0, now, opened.keepsDeletesMs());
    } else if (start < opened.end() && now - checkpoint.timeMs() > checkpoint.keepsDeletesMs()) {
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

  void restoreEnded() {
    restoreEnded = true;
  }

  private void noteActive() {
    atLogEnd = false;
    lastActive = System.nanoTime();
  }

  private void gap(Gap gap) {
    unverifiedGaps.add(gap);
    partition.limitSending(unverifiedGaps.element().segment);
  }

  /**
   * Verifies gaps, skips transaction markers and renews the checkpoint. One thread calls this,
   * often.
   */
  void verify() {
    Gap gap;
    boolean quiet;
    synchronized (this) {
      gap = unverifiedGaps.peek();
      long idleNanos = System.nanoTime() - lastActive;
      quiet = atLogEnd ? !transactional && idleNanos > IDLE_CHECK_NANOS : idleNanos > QUIET_NANOS;
    }
    if (gap != null) {
      resolve(gap, log.decidedEnd(changelog));
    } else if (quiet) {
      passMarkers();
    }
    if (opened.forgetsDeletes()) {
      renewCheckpoint();
    }
  }

  /**
   * After a crash the store is a little behind, and only a recent checkpoint spares it a full
   * replay.
   */
  private void renewCheckpoint() {
    long everyMs =
        Math.max(SHORTEST_RENEWAL_MS, checkpoint.keepsDeletesMs() / 2 / RENEWALS_PER_CHECKPOINT);
    if (nextCheckpoint == null
        && Math.abs(System.currentTimeMillis() - checkpoint.timeMs()) >= everyMs) {
      var extent = log.extent(changelog);
      nextCheckpoint = extent.checkpoint(checkpoint.incarnation(), extent.end());
    }
    if (nextCheckpoint != null && nextCheckpoint.offset() <= partition.offsets().durable()) {
      log.saveCheckpoint(changelog, nextCheckpoint);
      checkpoint = nextCheckpoint;
      nextCheckpoint = null;
    }
  }

  private void resolve(Gap gap, long decided) {
    while (gap != null && gap.until <= decided) {
      if (emptyUntil(gap.from, gap.until) < gap.until) {
        throw foreignRecords();
      }
      synchronized (this) {
        unverifiedGaps.remove();
        gap = unverifiedGaps.peek();
        partition.limitSending(gap == null ? Long.MAX_VALUE : gap.segment);
      }
    }
  }

  /**
   * Skips trailing transaction markers, so that an external read at the log's end gets an answer.
   * For the same reason, a zombie's records force a new open even if the owner writes nothing.
   */
  private void passMarkers() {
    long start = partition.offsets().committed();
    long decided = log.decidedEnd(changelog);
    long end = emptyUntil(Math.max(start, opened.start()), decided);
    synchronized (this) {
      if (partition.offsets().committed() == start) {
        boolean streamsWillRestore = !restoreEnded && decided <= opened.end();
        if (!transactional && !written && end < decided && !streamsWillRestore) {
          throw foreignRecords();
        }
        if (end > start) {
          partition.skip(end);
          markerDue = false;
        }
        atLogEnd = end >= decided && !markerDue && end >= opened.end();
        lastActive = System.nanoTime();
      }
    }
  }

  private Failure foreignRecords() {
    return new Failure(Kind.REOPEN, "another producer has committed to " + changelog);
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
