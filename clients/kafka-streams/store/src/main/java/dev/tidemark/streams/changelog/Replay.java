package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.fencing.ZombieRecords;
import dev.tidemark.streams.rows.RowLayout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Applies the committed records that a store lacks, from Streams' restore or a read of our own. */
public final class Replay {
  /** How a replay waits for memory. */
  public interface Deadline {
    /** Calls {@code ready}, which may wait for the time given, until it holds. Throws otherwise. */
    void await(Predicate<Duration> ready, String whyNot);
  }

  /** The ownership puts its thread's here. */
  public volatile Deadline deadline;

  private final OwnedLog owned;
  private final Partition partition;
  private final ZombieRecords zombies;
  private final ZombieRepair repair;
  private final HeldSegments held;
  private final DeleteRetention retention;
  private final LogEnd logEnd;
  private final TimeIndex index;

  /** May be null. */
  private final BufferIndex buffer;

  /** The log has been read up to here, and has no committed record that the partition lacks. */
  private volatile long readUntil;

  /** Streams' restore consumer was put at the store's offset, so its batches leave nothing out. */
  private volatile boolean restoreIsWhole;

  private volatile boolean restoreEnded;

  Replay(
      OwnedLog owned,
      ZombieRecords zombies,
      ZombieRepair repair,
      HeldSegments held,
      DeleteRetention retention,
      LogEnd logEnd,
      TimeIndex index,
      BufferIndex buffer) {
    this.owned = owned;
    partition = owned.partition;
    this.zombies = zombies;
    this.repair = repair;
    this.held = held;
    this.retention = retention;
    this.logEnd = logEnd;
    this.index = index;
    this.buffer = buffer;
  }

  /** Until the open has ended, no verifier releases held segments, and no key is logged again. */
  void replayInOpen(Collection<ConsumerRecord<byte[], byte[]>> batch) {
    replay(batch, false, this::releaseHeldSegments);
  }

  /** Replays up to {@code until}, or the end at the open, with a consumer of our own. */
  public void catchUp(long until) {
    readUntil(Math.max(until, owned.opened.end()));
  }

  /** Replays whatever Streams has not restored of the log as it was at the open. */
  void complete() {
    readUntil(owned.opened.end());
  }

  /** Streams' restore consumer is about to be put at {@code start}. */
  public void restoreBegins(long start) {
    restoreIsWhole = start <= owned.next();
    if (owned.committed() == 0) {
      retention.noteInStep(System.currentTimeMillis());
    }
  }

  /** Replays a batch that Streams has read, after any records that it has skipped. */
  public void restore(Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    if (!restoreIsWhole && !batch.isEmpty()) {
      readUntil(batch.iterator().next().offset());
    }
    replay(batch, stamped);
  }

  /**
   * Streams has stopped reading at {@code position}. It may have kept back records below that, if
   * they were beyond the end that it saw: the last that it polled ends at {@code polledEnd}.
   */
  void restoreEnded(long polledEnd, long position, Runnable passMarkers) {
    try {
      retention.checkPauseBefore(position);
    } catch (Failure failure) {
      partition.fail(failure);
    }
    if (restoreIsWhole && polledEnd <= owned.next()) {
      try {
        retention.checkPaceAfterRead();
        noteRead(position);
        // Streams has waited for a transaction, whose marker is beyond the end at the open.
        if (position > owned.opened.end()) {
          passMarkers.run();
        }
      } catch (Failure readAgain) {
        // Then complete() or the verifier reads the rest, and reports it if it fails too.
      }
    }
    restoreIsWhole = false;
    restoreEnded = true;
  }

  public boolean hasRestoreEnded() {
    return restoreEnded;
  }

