package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.fencing.Constants.REFLUSHES;
import static dev.tidemark.streams.fencing.Constants.REFLUSH_PAUSE_NANOS;
import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.fencing.FencedProducer;
import dev.tidemark.streams.fencing.InputHeader;
import dev.tidemark.streams.fencing.WriterHeader;
import dev.tidemark.streams.fencing.ZombieRecords;
import dev.tidemark.streams.rows.RowLayout;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a segment of each of the owner's commits. It matches what the task has put with what the
 * producer has sent, and takes the offsets from Kafka's acknowledgements.
 */
public final class SegmentCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCommitter.class);

  private final OwnedLog owned;
  private final Partition partition;
  private final ZombieRecords zombies;
  private final HeldSegments held;
  private final LogEnd logEnd;
  private final TimeIndex index;

  /** May be null. */
  private final BufferIndex buffer;

  private final RecordPacker sent = new RecordPacker();

  private final AckedOffsets ackedOffsets = new AckedOffsets();

  /**
   * A checksum of the open transaction's puts, less that of its sends. It ends at 0 if they match.
   */
  private long unsent;

  private volatile boolean written;

  private boolean hasLogged;

  private int sends;

  /** Whether a record of the open transaction has an {@link InputHeader}. */
  private boolean hasNamedInput;

  /** Where the open transaction's segment starts. */
  private long sendsFrom;

  SegmentCommitter(
      OwnedLog owned,
      ZombieRecords zombies,
      HeldSegments held,
      LogEnd logEnd,
      TimeIndex index,
      BufferIndex buffer) {
    this.owned = owned;
    partition = owned.partition;
    this.zombies = zombies;
    this.held = held;
    this.logEnd = logEnd;
    this.index = index;
    this.buffer = buffer;
  }

  public void put(byte[] key, byte[] value, long timestamp) {
    owned.timeLimit.checkWrite(timestamp);
    partition.put(key, value, timestamp);
    unsent += digest(key, value);
    written = true;
  }

  /** See {@link Partition#spill}. */
  public boolean spill() {
    return partition.spill(sent);
  }

  /** Whether each put of the open transaction has been sent to the changelog. */
  public boolean hasSentAll() {
    return unsent == 0;
  }

  private static long digest(byte[] key, byte[] value) {
    return ((long) Arrays.hashCode(key) << 24) + (value == null ? 1 : value.length);
  }

  /** With transactions, names the {@code input} of each one's first record that has any. */
  public ProducerRecord<byte[], byte[]> withInput(
      ProducerRecord<byte[], byte[]> record, Supplier<RecordMetadata> input) {
    var cause = owned.transactional && !hasNamedInput ? input.get() : null;
    hasNamedInput |= cause != null;
    return cause == null ? record : new InputHeader(cause.topic(), cause.offset()).addTo(record);
  }

  /** The next record as it is to be sent. */
  public ProducerRecord<byte[], byte[]> withWriter(ProducerRecord<byte[], byte[]> record) {
    if (!owned.transactional) {
      return withWriter(record, WriterHeader.UNFENCED);
    }
    // One record is enough to show that the owners before this one are superseded. Where Kafka
    // trims the log, an open may also need to know where each transaction began.
    boolean isNamed =
        sends == 0 && (!hasLogged || !owned.log.keepsOldOffsets(owned.changelog.topic()));
    return isNamed ? withWriter(record, WriterHeader.FENCED) : record;
  }

  private ProducerRecord<byte[], byte[]> withWriter(
      ProducerRecord<byte[], byte[]> record, String header) {
    if (sends == 0) {
      // From here on, the verifier skips no offsets.
      synchronized (owned) {
        written = true;
        sendsFrom = Math.max(owned.next(), owned.opened.end());
      }
    }
    return zombies.own.expecting(sendsFrom + sends).addTo(record, header);
  }

  public Callback sending(ProducerRecord<byte[], byte[]> record, Callback callback) {
    var key = owned.layout.rowKey(record.key());
    return sending(record, key, owned.layout.rowTimestamp(key, record.timestamp()), callback);
  }

  private Callback sending(
      ProducerRecord<byte[], byte[]> record, byte[] key, long timestamp, Callback callback) {
    written = true;
    var value = RowLayout.stamp(record.timestamp(), record.value());
    sent.add(key, value, timestamp);
    index.add(sent, key, value != null, timestamp);
    unsent -= digest(key, value);
    int send = sends++;
    return (metadata, error) -> {
      if (error == null) {
        if (metadata.hasTimestamp()) {
          ackedOffsets.addTime(metadata.offset(), record.timestamp(), metadata.timestamp());
        }
        ackedOffsets.add(send, metadata.offset());
      } else {
        ackedOffsets.fail(error);
      }
      // Streams could end its thread over that one. Its next commit or poll gives its tasks up.
      if (callback != null && !(error instanceof FencedProducer.Stopped)) {
        callback.onCompletion(metadata, error);
      }
    };
  }

  /** Puts and sends a record that is the library's own, and not the task's. */
  void putAndSend(ProducerRecord<byte[], byte[]> record, Producer<byte[], byte[]> producer) {
    var key = owned.layout.rowKey(record.key());
    var value = RowLayout.stamp(record.timestamp(), record.value());
    // The delete of a window that only the zombie has reached must not expire ours.
    long timestamp = owned.layout.rowTimestamp(key, record.timestamp());
    if (owned.layout.isTimed()) {
      timestamp = Math.min(timestamp, partition.streamTime());
    }
    partition.put(key, value, timestamp);
    unsent += digest(key, value);
    // Even a transaction is fenced by the group only if it commits input.
    var named = withWriter(record, WriterHeader.UNFENCED);
    producer.send(named, sending(record, key, timestamp, null));
  }

  /** Throws if a write may be missing from the changelog. */
  public void checkSends() {
    ackedOffsets.checkSends();
  }

  /** Null unless Kafka has refused a record for good. */
  public Failure refusal() {
    return ackedOffsets.refusal();
  }

  /**
   * After a flush, repeats it until every send is answered. In some versions of Kafka's producer it
   * returns when a batch is split, before the parts are acknowledged.
   */
  public void awaitAcks(Runnable flush) {
    for (int i = 0; i < REFLUSHES && ackedOffsets.isWaiting(sends); i++) {
      // A flush does not see the parts until the producer's thread has queued them.
      LockSupport.parkNanos(REFLUSH_PAUSE_NANOS);
      flush.run();
    }
  }

  /** Only the log tells a retry from a broker whose clock matched a record's time. */
  private void checkTimestamps() {
    var doubtful = ackedOffsets.needsTimestampCheck();
    if (doubtful == null) {
      return;
    }
    try {
      for (long from = doubtful.from(); from < doubtful.until(); ) {
        var batch = owned.log.read(owned.changelog, from, doubtful.until());
        if (batch.records().stream().anyMatch(it -> it.timestampType() == LOG_APPEND_TIME)) {
          ackedOffsets.distrust();
        }
        from = batch.end();
      }
    } catch (Failure | KafkaException e) {
      LOG.warn("Cannot confirm that {} keeps the timestamps that were sent", owned.changelog, e);
      ackedOffsets.distrust();
    }
  }

  /** The producer's commit has returned, or without transactions its flush. */
  public void committed() {
    synchronized (owned) {
      if (!written) {
        return;
      }
      try {
        checkTimestamps();
        var runs = ackedOffsets.take(sends);
        long start = owned.committed();
        if (unsent != 0 || runs.isEmpty() || runs.get(0).from() < start) {
          throw new Failure(Kind.REOPEN, "what was put is not what its changelog confirmed");
        }
        long known = owned.next();
        for (var run : runs) {
          if (run.from() > known + (logEnd.markerDue ? 1 : 0)) {
            held.addGap(new HeldSegments.Gap(start, known, run.from()));
          }
          known = run.until();
          logEnd.markerDue = false;
        }
        index.addEarlier(sent, sends);
        long next = known + (owned.transactional ? 1 : 0);
        index.seal(sent, next);
        if (buffer != null) {
          buffer.seal(sent, sends, next);
        }
        partition.commit(known, owned.transactional, sent);
      } catch (Failure failure) {
        partition.fail(failure);
      }
      written = false;
      hasLogged = true;
      zombies.noteWriter(zombies.own);
      sends = 0;
      hasNamedInput = false;
      logEnd.markerDue = owned.transactional;
      logEnd.noteActive();
    }
  }

  public void lose(String why) {
    if (written) {
      partition.fail(new Failure(Kind.REOPEN, why));
    }
  }

  /** Without transactions, only a record of this owner makes a zombie's records late. */
  public boolean needsFirstRecord() {
    return !owned.transactional && !hasLogged && sends == 0;
  }

  /** Whether there is a put or a send that has not been committed. */
  boolean hasOpenWrites() {
    return written;
  }

  /** Where Kafka has put this owner's very first record. Negative once that is committed. */
  long firstOffset() {
    return hasLogged ? -1 : ackedOffsets.first();
  }

  /** How far the store has its changelog, with the open transaction's acknowledged records. */
  long loggedEnd() {
    return Math.max(owned.committed(), ackedOffsets.end());
  }

  /** Whether this owner has committed any record. */
  boolean hasLogged() {
    return hasLogged;
  }
}
