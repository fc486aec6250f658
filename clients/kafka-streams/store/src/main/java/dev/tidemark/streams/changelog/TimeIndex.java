package dev.tidemark.streams.changelog;

import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.rows.IndexRows;
import dev.tidemark.streams.rows.StoreSpec;
import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;

/**
 * Keeps a store's keys in the order of time, if its windows or sessions are emitted as they close.
 * Each record gets an entry in the same segment, so the index commits and expires with the rows.
 * Entries are not in the changelog.
 *
 * <p>An import, a rebuild and an earlier version write rows without entries. So each segment also
 * says from which time on the index is complete, and up to which offset. If the store has later
 * records than that, the index starts again at the store's stream time.
 */
public final class TimeIndex {
  private static final byte[] PRESENT = {};

  private final OwnedLog owned;
  private final Partition partition;
  private volatile boolean isKept;
  private volatile long completeFrom = Long.MAX_VALUE;

  /**
   * The value of {@link IndexRows#COVERAGE}. A clone has its source's, with another {@code log}.
   */
  private record Coverage(Uuid log, long offset, long from) {
    static Coverage of(byte[] value) {
      var bytes = ByteBuffer.wrap(value);
      return new Coverage(
          new Uuid(bytes.getLong(), bytes.getLong()), bytes.getLong(), bytes.getLong());
    }

    byte[] bytes() {
      var bytes = ByteBuffer.allocate(4 * Long.BYTES);
      bytes.putLong(log.getMostSignificantBits()).putLong(log.getLeastSignificantBits());
      return bytes.putLong(offset).putLong(from).array();
    }
  }

  /** At the open, before any replay. It may read from a node and from the changelog. */
  TimeIndex(OwnedLog owned, StoreSpec spec) {
    this.owned = owned;
    partition = owned.partition;
    var stored = spec.mayEmitFinal() ? partition.get(IndexRows.COVERAGE) : null;
    if (stored != null || spec.emitsFinal()) {
      start();
    }
    if (stored != null && isUpToDate(Coverage.of(stored))) {
      completeFrom = Math.min(completeFrom, Coverage.of(stored).from);
    } else if (isKept && owned.committed() == 0) {
      completeFrom = 0;
    }
  }

  /** The store may have passed transaction markers and aborted records since, but no others. */
  private boolean isUpToDate(Coverage coverage) {
    long end = owned.committed();
    return coverage.log.equals(owned.opened.id())
        && (coverage.offset >= end
            || (coverage.offset >= owned.opened.start()
                && owned.emptyUntil(coverage.offset, end) >= end));
  }

  /** From now on each record gets an entry, under later owners too. */
  public void start() {
    if (!isKept) {
      completeFrom = Math.min(partition.latestTimestamp(), Long.MAX_VALUE - 1) + 1;
      isKept = true;
    }
  }

  /** Whether records get entries. */
  public boolean isKept() {
    return isKept;
  }

  /** Every row of this time or later has an entry. */
  public long completeFrom() {
    return completeFrom;
  }

  /** Follows the put or the delete of a row, which is the last of {@code segment}. */
  void add(RecordPacker segment, byte[] rowKey, boolean isPut, long timestamp) {
    if (!isKept || owned.layout.time(rowKey) < completeFrom) {
      return;
    }
    var entry = IndexRows.entry(owned.layout, rowKey);
    if (RecordPacker.fits(entry)) {
      write(segment, entry, isPut ? PRESENT : null, timestamp);
    } else if (isPut) {
      completeFrom = Long.MAX_VALUE;
    }
  }

  /** Ends {@code segment}. The changelog has no other records below {@code offset}. */
  void seal(RecordPacker segment, long offset) {
    if (isKept) {
      var coverage = new Coverage(owned.opened.id(), offset, completeFrom);
      write(segment, IndexRows.COVERAGE, coverage.bytes(), 0);
    }
  }

  private void write(RecordPacker segment, byte[] key, byte[] value, long timestamp) {
    partition.put(key, value, timestamp);
    segment.add(key, value, timestamp);
  }
}
