package dev.tidemark.client;

import java.util.Arrays;

/**
 * The cached rows and the owner's writes that share one key prefix. In a store without prefixes,
 * one key.
 *
 * <p>Every row here is its key's newest, since a partition has one writer. From {@link #knownFrom}
 * on the range is complete. Below it there are only the owner's own writes, tombstones included.
 */
final class CachedRange extends Prefix {
  static final byte[] EVERYTHING = {};
  private static final Row[] NO_ROWS = {};

  /** This object, its array, and its entries in the map, the clock and a transaction's list. */
  static final int OVERHEAD_BYTES = 176;

  /** Whether its prefix is a whole key. */
  final boolean single;

  /**
   * Whether it caches scans of a prefix that the store's settings do not declare. Its rows are then
   * in other ranges too, so it pins nothing.
   */
  final boolean isSecondary;

  Row[] rows = NO_ROWS;
  int count;
  long sizeBytes;

  /**
   * Where the complete part starts, or null if there is none. Time usually follows the prefix, so
   * that is the recent part.
   */
  byte[] knownFrom;

  /** The last transaction that wrote here. */
  long transaction;

  /**
   * The last transaction that deleted a row without a tombstone. Until that is durable, nodes still
   * have the row.
   */
  long erased;

  /** Memory is short, so deletes leave tombstones, which makes the range evictable later. */
  boolean shrinking;

  /** The transactions that were durable when it was last pruned. */
  long pruned;

  boolean referenced;
  boolean prefetched;
  boolean evicted;

  /** A {@link #isSecondary} that would exceed one page. */
  boolean tooLong;

  /** The prefetch that is under way. */
  CacheFill fetch;

  CachedRange(Prefix prefix, boolean single, boolean isSecondary) {
    super(prefix);
    this.single = single;
    this.isSecondary = isSecondary;
    sizeBytes = OVERHEAD_BYTES + prefix.key.length;
  }

  boolean covers(byte[] key) {
    return knownFrom != null && Range.compare(key, knownFrom) >= 0;
  }

  /** Whether a read of {@code key} can be answered without a node. */
  boolean knows(byte[] key) {
    return covers(key) || search(key) >= 0;
  }

  Row get(byte[] key) {
    int at = search(key);
    return at < 0 ? null : rows[at];
  }

  /** The position of the first row at or above {@code key}. */
  int position(byte[] key) {
    int at = search(key);
    return at < 0 ? -at - 1 : at;
  }

  private int search(byte[] key) {
    int low = 0;
    int high = count - 1;
    // The newest row is the likeliest.
    for (int middle = high; low <= high; middle = (low + high) >>> 1) {
      int order = Range.compare(rows[middle].key, key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  void put(Row row) {
    if (single) {
      knownFrom = EVERYTHING;
    }
    int at = search(row.key);
    // Session stores delete as often as they write, so avoid tombstones that reads would have to
    // skip.
    if (row.value == null && covers(row.key) && (single || !shrinking)) {
      erased = row.transaction;
      if (at >= 0) {
        remove(at);
      }
    } else if (at >= 0) {
      sizeBytes += row.sizeBytes() - rows[at].sizeBytes();
      rows[at] = row;
    } else {
      at = -at - 1;
      if (count == rows.length) {
        rows = Arrays.copyOf(rows, count + count / 2 + 2);
      }
      System.arraycopy(rows, at, rows, at + 1, count++ - at);
      rows[at] = row;
      sizeBytes += row.sizeBytes();
    }
  }

  /** Adds a node's rows, which must be all those from {@code from} up to {@link #knownFrom}. */
  void learn(byte[] from, Row[] stored) {
    if (covers(from)) {
      return;
    }
    var merged = new Row[count + stored.length];
    int length = 0;
    int own = 0;
    for (var row : stored) {
      while (own < count && Range.compare(rows[own].key, row.key) < 0) {
        merged[length++] = rows[own++];
      }
      if (!covers(row.key) && (own == count || !Arrays.equals(rows[own].key, row.key))) {
        merged[length++] = row;
        sizeBytes += row.sizeBytes();
      }
    }
    System.arraycopy(rows, own, merged, length, count - own);
    count = length + count - own;
    rows = count == 0 ? NO_ROWS : merged;
    knownFrom = from;
  }

  /**
   * Drops the rows that no read needs, now that transactions up to {@code durable} are on the nodes
   * and rows written up to {@code expired} are gone.
   */
  void prune(long durable, long expired) {
    pruned = durable;
    int kept = 0;
    int known = knownFrom == null ? count : position(knownFrom);
    for (int at = 0; at < count; at++) {
      var row = rows[at];
      boolean useless = at < known || row.value == null || row.written <= expired;
      if (useless && row.transaction <= durable) {
        sizeBytes -= row.sizeBytes();
      } else {
        rows[kept++] = row;
      }
    }
    Arrays.fill(rows, kept, count, null);
    count = kept;
    if (count < rows.length / 4) {
      rows = Arrays.copyOf(rows, count);
    }
  }

  private void remove(int at) {
    sizeBytes -= rows[at].sizeBytes();
    System.arraycopy(rows, at + 1, rows, at, --count - at);
    rows[count] = null;
  }
}
