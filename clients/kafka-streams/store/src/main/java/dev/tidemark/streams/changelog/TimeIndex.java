package dev.tidemark.streams.changelog;

import dev.tidemark.client.PageCursor;
import dev.tidemark.client.Partition;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.rows.IndexRows;
import dev.tidemark.streams.rows.StoreSpec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.Uuid;

/**
 * Keeps a store's keys in the order of time, if its windows or sessions are emitted as they close.
 * Each record gets an entry in the same segment, so the index commits and expires with the rows.
 * Entries are not in the changelog.
 *
 * <p>An import, a rebuild and an earlier version write rows without entries. So each segment also
 * says from which time on the index is complete, and up to which offset. If the store has later
 * records than that, the index starts again at the store's stream time. The owner's commits then
 * add the entries of earlier rows, as far as they have room.
 */
public final class TimeIndex {
  private static final byte[] PRESENT = {};

  private final OwnedLog owned;
  private final Partition partition;
  private volatile boolean isKept;
  private volatile long completeFrom = Long.MAX_VALUE;

  /** Null unless earlier rows are getting entries. */
  private Backfill backfill;

  /** The last commit had room for more entries than were waiting. */
  private boolean wantsPage;

  private boolean hasMetLongKey;

  /** Finds the rows from the time {@code from} on. Only the stream thread uses it. */
  private record Backfill(long from, PageCursor pages, Queue<byte[]> keys) {}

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
    if (!isKept || owned.layout.time(rowKey) < (backfill == null ? completeFrom : backfill.from)) {
      return;
    }
    var entry = IndexRows.entry(owned.layout, rowKey);
    if (RecordPacker.fits(entry)) {
      write(segment, entry, isPut ? PRESENT : null, timestamp);
    } else if (isPut) {
      completeFrom = Long.MAX_VALUE;
      hasMetLongKey = true;
      backfill = null;
    }
  }

  /**
   * Between polls: takes a step towards an index that is complete from this time on. It may read a
   * page from a node.
   */
  public void backfill(long from) {
    if (!wantsPage || hasMetLongKey || from >= completeFrom) {
      return;
    }
    wantsPage = false;
    if (backfill == null) {
      backfill = new Backfill(from, partition.pages(owned.layout.loggedKeys()), new ArrayDeque<>());
    }
    var page = backfill.pages.next();
    if (page == null) {
      completeFrom = backfill.from;
      backfill = null;
      return;
    }
    for (var row : page) {
      long time = owned.layout.time(row.key);
      if (time >= backfill.from && time < completeFrom) {
        if (!RecordPacker.fits(IndexRows.entry(owned.layout, row.key))) {
          hasMetLongKey = true;
          backfill = null;
          return;
        }
        backfill.keys.add(row.key);
      }
    }
  }

  /**
   * Adds entries of earlier rows to a commit of so many {@code records}. A node takes three rows
   * for each: its own, its entry, and one of these or the coverage.
   */
  void addEarlier(RecordPacker segment, int records) {
    int room = records - 1;
    for (; room > 0 && backfill != null && !backfill.keys.isEmpty(); room--) {
      add(segment, backfill.keys.remove(), true, 0);
    }
    wantsPage |= room > 0;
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
