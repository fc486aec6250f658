package dev.tidemark.streams.changelog;

import dev.tidemark.client.PageCursor;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.rows.IndexRows;
import dev.tidemark.streams.rows.StoreSpec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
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
 * add the entries of earlier rows, as far as they have room, and the next owner goes on from there.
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

  /** Finds the rows from the time {@code from} on. Only the stream thread reads its pages. */
  private final class Backfill {
    final long from;
    final PageCursor pages;
    final Queue<byte[]> keys = new ArrayDeque<>();

    /** Where the next page starts. */
    byte[] unread;

    Backfill(long from, byte[] start) {
      this.from = from;
      unread = start;
      pages = partition.pages(new Range(start, owned.layout.loggedKeys().end()));
    }

    /** The rows below this key have their entries. */
    byte[] doneUntil() {
      return keys.isEmpty() ? unread : keys.peek();
    }
  }

  /**
   * The value of {@link IndexRows#COVERAGE}. A clone has its source's, with another {@code log}.
   *
   * @param filledUntil null, or the key below which the index is complete from {@code filledFrom}
   */
  private record Coverage(Uuid log, long offset, long from, long filledFrom, byte[] filledUntil) {
    static Coverage of(byte[] value) {
      var bytes = ByteBuffer.wrap(value);
      return new Coverage(
          new Uuid(bytes.getLong(), bytes.getLong()),
          bytes.getLong(),
          bytes.getLong(),
          bytes.hasRemaining() ? bytes.getLong() : 0,
          bytes.hasRemaining() ? Arrays.copyOfRange(value, bytes.position(), value.length) : null);
    }

    byte[] bytes() {
      int fillBytes = filledUntil == null ? 0 : Long.BYTES + filledUntil.length;
      var bytes = ByteBuffer.allocate(4 * Long.BYTES + fillBytes);
      bytes.putLong(log.getMostSignificantBits()).putLong(log.getLeastSignificantBits());
      bytes.putLong(offset).putLong(from);
      return (filledUntil == null ? bytes : bytes.putLong(filledFrom).put(filledUntil)).array();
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
    var coverage = stored == null ? null : Coverage.of(stored);
    if (coverage != null && owned.endsAt(coverage.log, coverage.offset)) {
      completeFrom = Math.min(completeFrom, coverage.from);
      if (coverage.filledUntil != null && coverage.filledFrom < completeFrom) {
        backfill = new Backfill(coverage.filledFrom, coverage.filledUntil);
      }
    } else if (isKept && owned.committed() == 0) {
      completeFrom = 0;
    }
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
      backfill = new Backfill(from, owned.layout.loggedKeys().start());
    }
    var page = backfill.pages.next();
    if (page == null) {
      completeFrom = backfill.from;
      backfill = null;
      return;
    }
    for (var row : page) {
      backfill.unread = Arrays.copyOf(row.key, row.key.length + 1);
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
   * for each: its own, its entry, and one of these or the coverage. One whose row has been deleted
   * meanwhile costs a lookup, and expires with the others.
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
      var coverage =
          backfill == null
              ? new Coverage(owned.opened.id(), offset, completeFrom, 0, null)
              : new Coverage(
                  owned.opened.id(), offset, completeFrom, backfill.from, backfill.doneUntil());
      write(segment, IndexRows.COVERAGE, coverage.bytes(), 0);
    }
  }

  private void write(RecordPacker segment, byte[] key, byte[] value, long timestamp) {
    partition.put(key, value, timestamp);
    segment.add(key, value, timestamp);
  }
}
