package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.FIRST_LATE_OFFSETS;
import static dev.tidemark.streams.stores.Constants.MAX_LATE_BYTES;
import static dev.tidemark.streams.stores.Constants.MAX_LATE_OFFSETS;

import dev.tidemark.streams.changelog.Changelogs;
import dev.tidemark.streams.changelog.SegmentFeeder;
import dev.tidemark.streams.fencing.WriterHeader;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Bytes;

/**
 * Tells which late rows RocksDB would still have after a restart.
 *
 * <p>A late row is one of a segment that RocksDB had dropped. A task that has forgotten its stream
 * time makes that segment anew, and the next write that is on time drops it again. A row does not
 * show whether such a write came after it, but the changelog's last records do. Log compaction
 * keeps their order. The input's offsets tell what earlier owners had dropped, in case Kafka has
 * deleted those records. Where neither tells, the row counts as kept.
 */
final class LateRows {
  final SegmentFeeder feeder;
  private final Changelogs log;
  private final StoreSpec spec;
  private final boolean duplicates;

  /** The late rows of this owner. Null once they are too many, as after a record that was ahead. */
  private Set<Bytes> own = new HashSet<>();

  /** Null until a late row of an earlier owner is read. */
  private LastWrites lastWrites;

  LateRows(SegmentFeeder feeder, Changelogs log, StoreSpec spec, boolean duplicates) {
    this.feeder = feeder;
    this.log = log;
    this.spec = spec;
    this.duplicates = duplicates;
  }

  /** The task has written this late row. */
  void add(byte[] rowKey) {
    if (own != null && own.add(Bytes.wrap(rowKey)) && own.size() > MAX_LATE_OFFSETS) {
      own = null;
    }
  }

  /** Whether RocksDB would have this late row. Throws {@code Failure}. */
  boolean has(byte[] rowKey) {
    var key = Bytes.wrap(rowKey);
    if (own == null || own.contains(key)) {
      return true;
    }
    if (feeder.dropped.has(spec, rowKey)) {
      return false;
    }
    if (lastWrites == null) {
      lastWrites = readBack();
    }
    return spec.layout().time(rowKey) >= lastWrites.droppedBelow
        || lastWrites.kept.containsKey(key);
  }

  /** As far as the last write that was on time, which is nearly always the last of all. */
  private LastWrites readBack() {
    long start = log.extent(feeder.changelog).start();
    long end = feeder.partition.offsets().committed();
    for (int offsets = FIRST_LATE_OFFSETS; ; offsets *= 4) {
      var writes = new LastWrites();
      for (long from = Math.max(start, end - offsets); from < end; ) {
        var batch = log.read(feeder.changelog, from, end);
        batch.records().stream().filter(record -> record.key() != null).forEach(writes::add);
        from = batch.end();
      }
      if (writes.droppedBelow >= spec.firstSegment(writes.streamTime)
          || end - offsets <= start
          || offsets >= MAX_LATE_OFFSETS
          || writes.sizeBytes >= MAX_LATE_BYTES) {
        return writes;
      }
    }
  }

  /** What some records, in their order, leave in RocksDB's segments. */
  private final class LastWrites {
    final long streamTime = feeder.partition.streamTime();

    /** Each earlier row below this time is gone. */
    long droppedBelow;

    /** The times of those that have been written since, by their keys. */
    final Map<Bytes, Long> kept = new HashMap<>();

    long sizeBytes;
    private WriterHeader writer;

    /** The first segment by that writer's own stream time. */
    private long firstSegment;

    void add(ConsumerRecord<byte[], byte[]> record) {
      sizeBytes += record.key().length + (record.value() == null ? 0 : record.value().length);
      noteWriterOf(record);
      var key = spec.layout().rowKey(record.key());
      long time = spec.layout().time(key);
      // A ceiling has kept it from counting.
      if (time > streamTime) {
        return;
      }
      long first = spec.firstSegment(time);
      if (first > firstSegment || !duplicates) {
        firstSegment = first;
        kept.values().removeIf(earlier -> earlier < first);
      }
      droppedBelow = Math.max(droppedBelow, first);
      // Only a join writes what RocksDB refuses. Only its keys are never written twice, so that log
      // compaction leaves the record that names a new writer.
      if (time < droppedBelow && time >= firstSegment) {
        kept.put(Bytes.wrap(key), time);
      }
    }

    private void noteWriterOf(ConsumerRecord<byte[], byte[]> record) {
      var named = WriterHeader.ofAny(record, feeder.opened.id().hashCode());
      if (named != null && (writer == null || writer.isBefore(named))) {
        firstSegment = 0;
        writer = named;
      }
    }
  }
}