  private void readUntil(long until) {
    if (readUntil >= until) {
      return;
    }
    for (long from = Math.max(owned.next(), readUntil); from < until; ) {
      var batch = owned.log.read(owned.changelog, from, until);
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
  private void noteRead(long until) {
    synchronized (owned) {
      long start = owned.committed();
      if (start > 0 && start < owned.opened.end() && until >= owned.opened.end()) {
        partition.skip(owned.opened.end());
      }
      readUntil = Math.max(readUntil, until);
    }
  }

  /**
   * Applies committed records, in order. {@code stamped} says that their values start with a
   * timestamp.
   */
  private void replay(Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    replay(batch, stamped, () -> {});
  }

  private void replay(
      Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped, Runnable makeRoom) {
    retention.checkPaceAfterRead();

    deadline.await(
        limit -> {
          makeRoom.run();
          return partition.awaitMemoryToReplay(limit);
        },
        "Tidemark takes no more of its replay");
    batch.stream().filter(zombies::needsHistory).findFirst().ifPresent(repair::lookBack);
    while (!apply(batch, stamped)) {
      repair.searchForDeletes();
    }
  }

  /** Returns false if it has stopped before a record that needs a search. */
  private boolean apply(Collection<ConsumerRecord<byte[], byte[]>> batch, boolean stamped) {
    synchronized (owned) {
      var buffered = buffer == null ? null : readOnce(() -> buffer.replaying(batch));
      int rows = 0;
      long start = owned.committed();
      long end = start;
      boolean isWhole = true;
      var records = new RecordPacker();
      for (var record : batch) {
        if (record.offset() < start) {
          continue;
        }
        // It is no row. But if the store stopped before it, it would look like another owner's.
        if (record.key() == null || CloneMark.isLate(record)) {
          end = record.offset() + 1;
          continue;
        }
        checkNotCloneMark(record);
        if (zombies.needsSearch(record, this::hasRow)) {
          isWhole = false;
          break;
        }
        if (!zombies.admits(record, this::hasRow)) {
          repair.holdIfOverwritten(start);
        } else if (!owned.isVoid(record)) {
          var key = owned.layout.rowKey(record.key());
          long time = CloneMark.timeOf(record);
          var value = stamped ? record.value() : RowLayout.stamp(time, record.value());
          if (time != record.timestamp()) {
            ByteBuffer.wrap(value).putLong(time);
          }
          long timestamp =
              partition.applyCeiling(record.offset(), owned.layout.rowTimestamp(key, time));
          owned.timeLimit.checkLogged(partition, record.offset(), timestamp);
          checkSize(record.offset(), key, value);
          if (buffered != null) {
            buffered.add(record, value);
          }
          rows++;
          partition.put(key, value, timestamp);
          records.add(key, value, timestamp);
          index.add(records, key, value != null, timestamp);
          partition.counters().replayedRecords.increment();
        }
        end = record.offset() + 1;
      }
      if (end > start) {
        retention.checkPace(start);
        index.seal(records, end);
        if (buffer != null) {
          buffer.seal(records, rows, end);
        }
        partition.commit(end, false, records);
        repair.releaseIfRelogged();
        logEnd.noteActive();
      }
      return isWhole;
    }
  }

  private boolean hasRow(byte[] loggedKey) {
    var key = owned.layout.rowKey(loggedKey);
    return RecordPacker.fits(key) && readOnce(() -> partition.get(key)) != null;
  }

  /**
   * A batch that is replayed in part cannot be tried again, so a failure is never to be retried.
   */
  private static <T> T readOnce(Supplier<T> read) {
    try {
      return read.get();
    } catch (Failure failure) {
      throw failure.kind() == Kind.RETRY ? new Failure(Kind.REOPEN, failure.getMessage()) : failure;
    }
  }

  private void checkNotCloneMark(ConsumerRecord<byte[], byte[]> record) {
    if (CloneMark.is(record)) {
      throw new Failure(
          Kind.CORRUPT,
          "it is empty, but its job is a clone, whose first rows are not in %s. Run its `tidemark clone` again, or `tidemark restore` it"
              .formatted(owned.changelog));
    }
  }

  private void checkSize(long offset, byte[] key, byte[] value) {
    try {
      RecordPacker.check(key, value);
    } catch (Failure failure) {
      throw new Failure(
          Kind.INVALID,
          "in %s at offset %d, %s. Delete that key while the job runs on RocksDB, and switch once Kafka has removed the record: max.compaction.lag.ms makes that sooner"
              .formatted(owned.changelog, offset, failure.getMessage()));
    }
  }

  /** Whether the log has been read as far as it went at the open. */
  boolean isComplete() {
    return readUntil >= owned.opened.end();
  }

  private void releaseHeldSegments() {
    synchronized (owned) {
      held.releaseIfInTheWay(0);
    }
  }
}
