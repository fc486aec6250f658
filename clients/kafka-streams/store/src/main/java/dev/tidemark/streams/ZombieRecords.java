package dev.tidemark.streams;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Bytes;

/**
 * Without transactions, Kafka lets an owner write after its task has moved. This tells such records
 * from the others, and keeps their keys until a rightful owner has logged those again. No I/O.
 *
 * <p>Leaving them out loses nothing: the group has refused the zombie's input offsets, so its
 * successor processes that input again.
 */
final class ZombieRecords {
  /** A key whose last record in the changelog is a zombie's, with that record's timestamp. */
  record Overwritten(byte[] key, long timestamp) {}

  final WriterHeader own;
  private final Map<Bytes, Long> overwritten = new LinkedHashMap<>();

  /** Of the latest owner that is known to have written. Null if none is. */
  private WriterHeader latest;

  /** Where the replay goes on, if the changelog has no holes. */
  private long next = -1;

  private boolean hasHoles;

  /** The records before the store's offset are gone, and the replay has yet to see one. */
  private boolean lacksHistory;

  ZombieRecords(WriterHeader own) {
    this.own = own;
  }

  boolean hasBegunReplay() {
    return next >= 0;
  }

  /** The store is at {@code offset}, and {@code before} wrote the last records below that. */
  void beginReplay(long offset, List<WriterHeader> before) {
    next = offset;
    lacksHistory = offset > 0 && before.isEmpty();
    before.forEach(this::noteWriter);
  }

  /** Null if RocksDB's owner wrote it, or one with transactions. */
  WriterHeader writer(ConsumerRecord<byte[], byte[]> record) {
    return WriterHeader.of(record, own.log());
  }

  void noteWriter(WriterHeader writer) {
    if (writer != null && (latest == null || latest.isBefore(writer))) {
      latest = writer;
    }
  }

  /** Whether a replay is to apply {@code record}, which is its next. */
  boolean admits(ConsumerRecord<byte[], byte[]> record) {
    var writer = writer(record);
    // Log compaction may have removed the very value that a zombie overwrote.
    hasHoles |= record.offset() > next;
    if (lacksHistory && !hasHoles && writer != null && wasOvertaken(writer)) {
      latest = new WriterHeader(own.log(), writer.since(), writer.epoch() + 1, 0);
    }
    lacksHistory = false;
    next = record.offset() + 1;
    boolean isLate = writer != null && latest != null && writer.isBefore(latest);
    if (isLate && (!hasHoles || record.offset() >= own.since())) {
      add(record);
      return false;
    }
    noteWriter(writer);
    remove(record.key());
    return true;
  }

  /** The store has records that {@code writer} did not know of, and has had an owner since. */
  private boolean wasOvertaken(WriterHeader writer) {
    return writer.expected() < next && writer.epoch() + 1 < own.epoch();
  }

  void add(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() != null) {
      overwritten.put(Bytes.wrap(record.key()), record.timestamp());
    }
  }

  /** A rightful record of {@code key} has followed all that were added. */
  void remove(byte[] key) {
    if (!overwritten.isEmpty()) {
      overwritten.remove(Bytes.wrap(key));
    }
  }

  boolean isEmpty() {
    return overwritten.isEmpty();
  }

  List<Overwritten> first(int limit) {
    return overwritten.entrySet().stream()
        .limit(limit)
        .map(entry -> new Overwritten(entry.getKey().get(), entry.getValue()))
        .toList();
  }
}
