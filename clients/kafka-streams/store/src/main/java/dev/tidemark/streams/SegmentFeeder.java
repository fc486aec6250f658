package dev.tidemark.streams;

import static dev.tidemark.streams.Constants.IDLE_CHECK_NANOS;
import static dev.tidemark.streams.Constants.LONGEST_RENEWAL_MS;
import static dev.tidemark.streams.Constants.LOOK_BACK_OFFSETS;
import static dev.tidemark.streams.Constants.QUIET_NANOS;
import static dev.tidemark.streams.Constants.REFLUSHES;
import static dev.tidemark.streams.Constants.REFLUSH_PAUSE_NANOS;
import static dev.tidemark.streams.Constants.RELOGGED_BYTES;
import static dev.tidemark.streams.Constants.RELOGGED_KEYS;
import static dev.tidemark.streams.Constants.RELOG_WAIT_NANOS;
import static dev.tidemark.streams.Constants.RENEWALS_PER_CHECKPOINT;
import static dev.tidemark.streams.Constants.REPLAY_SETTINGS_MS;
import static dev.tidemark.streams.Constants.SHORTEST_RENEWAL_MS;
import static dev.tidemark.streams.Constants.WARN_EVERY_NANOS;
import static org.apache.kafka.common.record.TimestampType.LOG_APPEND_TIME;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.Changelogs.Extent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns one changelog partition's committed records into an owned partition's segments.
 *
 * <p>A segment must contain all the committed records of its offsets. Kafka lets a zombie's
 * producer write between ours, so any gap in our offsets is first verified against the log.
 *
 * <p>Without transactions those records are committed. They are left out, and their keys are logged
 * again with this owner's rows. All from the first of them up to that goes as one segment, which
 * takes the store to the same state as the changelog.
 */
