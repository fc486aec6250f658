package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.internals.BufferValues;
import dev.tidemark.streams.rows.BufferEntries;
import dev.tidemark.streams.rows.RowLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Bytes;

/**
 * Keeps the keys of a {@code suppress()} buffer in the order of their emission, and counts its
 * records and bytes, so that a new owner need not read it all. Neither is in the changelog.
 *
 * <p>A node takes three rows for each record, so changes of the index wait in memory until a
 * segment has room. A segment that leaves no entry waiting ends with a summary. If an open finds
 * none for its offset, as after an import, it reads all rows, and their entries wait in the same
 * way. An entry may outlive its row, so a reader checks each.
 */
public final class BufferIndex {
  /** A row as the index knows it. */
  public record Place(long time, long sizeBytes) {
    /** Null if {@code stamped} is. */
    public static Place of(byte[] key, byte[] stamped) {
      return stamped == null
          ? null
          : new Place(
              BufferValues.time(stamped), BufferValues.sizeBytes(key, BufferValues.read(stamped)));
    }
  }

  private static final byte[] PRESENT = {};

  private final OwnedLog owned;
  private final Partition partition;

  /** The entries that are yet to be put, or with {@code false} deleted. */
  private final TreeMap<byte[], Boolean> waiting = new TreeMap<>(Arrays::compareUnsigned);

  private long records;
  private long sizeBytes;

  /** No row's entry is below this. A scan from here meets few deletes. */
  private byte[] floor = BufferEntries.START;

  /** At the open, before any replay. */
  BufferIndex(OwnedLog owned) {
    this.owned = owned;
    partition = owned.partition;
    var stored = partition.get(BufferEntries.SUMMARY);
    var summary = stored == null ? null : ByteBuffer.wrap(stored);
    if (summary != null
        && owned.endsAt(new Uuid(summary.getLong(), summary.getLong()), summary.getLong())) {
      records = summary.getLong();
      sizeBytes = summary.getLong();
      floor = Arrays.copyOfRange(stored, summary.position(), stored.length);
      return;
    }
    var pages = partition.pages(RowLayout.BUFFER.loggedKeys());
    for (var page = pages.next(); page != null; page = pages.next()) {
      for (var row : page) {
        var key = RowLayout.BUFFER.userKey(row.key);
        change(key, null, Place.of(key, row.value));
      }
    }
  }

  public synchronized long records() {
    return records;
  }

  public synchronized long sizeBytes() {
    return sizeBytes;
  }

  public synchronized byte[] floor() {
    return floor;
  }

  /** The caller has read all entries below {@code entry}, and none of them has a row now. */
  public synchronized void raiseFloor(byte[] entry) {
    floor = entry;
  }

  /** With each put or delete of a row. Either place may be null. */
  public synchronized void change(byte[] key, Place before, Place after) {
    boolean stays = before != null && after != null && before.time == after.time;
    if (before != null) {
      records--;
      sizeBytes -= before.sizeBytes;
      if (!stays) {
        waiting.put(BufferEntries.entry(before.time, key), false);
      }
    }
    if (after != null) {
      records++;
      sizeBytes += after.sizeBytes;
      if (!stays) {
        var entry = BufferEntries.entry(after.time, key);
        RecordPacker.check(entry, PRESENT);
        waiting.put(entry, true);
        floor = lower(floor, entry);
      }
    }
  }

  /** This entry has no row, or one of another time. */
  public synchronized void noteStale(byte[] entry) {
    waiting.put(entry, false);
  }

  /** The first {@code limit} entries from {@code start} on. There are fewer only at the end. */
  public List<byte[]> entries(byte[] start, int limit) {
    var found = new ArrayList<byte[]>();
    try (var rows = partition.range(new Range(start, BufferEntries.END), false)) {
      while (found.size() < limit && rows.hasNext()) {
        var entry = rows.next().key;
        if (!isWaiting(entry)) {
          found.add(entry);
        }
      }
    }
    var end = found.size() < limit ? BufferEntries.END : found.get(limit - 1);
    synchronized (this) {
      waiting.subMap(start, end).entrySet().stream()
          .filter(Map.Entry::getValue)
          .limit(limit)
          .forEach(it -> found.add(it.getKey()));
    }
    found.sort(Arrays::compareUnsigned);
    return found.subList(0, Math.min(limit, found.size()));
  }

  private synchronized boolean isWaiting(byte[] entry) {
    return waiting.containsKey(entry);
  }

  /** The rows of those {@code keys} that have one, in few round trips. */
  public Map<Bytes, byte[]> rows(Collection<Bytes> keys) {
    var rowKeys = keys.stream().map(key -> RowLayout.BUFFER.rowKey(key.get()));
    var rows = new HashMap<Bytes, byte[]>();
    partition
        .getAll(rowKeys.filter(RecordPacker::fits).iterator())
        .forEachRemaining(
            row -> rows.put(Bytes.wrap(RowLayout.BUFFER.userKey(row.key)), row.value));
    return rows;
  }

  /** Before a replay: a delete does not say its row's time, nor any record its old size. */
  Replayed replaying(Collection<ConsumerRecord<byte[], byte[]>> batch) {
    var keys = batch.stream().filter(it -> it.key() != null).map(it -> Bytes.wrap(it.key()));
    return new Replayed(rows(keys.distinct().toList()));
  }

  /** Follows the replay of one batch. */
  final class Replayed {
    private final Map<Bytes, byte[]> rows;

    private Replayed(Map<Bytes, byte[]> rows) {
      this.rows = rows;
    }

    void add(ConsumerRecord<byte[], byte[]> record, byte[] stamped) {
      if (stamped != null && !BufferValues.hasPresentFormat(record.headers())) {
        throw new Failure(
            Failure.Kind.INVALID,
            "in %s at offset %d is a record that Kafka Streams wrote before 2.6. Run the job on RocksDB until Kafka has removed it: max.compaction.lag.ms makes that sooner"
                .formatted(owned.changelog, record.offset()));
      }
      var key = record.key();
      change(key, Place.of(key, rows.put(Bytes.wrap(key), stamped)), Place.of(key, stamped));
    }
  }

  /**
   * Ends {@code segment}, which has the rows of so many {@code logged} records. The changelog has
   * no other records below {@code offset}.
   */
  synchronized void seal(RecordPacker segment, int logged, long offset) {
    for (int room = 2 * logged - 1; room > 0 && !waiting.isEmpty(); room--) {
      var change = waiting.pollFirstEntry();
      write(segment, change.getKey(), change.getValue() ? PRESENT : null);
    }
    write(segment, BufferEntries.SUMMARY, waiting.containsValue(true) ? null : summary(offset));
  }

  private byte[] summary(long offset) {
    var first = waiting.isEmpty() ? floor : lower(floor, waiting.firstKey());
    var log = owned.opened.id();
    var bytes = ByteBuffer.allocate(5 * Long.BYTES + first.length);
    bytes.putLong(log.getMostSignificantBits()).putLong(log.getLeastSignificantBits());
    return bytes.putLong(offset).putLong(records).putLong(sizeBytes).put(first).array();
  }

  private static byte[] lower(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right) <= 0 ? left : right;
  }

  private void write(RecordPacker segment, byte[] key, byte[] value) {
    partition.put(key, value, 0);
    segment.add(key, value, 0);
  }
}
