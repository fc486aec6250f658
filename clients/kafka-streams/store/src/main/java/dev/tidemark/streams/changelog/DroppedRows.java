package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.MAX_NOTED_LATE_ROWS;

import dev.tidemark.streams.rows.StoreSpec;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Which windows or sessions RocksDB would have dropped, over all of a store's owners: those below
 * some time, but for the late rows that were written since. It is committed with the input. Only
 * the stream thread uses it.
 */
public final class DroppedRows {
  /** The start of the oldest segment that RocksDB has kept throughout. */
  private long below;

  /** The same by this owner's stream time alone, below which it has no late row either. */
  private long ownBelow;

  /** Each has its segment's number in its upper half, and a hash of its key in the lower. */
  private final Set<Long> late;

  DroppedRows(long below, Set<Long> late) {
    this.below = below;
    this.late = new HashSet<>(late);
  }

  private static long entry(StoreSpec spec, byte[] rowKey) {
    var hash = new CRC32C();
    hash.update(rowKey);
    return spec.layout().time(rowKey) / spec.segmentMs() << Integer.SIZE | hash.getValue();
  }

  /** The task's stream time has reached {@code time}. */
  public void advance(StoreSpec spec, long time) {
    long first = spec.firstSegment(time);
    if (first > ownBelow) {
      ownBelow = first;
      below = Math.max(below, first);
      late.removeIf(row -> row >>> Integer.SIZE < first / spec.segmentMs());
    }
  }

  /** The task has written a row that RocksDB takes. */
  public void add(StoreSpec spec, byte[] rowKey) {
    if (spec.layout().time(rowKey) < below) {
      late.add(entry(spec, rowKey));
      fit(MAX_NOTED_LATE_ROWS);
    }
  }

  /** If it has more late rows, it falls back on what is true without any. */
  void fit(int rows) {
    if (late.size() > rows) {
      late.clear();
      below = ownBelow;
    }
  }

  /** False if that row is kept, or if this does not tell. */
  public boolean has(StoreSpec spec, byte[] rowKey) {
    return spec.layout().time(rowKey) < below && !late.contains(entry(spec, rowKey));
  }

  long below() {
    return below;
  }

  Set<Long> late() {
    return late;
  }
}
