package dev.tidemark.streams.fencing;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Bytes;

/**
 * Without transactions, Kafka lets an owner write after its task has moved. This tells such records
 * from the others, and keeps their keys until a rightful owner has logged those again. No I/O.
 *
 * <p>Leaving them out loses nothing: the group has refused the zombie's input offsets, so its
 * successor processes that input again.
 */
public final class ZombieRecords {
  /** A key whose last record in the changelog is a zombie's, with that record's timestamp. */
  public record Overwritten(byte[] key, long timestamp) {}

  public final WriterHeader own;
  private final Map<Bytes, Long> overwritten = new LinkedHashMap<>();

  /** Of the latest owner that is known to have written. Null if none is. */
  private WriterHeader latest;

  /** Where the replay goes on, if the changelog has no holes. */
  private long next;

  private boolean hasHoles;

  /** The last record that was replayed may be one of a transaction, and a marker may follow it. */
  private boolean isMarkerDue;

  private boolean hasLookedBack;

  /** Keys of late records of which the changelog has a delete. Null until the search. */
  private Set<Bytes> deleted;

  /** For a store that was opened at {@code offset}. */
  public ZombieRecords(WriterHeader own, long offset) {
    this.own = own;
    next = offset;
    isMarkerDue = offset > 0;
  }

  /** Whether it matters to {@code record} who has written before it, and that is not known yet. */
  public boolean needsHistory(ConsumerRecord<byte[], byte[]> record) {
    return !hasLookedBack && writer(record) != null;
  }

  /**
   * These are records below the store's offset: its last, and those that are where the writer of
   * {@code first} expected that one.
   */
  public void noteHistory(
      ConsumerRecord<byte[], byte[]> first, List<ConsumerRecord<byte[], byte[]>> all) {
    hasLookedBack = true;
    all.forEach(this::noteWriterOf);
    var writer = writer(first);
    long expected = Math.max(writer.since(), writer.expected());
    // The store has records that this writer did not know of, and has had an owner since. Kafka no
    // longer has them to tell whose they were.
    if (first.offset() == next
        && expected < next
        && writer.epoch() + 1 < own.epoch()
        && all.stream().noneMatch(record -> record.offset() >= expected)) {
      noteWriter(new WriterHeader(own.log(), writer.since(), writer.epoch() + 1, 0));
    }
  }

  /** Null unless {@code record} would be a zombie's after one of a later owner. */
  public WriterHeader writer(ConsumerRecord<byte[], byte[]> record) {
    return WriterHeader.of(record, WriterHeader.UNFENCED, own.log());
  }

  public void noteWriter(WriterHeader writer) {
    if (writer != null && (latest == null || latest.isBefore(writer))) {
      latest = writer;
    }
  }

  public void noteWriterOf(ConsumerRecord<byte[], byte[]> record) {
    noteWriter(writer(record));
    noteWriter(WriterHeader.of(record, WriterHeader.FENCED, own.log()));
  }

  /** Whether a replay is to apply {@code record}, which is its next. */
  public boolean admits(ConsumerRecord<byte[], byte[]> record, Predicate<byte[]> hasRow) {
    boolean isLeftOut =
        isLate(record) && (!mayBeOnlyRow(record, hasRow) || isDeleted(record.key()));
    hasHoles |= followsHole(record);
    next = record.offset() + 1;
    isMarkerDue = writer(record) == null;
    if (isLeftOut) {
      add(record);
      return false;
    }
    noteWriterOf(record);
    remove(record.key());
    return true;
  }

  private boolean isLate(ConsumerRecord<byte[], byte[]> record) {
    var writer = writer(record);
    return writer != null && latest != null && writer.isBefore(latest);
  }

  private boolean followsHole(ConsumerRecord<byte[], byte[]> record) {
    return record.offset() > next + (isMarkerDue ? 1 : 0);
  }

  /** Log compaction may have removed the very value that a zombie overwrote. */
  private boolean mayBeOnlyRow(ConsumerRecord<byte[], byte[]> late, Predicate<byte[]> hasRow) {
    return (hasHoles || followsHole(late))
        && late.offset() < own.since()
        && !hasRow.test(late.key());
  }

  private boolean isDeleted(byte[] key) {
    return deleted != null && deleted.contains(Bytes.wrap(key));
  }

  /** Whether the replay cannot judge {@code record}, its next, before a {@link #search}. */
  public boolean needsSearch(ConsumerRecord<byte[], byte[]> record, Predicate<byte[]> hasRow) {
    return deleted == null
        && isLate(record)
        && record.value() != null
        && mayBeOnlyRow(record, hasRow);
  }

  /** Begins a search at the replay's next record. */
  public Search search() {
    return new Search(own, latest);
  }

  public void noteSearch(Search search) {
    deleted = search.deleted;
  }

  /**
   * Finds out which keys had been deleted when a zombie wrote to them. One search serves the rest
   * of a replay, and keeps only the keys that nobody has logged again.
   */
  public static final class Search {
    private final ZombieRecords rest;
    private final ZombieRecords all;
    private final Set<Bytes> deleted = new HashSet<>();

    private Search(WriterHeader own, WriterHeader latest) {
      all = new ZombieRecords(own, 0);
      rest = new ZombieRecords(own, 0);
      rest.latest = latest;
    }

    /** First, with each record that the replay has yet to judge. */
    public void addAhead(ConsumerRecord<byte[], byte[]> record) {
      rest.admits(record, key -> true);
    }

    public boolean needsAll() {
      return !rest.isEmpty();
    }

    /**
     * Then with each record of the changelog. Log compaction removes a key's older records first,
     * so while a delete is there, so is any put that has followed it. A zombie's tells nothing.
     */
    public void add(ConsumerRecord<byte[], byte[]> record) {
      var key = Bytes.wrap(record.key());
      all.noteWriterOf(record);
      if (record.value() == null && !all.isLate(record) && rest.overwritten.containsKey(key)) {
        deleted.add(key);
      }
    }
  }

  public void add(ConsumerRecord<byte[], byte[]> record) {
    overwritten.put(Bytes.wrap(record.key()), record.timestamp());
  }

  /** A rightful record of {@code key} has followed all that were added. */
  public void remove(byte[] key) {
    if (!overwritten.isEmpty()) {
      overwritten.remove(Bytes.wrap(key));
    }
  }

  public boolean contains(byte[] key) {
    return overwritten.containsKey(Bytes.wrap(key));
  }

  public boolean isEmpty() {
    return overwritten.isEmpty();
  }

  public List<Overwritten> first(int limit) {
    return overwritten.entrySet().stream()
        .limit(limit)
        .map(entry -> new Overwritten(entry.getKey().get(), entry.getValue()))
        .toList();
  }
}
