package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.LOOK_BACK_OFFSETS;
import static dev.tidemark.streams.changelog.Constants.RELOGGED_BYTES;
import static dev.tidemark.streams.changelog.Constants.RELOGGED_KEYS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.fencing.ZombieRecords;
import dev.tidemark.streams.internals.BufferValues;
import dev.tidemark.streams.rows.RowLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;

/**
 * Without transactions, Kafka may have committed a zombie's records. They are left out of the
 * store, and their keys are logged again with this owner's rows. All from the first of them up to
 * that goes as one segment, which takes the store to the same state as the changelog.
 */
public final class ZombieRepair {
  private final OwnedLog owned;
  private final Partition partition;
  private final ZombieRecords zombies;
  private final HeldSegments held;
  private final SegmentCommitter commits;

  /** The key of a delete that the record cache has dropped. Only the stream thread uses it. */
  private byte[] droppedDelete;

  ZombieRepair(OwnedLog owned, ZombieRecords zombies, HeldSegments held, SegmentCommitter commits) {
    this.owned = owned;
    partition = owned.partition;
    this.zombies = zombies;
    this.held = held;
    this.commits = commits;
  }

  /**
   * Logs some of the rows that a zombie has overwritten in the changelog. Between two records, and
   * outside of Streams' transactions.
   */
  public void relog(Producer<byte[], byte[]> producer) {
    List<ZombieRecords.Overwritten> due;
    long start;
    synchronized (owned) {
      start = owned.committed();
      if (zombies.isEmpty() || start < owned.opened.end()) {
        return;
      }
      due = zombies.first(RELOGGED_KEYS);
    }
    try {
      var records = presentRecords(due);
      synchronized (owned) {
        // Streams may still be restoring, on another thread.
        if (owned.committed() == start) {
          if (owned.transactional) {
            producer.beginTransaction();
          }
          records.forEach(record -> relog(record, producer));
          producer.flush();
          commits.awaitAcks(producer::flush);
          if (owned.transactional) {
            producer.commitTransaction();
          }
          commits.committed();
          held.noteRelog();
          releaseIfRelogged();
        }
      }
    } catch (Failure failure) {
      partition.fail(failure);
    } catch (KafkaException | IllegalStateException e) {
      partition.fail(new Failure(Kind.REOPEN, "its rows cannot be logged again: " + e));
    }
  }

  /** Ignores a row that no owner could have put. A replay would stop at one that is far ahead. */
  public void noteDroppedDelete(byte[] rowKey) {
    if (RecordPacker.fits(rowKey)
        && owned.timeLimit.accepts(owned.layout.rowTimestamp(rowKey, 0))) {
      droppedDelete = owned.layout == RowLayout.KEY_VALUE ? rowKey : owned.layout.loggedKey(rowKey);
    }
  }

  /**
   * The record cache logs nothing for a row that was put and deleted, but a zombie may yet log the
   * put. This sends that delete if the owner has no other record, and returns whether it has.
   */
  public boolean logDroppedDelete(Producer<byte[], byte[]> producer) {
    synchronized (owned) {
      boolean isDue = droppedDelete != null && commits.needsFirstRecord();
      if (isDue) {
        // No row keeps this timestamp, and a broker may refuse one that is far from its own clock.
        long now = System.currentTimeMillis();
        relog(
            new ProducerRecord<>(
                owned.changelog.topic(),
                owned.changelog.partition(),
                now,
                droppedDelete,
                (byte[]) null),
            producer);
      }
      droppedDelete = null;
      return isDue;
    }
  }

  public boolean hasRowsToRelog() {
    synchronized (owned) {
      return !zombies.isEmpty();
    }
  }

  /** Records that give the first of these keys the rows that they have here. */
  private List<ProducerRecord<byte[], byte[]>> presentRecords(List<ZombieRecords.Overwritten> due) {
    var records = new ArrayList<ProducerRecord<byte[], byte[]>>();
    long sizeBytes = 0;
    var keys = due.stream().map(each -> owned.layout.rowKey(each.key())).toList();
    partition.prefetch(keys);
    for (int at = 0; at < due.size() && sizeBytes < RELOGGED_BYTES; at++) {
      var row = partition.get(keys.get(at));
      // A plain store's cached row lacks the timestamp that it was logged with.
      boolean hasTime = row != null && (owned.timestamped || RowLayout.timestamp(row) != 0);
      long timestamp = Math.max(0, hasTime ? RowLayout.timestamp(row) : due.get(at).timestamp());
      var key = due.get(at).key();
      records.add(
          new ProducerRecord<>(
              owned.changelog.topic(),
              owned.changelog.partition(),
              timestamp,
              key,
              RowLayout.unstamp(row),
              owned.layout == RowLayout.BUFFER ? BufferValues.headers() : null));
      sizeBytes += key.length + (row == null ? 0 : row.length);
    }
    return records;
  }

  /** Without the lock, since it may read the whole changelog. */
  void searchForDeletes() {
    ZombieRecords.Search search;
    long from;
    synchronized (owned) {
      search = zombies.search();
      from = owned.next();
    }
    forEachRecord(from, search::addAhead);
    if (search.needsAll()) {
      forEachRecord(owned.log.extent(owned.changelog).start(), search::add);
    }
    synchronized (owned) {
      zombies.noteSearch(search);
    }
  }

  /** Up to the log's end at the open. */
  private void forEachRecord(long from, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    while (from < owned.opened.end()) {
      var failure = partition.failure();
      if (failure != null) {
        throw failure;
      }
      var batch = owned.log.read(owned.changelog, from, owned.opened.end());
      batch.records().stream().filter(record -> record.key() != null).forEach(each);
      from = batch.end();
    }
  }

  /** Finds out from records that the store has whether a later owner wrote before {@code first}. */
  void lookBack(ConsumerRecord<byte[], byte[]> first) {
    long offset = owned.committed();
    long last = offset - LOOK_BACK_OFFSETS;
    long expected = Math.max(zombies.writer(first).expected(), owned.opened.start());
    var history = owned.readAll(expected, Math.min(expected + LOOK_BACK_OFFSETS, last));
    history.addAll(owned.readAll(Math.max(last, owned.opened.start()), offset));
    synchronized (owned) {
      zombies.noteHistory(first, history);
    }
  }

  /** These are a zombie's. Under the lock. */
  void leaveOut(List<ConsumerRecord<byte[], byte[]>> records) {
    records.stream()
        .filter(record -> record.key() != null && !owned.isVoid(record))
        .forEach(zombies::add);
  }

  private void relog(ProducerRecord<byte[], byte[]> record, Producer<byte[], byte[]> producer) {
    commits.putAndSend(record, producer);
    zombies.remove(record.key());
  }

  /**
   * Segments above {@code start} leave out a zombie's records, if there are any. Under the lock.
   */
  void holdIfOverwritten(long start) {
    if (!zombies.isEmpty()) {
      held.holdForRelog(start);
    }
  }

  /** Under the lock. */
  void releaseIfRelogged() {
    if (zombies.isEmpty()) {
      held.releaseJoined();
    }
  }
}
