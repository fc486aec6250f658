package dev.tidemark.streams.changelog;

import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import dev.tidemark.streams.rows.FutureTimestampLimit;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * A changelog partition and its store, as one open has found them. The parts of a {@link
 * SegmentFeeder} share it, and it is the lock of their state.
 */
final class OwnedLog {
  final Partition partition;
  final TopicPartition changelog;
  final Extent opened;
  final Changelogs log;
  final RowLayout layout;
  final boolean timestamped;
  final boolean transactional;
  final FutureTimestampLimit timeLimit;

  /** The store's offset before any replay. */
  final long openedAt;

  /** Asks the group whether the thread still has the task. */
  final BooleanSupplier isOwner;

  OwnedLog(
      Changelogs log,
      boolean transactional,
      FutureTimestampLimit timeLimit,
      StoreSpec spec,
      TopicPartition changelog,
      BooleanSupplier isOwner,
      Partition partition,
      Extent opened) {
    this.partition = partition;
    this.changelog = changelog;
    this.opened = opened;
    openedAt = committed();
    this.isOwner = isOwner;
    this.log = log;
    layout = spec.layout();
    timestamped = spec.timestamped();
    this.transactional = transactional;
    this.timeLimit = layout.isTimed() ? timeLimit : FutureTimestampLimit.NONE;
  }

  /** The offset up to which the partition has its changelog. */
  long committed() {
    return partition.offsets().committed();
  }

  /** The offset at which a replay resumes. */
  long next() {
    return Math.max(committed(), opened.start());
  }

  /** No row has a key that is too long, so its delete has nothing to do. */
  boolean isVoid(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null && !RecordPacker.fits(layout.rowKey(record.key()));
  }

  List<ConsumerRecord<byte[], byte[]>> readAll(long from, long until) {
    var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    while (from < until) {
      var batch = log.read(changelog, from, until);
      records.addAll(batch.records());
      from = batch.end();
    }
    return records;
  }

  /**
   * Whether the store's last record is below {@code offset} of that {@code changelog}. It may have
   * passed transaction markers and aborted records since.
   */
  boolean endsAt(Uuid changelog, long offset) {
    long end = committed();
    return changelog.equals(opened.id())
        && (offset >= end || (offset >= opened.start() && emptyUntil(offset, end) >= end));
  }

  /** How far from {@code from} towards {@code until} the log has no committed record. */
  long emptyUntil(long from, long until) {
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