final class SegmentFeeder {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFeeder.class);

  /** Offsets that the segment which starts at {@code segment} covers, but has no records for. */
  private record Gap(long segment, long from, long until) {}

  private static final long NO_LIMIT = Long.MAX_VALUE;

  final Partition partition;
  final TopicPartition changelog;
  final Extent opened;

  /** How long a replay waits for memory. The ownership puts its thread's here. */
  volatile PollDeadline deadline;

  /** Null with transactions, and if the brokers are too old for it. The open sets it. */
  volatile ProducerIdentity identity;

  /** The producer with that identity. Null if the changelog is written through Streams' own. */
  volatile Producer<byte[], byte[]> fenced;

  private final Changelogs log;
  private final RowLayout layout;
  private final FutureTimestampLimit timeLimit;
  private final boolean transactional;
  private final boolean timestamped;
  private final BooleanSupplier isOwner;
  private final StoreOpener opening;
  private final ZombieRecords zombies;
  private final RecordPacker sent = new RecordPacker();
  private final AckedOffsets ackedOffsets = new AckedOffsets();
  private final Deque<Gap> unverifiedGaps = new ArrayDeque<>();

  /** The last one that was saved. */
  private volatile RetentionCheckpoint checkpoint;

  /** The wall clock just before the topic's {@code delete.retention.ms} was last read. */
  private volatile long settingsReadMs;

  /** The checkpoint's time, or for a store that was empty, when its replay began. */
  private volatile long replayBeganMs;

  /**
   * The time of the open's checkpoint, or when the store was last seen to be at the log's end, or
   * when Streams began to fetch records for a store that was empty.
   */
  private volatile long lookedAtMs;

  /** Saved once the store is durable up to its offset. Only the verifier thread uses it. */
  private RetentionCheckpoint nextCheckpoint;

  /**
   * A checksum of the open transaction's puts, less that of its sends. It ends at 0 if they match.
   */
  private long unsent;

  private volatile boolean written;
  private boolean hasLogged;
  private int sends;

  /** The key of a delete that the record cache has dropped. Only the stream thread uses it. */
  private byte[] droppedDelete;

  /** Where the open transaction's segment starts. */
  private long sendsFrom;

  /** Segments above this wait until the keys of a zombie's records are logged again. */
  private long heldFrom = NO_LIMIT;

  /** When they began to wait, or when some of those keys were last logged. */
  private long lastRelog;

  /**
   * The last segment ends with a record of ours, so one of the next offsets is its transaction
   * marker.
   */
  private boolean markerDue;

  /** The log has been read up to here, and has no committed record that the partition lacks. */
  private volatile long readUntil;

  /** Streams' restore consumer was put at {@link #next}, so its batches leave nothing out. */
  private volatile boolean restoreIsWhole;

  private volatile boolean restoreEnded;
  private boolean atLogEnd;
  private long lastActive = System.nanoTime();

  /** The last stable offset at the last look for markers. These two serve only a warning. */
  private volatile long lastDecided = -1;

  private volatile long quietUntil = System.nanoTime();

  SegmentFeeder(
      StoreOpener opening, Partition partition, Extent opened, RetentionCheckpoint checkpoint) {
    this.opening = opening;
    this.partition = partition;
    this.opened = opened;
    this.checkpoint = checkpoint;
    settingsReadMs = opened.timeMs();
    replayBeganMs = checkpoint.timeMs();
    lookedAtMs = checkpoint.timeMs();
    deadline = new PollDeadline(opening.worker());
    log = opening.worker().log;
    layout = opening.spec().layout();
    timeLimit =
        layout == RowLayout.KEY_VALUE ? FutureTimestampLimit.NONE : opening.worker().timeLimit;
    changelog = opening.changelog();
    transactional = opening.worker().transactional;
    timestamped = opening.spec().timestamped();
    isOwner = opening.isOwner();
    var own = new WriterHeader(opened.id().hashCode(), opened.end(), partition.epoch(), 0);
    zombies = new ZombieRecords(own, partition.offsets().committed());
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

  /** Whether each put of the open transaction has been sent to the changelog. */
  boolean hasSentAll() {
    return unsent == 0;
  }

  private static long digest(byte[] key, byte[] value) {
    return ((long) Arrays.hashCode(key) << 24) + (value == null ? 1 : value.length);
  }

  /** The changelog's producer, on a thread that has {@code streams}. */
  Producer<byte[], byte[]> producer(Producer<byte[], byte[]> streams) {
    return fenced == null ? streams : fenced;
  }

  /** The next record as it is to be sent. */
  ProducerRecord<byte[], byte[]> withWriter(ProducerRecord<byte[], byte[]> record) {
    if (!transactional) {
      return withWriter(record, WriterHeader.UNFENCED);
    }
    // One record is enough to show that the owners before this one are superseded. Where Kafka
    // trims the log, an open may also need to know where each transaction began.
    boolean isNamed = sends == 0 && (!hasLogged || !log.keepsOldOffsets(changelog.topic()));
    return isNamed ? withWriter(record, WriterHeader.FENCED) : record;
  }

  private ProducerRecord<byte[], byte[]> withWriter(
      ProducerRecord<byte[], byte[]> record, String header) {
    if (sends == 0) {
      // From here on, the verifier skips no offsets.
      synchronized (this) {
        written = true;
        sendsFrom = Math.max(next(), opened.end());
      }
    }
    return zombies.own.expecting(sendsFrom + sends).addTo(record, header);
  }

  Callback sending(ProducerRecord<byte[], byte[]> record, Callback callback) {
    var key = layout.rowKey(record.key());
    return sending(record, key, layout.rowTimestamp(key, record.timestamp()), callback);
  }

  private Callback sending(
      ProducerRecord<byte[], byte[]> record, byte[] key, long timestamp, Callback callback) {
    written = true;
    var value = RowLayout.stamp(record.timestamp(), record.value());
    sent.add(key, value, timestamp);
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

  /** Throws if a write may be missing from the changelog. */
  void checkSends() {
    ackedOffsets.checkSends();
  }

  /** Null unless Kafka has refused a record for good. */
  Failure refusal() {
    return ackedOffsets.refusal();
  }

  /**
   * After a flush, repeats it until every send is answered. In some versions of Kafka's producer it
   * returns when a batch is split, before the parts are acknowledged.
   */
  void awaitAcks(Runnable flush) {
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
        var batch = log.read(changelog, from, doubtful.until());
        if (batch.records().stream().anyMatch(it -> it.timestampType() == LOG_APPEND_TIME)) {
          ackedOffsets.distrust();
        }
        from = batch.end();
      }
    } catch (Failure | KafkaException e) {
      LOG.warn("Cannot confirm that {} keeps the timestamps that were sent", changelog, e);
      ackedOffsets.distrust();
    }
  }

  /** The producer's commit has returned, or without transactions its flush. */
  synchronized void committed() {
    if (!written) {
      return;
    }
    try {
      checkTimestamps();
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
      partition.commit(known, transactional, sent);
    } catch (Failure failure) {
      partition.fail(failure);
    }
    written = false;
    hasLogged = true;
    zombies.noteWriter(zombies.own);
    sends = 0;
    markerDue = transactional;
    noteActive();
  }

  /**
   * Logs some of the rows that a zombie has overwritten in the changelog. Between two records, and
   * outside of Streams' transactions.
   */
  void relog(Producer<byte[], byte[]> producer) {
    List<ZombieRecords.Overwritten> due;
    long start;
    synchronized (this) {
      start = partition.offsets().committed();
      if (zombies.isEmpty() || start < opened.end()) {
        return;
      }
      due = zombies.first(RELOGGED_KEYS);
    }
    try {
      var records = presentRecords(due);
      synchronized (this) {
        // Streams may still be restoring, on another thread.
        if (partition.offsets().committed() == start) {
          if (transactional) {
            producer.beginTransaction();
          }
          records.forEach(record -> relog(record, producer));
          producer.flush();
          awaitAcks(producer::flush);
          if (transactional) {
            producer.commitTransaction();
          }
          committed();
          lastRelog = System.nanoTime();
          releaseIfRelogged();
        }
      }
    } catch (Failure failure) {
      partition.fail(failure);
    } catch (KafkaException | IllegalStateException e) {
      partition.fail(new Failure(Kind.REOPEN, "its rows cannot be logged again: " + e));
    }
  }

  /** Without transactions, only a record of this owner makes a zombie's records late. */
  boolean needsFirstRecord() {
    return !transactional && !hasLogged && sends == 0;
  }

  /** Ignores a row that no owner could have put. A replay would stop at one that is far ahead. */
  void noteDroppedDelete(byte[] rowKey) {
    if (RecordPacker.fits(rowKey) && timeLimit.accepts(layout.rowTimestamp(rowKey, 0))) {
      droppedDelete = layout == RowLayout.KEY_VALUE ? rowKey : layout.loggedKey(rowKey);
    }
  }

  /**
   * The record cache logs nothing for a row that was put and deleted, but a zombie may yet log the
   * put. This sends that delete if the owner has no other record, and returns whether it has.
   */
  synchronized boolean logDroppedDelete(Producer<byte[], byte[]> producer) {
    boolean isDue = droppedDelete != null && needsFirstRecord();
    if (isDue) {
      // No row keeps this timestamp, and a broker may refuse one that is far from its own clock.
      long now = System.currentTimeMillis();
      relog(
          new ProducerRecord<>(
              changelog.topic(), changelog.partition(), now, droppedDelete, (byte[]) null),
          producer);
    }
    droppedDelete = null;
    return isDue;
  }

  synchronized boolean hasRowsToRelog() {
    return !zombies.isEmpty();
  }

  /** Records that give the first of these keys the rows that they have here. */
  private List<ProducerRecord<byte[], byte[]>> presentRecords(List<ZombieRecords.Overwritten> due) {
    var records = new ArrayList<ProducerRecord<byte[], byte[]>>();
    long sizeBytes = 0;
    var keys = due.stream().map(each -> layout.rowKey(each.key())).toList();
    partition.prefetch(keys);
    for (int at = 0; at < due.size() && sizeBytes < RELOGGED_BYTES; at++) {
      var row = partition.get(keys.get(at));
      // A plain store's cached row lacks the timestamp that it was logged with.
      boolean hasTime = row != null && (timestamped || RowLayout.timestamp(row) != 0);
      long timestamp = Math.max(0, hasTime ? RowLayout.timestamp(row) : due.get(at).timestamp());
      var key = due.get(at).key();
      records.add(
          new ProducerRecord<>(
              changelog.topic(), changelog.partition(), timestamp, key, RowLayout.unstamp(row)));
      sizeBytes += key.length + (row == null ? 0 : row.length);
    }
    return records;
  }

  private void relog(ProducerRecord<byte[], byte[]> record, Producer<byte[], byte[]> producer) {
    var key = layout.rowKey(record.key());
    var value = RowLayout.stamp(record.timestamp(), record.value());
    // The delete of a window that only the zombie has reached must not expire ours.
    long timestamp = layout.rowTimestamp(key, record.timestamp());
    if (layout != RowLayout.KEY_VALUE) {
      timestamp = Math.min(timestamp, partition.streamTime());
    }
    partition.put(key, value, timestamp);
    unsent += digest(key, value);
    // Even a transaction is fenced by the group only if it commits input.
    var named = withWriter(record, WriterHeader.UNFENCED);
    producer.send(named, sending(record, key, timestamp, null));
    zombies.remove(record.key());
  }

  /** Segments above {@code start} leave out a zombie's records, if there are any. */
  private void holdIfOverwritten(long start) {
    if (!zombies.isEmpty() && start < heldFrom) {
      heldFrom = start;
      lastRelog = System.nanoTime();
      limitSending();
    }
  }

  private void releaseIfRelogged() {
    if (zombies.isEmpty() && heldFrom != NO_LIMIT) {
      partition.joinSegments(heldFrom);
      release();
    }
  }

  /** A replay, or the stream thread itself, may be waiting for the room that held segments take. */
  private synchronized void releaseIfInTheWay(long afterNanos) {
    if (heldFrom != NO_LIMIT
        && System.nanoTime() - lastRelog >= afterNanos
        && partition.client().memory().holdsUpReplays()) {
      release();
    }
  }

  private void release() {
    heldFrom = NO_LIMIT;
    limitSending();
  }

  private void limitSending() {
    var gap = unverifiedGaps.peek();
    partition.limitSending(Math.min(heldFrom, gap == null ? NO_LIMIT : gap.segment));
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
  private void replay(Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    replay(batch, stamped, () -> {});
  }

  /** Until the open has ended, no verifier releases held segments, and no key is logged again. */
  void replayInOpen(Collection<ConsumerRecord<byte[], byte[]>> batch) {
    replay(batch, false, () -> releaseIfInTheWay(0));
  }

  private void replay(
      Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped, Runnable makeRoom) {
    checkPaceAfterRead();
    var memory = partition.client().memory();
    deadline.await(
        limit -> {
          makeRoom.run();
          return partition.awaitMemoryToReplay(limit);
        },
        "Tidemark takes no more of its replay");
    batch.stream().filter(zombies::needsHistory).findFirst().ifPresent(this::lookBack);
    while (!apply(batch, stamped)) {
      searchForDeletes();
    }
  }

  /** Returns false if it has stopped before a record that needs a search. */
  private synchronized boolean apply(
      Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    long start = partition.offsets().committed();
    long end = start;
    boolean isWhole = true;
    var records = new RecordPacker();
    for (var record : batch) {
      if (record.offset() < start || record.key() == null) {
        continue;
      }
      if (zombies.needsSearch(record, this::hasRow)) {
        isWhole = false;
        break;
      }
      if (!zombies.admits(record, this::hasRow)) {
        holdIfOverwritten(start);
      } else if (!isVoid(record)) {
        var key = layout.rowKey(record.key());
        var value = stamped ? record.value() : RowLayout.stamp(record.timestamp(), record.value());
        long timestamp =
            partition.applyCeiling(record.offset(), layout.rowTimestamp(key, record.timestamp()));
        timeLimit.checkLogged(partition, record.offset(), timestamp);
        checkSize(record.offset(), key, value);
        partition.put(key, value, timestamp);
        records.add(key, value, timestamp);
        partition.counters().replayedRecords.increment();
      }
      end = record.offset() + 1;
    }
    if (end > start) {
      checkPace(start);
      partition.commit(end, false, records);
      releaseIfRelogged();
      noteActive();
    }
    return isWhole;
  }

  /** Without the lock, since it may read the whole changelog. */
  private void searchForDeletes() {
    ZombieRecords.Search search;
    long from;
    synchronized (this) {
      search = zombies.search();
      from = next();
    }
    forEachRecord(from, search::addAhead);
    if (search.needsAll()) {
      forEachRecord(log.extent(changelog).start(), search::add);
    }
    synchronized (this) {
      zombies.noteSearch(search);
    }
  }

  /** Up to the log's end at the open. */
  private void forEachRecord(long from, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    while (from < opened.end()) {
      var failure = partition.failure();
      if (failure != null) {
        throw failure;
      }
      var batch = log.read(changelog, from, opened.end());
      batch.records().stream().filter(record -> record.key() != null).forEach(each);
      from = batch.end();
    }
  }

  /**
   * A batch that is replayed in part cannot be tried again, so a failure is never to be retried.
   */
  private boolean hasRow(byte[] loggedKey) {
    try {
      var key = layout.rowKey(loggedKey);
      return RecordPacker.fits(key) && partition.get(key) != null;
    } catch (Failure failure) {
      throw failure.kind() == Kind.RETRY ? new Failure(Kind.REOPEN, failure.getMessage()) : failure;
    }
  }

  private void checkSize(long offset, byte[] key, byte[] value) {
    try {
      RecordPacker.check(key, value);
    } catch (Failure failure) {
      throw new Failure(
          Kind.INVALID,
          "in %s at offset %d, %s. Delete that key while the job runs on RocksDB, and switch once Kafka has removed the record: max.compaction.lag.ms makes that sooner"
              .formatted(changelog, offset, failure.getMessage()));
    }
  }

  /** Finds out from records that the store has whether a later owner wrote before {@code first}. */
  private void lookBack(ConsumerRecord<byte[], byte[]> first) {
    long offset = partition.offsets().committed();
    long last = offset - LOOK_BACK_OFFSETS;
    long expected = Math.max(zombies.writer(first).expected(), opened.start());
    var history = readAll(expected, Math.min(expected + LOOK_BACK_OFFSETS, last));
    history.addAll(readAll(Math.max(last, opened.start()), offset));
    synchronized (this) {
      zombies.noteHistory(first, history);
    }
  }

  private List<ConsumerRecord<byte[], byte[]>> readAll(long from, long until) {
    var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    while (from < until) {
      var batch = log.read(changelog, from, until);
      records.addAll(batch.records());
      from = batch.end();
    }
    return records;
  }

  /**
   * If log compaction overtook the replay, a row that was read earlier could outlive its delete.
   */
  private void checkPace(long start) {
    long now = System.currentTimeMillis();
    if (start == 0) {
      // A long wait for the first batch is a pause, which the next attempt need not have.
      replayBeganMs = now - lookedAtMs > checkpoint.keepsDeletesMs() / 2 ? now : lookedAtMs;
    } else if (start < opened.end() && now - replayBeganMs > checkpoint.keepsDeletesMs()) {
      throw new Failure(
          Kind.CORRUPT,
          "its replay has taken longer than %s keeps deletes: raise the topic's delete.retention.ms"
              .formatted(changelog));
    }
    checkPause(start);
  }

  /**
   * The first records may have waited long since their fetch. And while this owner stands still,
   * its task may run on RocksDB, which fences no store. The next open decides what is safe.
   */
  private void checkPause(long start) {
    if (start > 0 && System.currentTimeMillis() - lookedAtMs > checkpoint.keepsDeletesMs()) {
      throw new Failure(
          Kind.REOPEN,
          "it has been behind %s for longer than the topic's delete.retention.ms"
              .formatted(changelog));
    }
  }

  /** Before the store passes offsets that the open did not see, unless they are its own marker. */
  private synchronized void checkPauseBefore(long end) {
    long start = partition.offsets().committed();
    if (end > Math.max(start + (markerDue ? 1 : 0), opened.end())) {
      checkPause(start);
    }
  }

  /**
   * Even if the read has found no record, which is how a forgotten delete looks. An operator may
   * change the topic's settings at any time. Without the lock, since it may ask Kafka.
   */
  private void checkPaceAfterRead() {
    long start = partition.offsets().committed();
    if (start + (transactional ? 1 : 0) >= opened.end()) {
      return;
    }
    long now = System.currentTimeMillis();
    if (Math.abs(now - settingsReadMs) > REPLAY_SETTINGS_MS) {
      long keepsDeletesMs = log.keepsDeletesMs(changelog);
      if (keepsDeletesMs < checkpoint.keepsDeletesMs()) {
        // It must outlast the raise that the error asks for.
        var limited = checkpoint.limitedBy(keepsDeletesMs);
        log.saveCheckpoint(changelog, limited);
        checkpoint = limited;
      }
      settingsReadMs = now;
    }
    try {
      if (start > 0) {
        checkPace(start);
      }
    } catch (Failure overtaken) {
      if (!opened.forgetsDeletes()) {
        opening.noteLogCompaction(partition.epoch(), opened);
      }
      throw overtaken;
    }
  }

  /** Replays up to {@code until}, or the end at the open, with a consumer of our own. */
  void catchUp(long until) {
    readUntil(Math.max(until, opened.end()));
  }

  /** Replays whatever Streams has not restored of the log as it was at the open. */
  SegmentFeeder complete() {
    readUntil(opened.end());
    return this;
  }

  private void readUntil(long until) {
    if (readUntil >= until) {
      return;
    }
    for (long from = Math.max(next(), readUntil); from < until; ) {
      var batch = log.read(changelog, from, until);
      replay(batch.records(), false);
      from = batch.end();
    }
    noteRead(until);
  }

  /**
   * A replay's last segment ends with a record, and cannot say whether a marker follows. So the
   * store passes the markers up to the log's end at the open now: the job may stop before the
   * verifier does that, and if Kafka then trims them, the next open takes them for lost records.
   */
  private synchronized void noteRead(long until) {
    long start = partition.offsets().committed();
    if (start > 0 && start < opened.end() && until >= opened.end()) {
      partition.skip(opened.end());
    }
    readUntil = Math.max(readUntil, until);
  }

  /** Streams' restore consumer is about to be put at {@code start}. */
  void restoreBegins(long start) {
    restoreIsWhole = start <= next();
    if (partition.offsets().committed() == 0) {
      lookedAtMs = System.currentTimeMillis();
    }
  }

  /** Replays a batch that Streams has read, after any records that it has skipped. */
  void restore(Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    if (!restoreIsWhole && !batch.isEmpty()) {
      readUntil(batch.iterator().next().offset());
    }
    replay(batch, stamped);
  }

  /**
   * Streams has stopped reading at {@code position}. It may have kept back records below that, if
   * they were beyond the end that it saw: the last that it polled ends at {@code polledEnd}.
   */
  void restoreEnded(long polledEnd, long position) {
    try {
      checkPauseBefore(position);
    } catch (Failure failure) {
      partition.fail(failure);
    }
    if (restoreIsWhole && polledEnd <= next()) {
      try {
        checkPaceAfterRead();
        noteRead(position);
        // Streams has waited for a transaction, whose marker is beyond the end at the open.
        if (position > opened.end()) {
          passMarkers();
        }
      } catch (Failure readAgain) {
        // Then complete() or the verifier reads the rest, and reports it if it fails too.
      }
    }
    restoreIsWhole = false;
    restoreEnded = true;
  }

  boolean hasRestoreEnded() {
    return restoreEnded;
  }

  private void noteActive() {
    atLogEnd = false;
    lastActive = System.nanoTime();
  }

  private void gap(Gap gap) {
    unverifiedGaps.add(gap);
    limitSending();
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
      quiet = idleNanos > (atLogEnd ? IDLE_CHECK_NANOS : QUIET_NANOS);
      releaseIfInTheWay(RELOG_WAIT_NANOS);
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
    long shareMs = checkpoint.keepsDeletesMs() / 2 / RENEWALS_PER_CHECKPOINT;
    long everyMs = Math.max(SHORTEST_RENEWAL_MS, Math.min(shareMs, LONGEST_RENEWAL_MS));
    if (nextCheckpoint == null
        && Math.abs(System.currentTimeMillis() - checkpoint.timeMs()) >= everyMs) {
      var extent = log.extent(changelog);
      // Not the last stable offset: a hanging transaction can take that back below old deletes.
      nextCheckpoint = extent.checkpoint(checkpoint.store(), log.writtenEnd(changelog));
    }
    if (nextCheckpoint != null && nextCheckpoint.offset() <= partition.offsets().durable()) {
      log.saveCheckpoint(changelog, nextCheckpoint);
      checkpoint = nextCheckpoint;
      nextCheckpoint = null;
    }
  }

  private void resolve(Gap gap, long decided) {
    while (gap != null && gap.until <= decided) {
      long from = emptyUntil(gap.from, gap.until);
      // It may have held a later owner's deletes, which Kafka has forgotten.
      if (from == gap.until && gap.until > opened.end() && !isOwner.getAsBoolean()) {
        throw new Failure(Kind.REOPEN, "another owner may have committed to " + changelog);
      }
      while (from < gap.until) {
        var batch = log.read(changelog, from, gap.until);
        checkSuperseded(batch.records());
        synchronized (this) {
          leaveOut(batch.records());
          holdIfOverwritten(gap.segment);
        }
        from = batch.end();
      }
      synchronized (this) {
        unverifiedGaps.remove();
        gap = unverifiedGaps.peek();
        limitSending();
      }
    }
  }

  /** These are a zombie's. */
  private void leaveOut(List<ConsumerRecord<byte[], byte[]>> records) {
    records.stream()
        .filter(record -> record.key() != null && !isVoid(record))
        .forEach(zombies::add);
  }

  /** No row has a key that is too long, so its delete has nothing to do. */
  private boolean isVoid(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null && !RecordPacker.fits(layout.rowKey(record.key()));
  }

  /** Throws unless these records of another writer are a zombie's. This owner may be the zombie. */
  private void checkSuperseded(List<ConsumerRecord<byte[], byte[]>> records) {
    if (records.isEmpty()) {
      return;
    }
    var writers = records.stream().map(zombies::writer).filter(Objects::nonNull);
    if ((transactional && !areUnfenced(records))
        || records.get(0).offset() < opened.end()
        || writers.anyMatch(zombies.own::isBefore)
        || !isOwner.getAsBoolean()) {
      throw foreignRecords();
    }
  }

  private boolean areUnfenced(List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream().map(zombies::writer).allMatch(Objects::nonNull);
  }

  /**
   * Skips trailing transaction markers, so that an external read at the log's end gets an answer.
   * For the same reason, it skips a zombie's records even if the owner writes nothing.
   */
  private void passMarkers() {
    long start = partition.offsets().committed();
    long now = System.currentTimeMillis();
    long decided = log.decidedEnd(changelog);
    boolean isAllDecided = log.writtenEnd(changelog) <= decided;
    if (!isAllDecided && decided == lastDecided && !written) {
      warnOfOpenTransaction(decided);
    }
    lastDecided = decided;
    long end = emptyUntil(Math.max(start, opened.start()), decided);
    if (end > start && end >= decided && readUntil < opened.end()) {
      checkPaceAfterRead();
    }
    if (end >= decided) {
      if (end > start) {
        checkPauseBefore(end);
      }
      if (isAllDecided) {
        lookedAtMs = now;
      }
    }
    if (end < decided && isForeign(start, decided)) {
      var batch = log.read(changelog, end, decided);
      if (!transactional || areUnfenced(batch.records())) {
        passZombie(start, batch);
        return;
      }
    }
    synchronized (this) {
      if (partition.offsets().committed() == start) {
        // A store that stops just before a record would suggest that it has another owner's.
        if (end > start && end >= decided && (transactional || !written)) {
          partition.skip(end);
          markerDue = false;
        }
        atLogEnd = end >= decided && !markerDue && end >= opened.end();
        lastActive = System.nanoTime();
      }
    }
  }

  private void warnOfOpenTransaction(long offset) {
    if (System.nanoTime() - quietUntil >= 0) {
      quietUntil = System.nanoTime() + WARN_EVERY_NANOS;
      LOG.warn("No task of {} can start yet: {}", opening, opening.openTransaction(offset));
    }
  }

  /** Whether records between these offsets are neither this owner's nor for Streams to restore. */
  private synchronized boolean isForeign(long start, long decided) {
    boolean streamsWillRestore = !restoreEnded && decided <= opened.end();
    return !written && !streamsWillRestore && partition.offsets().committed() == start;
  }

  private void passZombie(long start, Changelogs.Batch batch) {
    checkSuperseded(batch.records());
    synchronized (this) {
      // No record shows yet that this owner came first, so a replay would take the zombie's.
      if (!hasLogged) {
        throw foreignRecords();
      }
      if (!written && partition.offsets().committed() == start) {
        leaveOut(batch.records());
        holdIfOverwritten(start);
        partition.skip(batch.end());
        markerDue = false;
        atLogEnd = false;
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
