package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MIN_ABBREVIATED_ROWS;

import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** An array of rows in key order, with one row for each key. */
final class SortedRows {
  private static final Row[] NONE = {};

  private Row[] rows = NONE;
  private int count;
  private long sizeBytes;

  /**
   * Abbreviated keys, which spare a search two misses of the processor's cache at each step: each
   * row's 8 bytes behind {@link #stem}. Null until a search needs them.
   */
  private long[] heads;

  /** What all keys start with, while there are {@link #heads}. */
  private byte[] stem;

  int count() {
    return count;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  Row at(int position) {
    return rows[position];
  }

  /** A view, which the next change invalidates. */
  List<Row> between(int from, int to) {
    return Arrays.asList(rows).subList(from, to);
  }

  /** Null if there is no row of {@code key}. */
  Row get(byte[] key) {
    int at = search(key);
    return at < 0 ? null : rows[at];
  }

  /** The position of the first row at or above {@code bound}, which is null for no end. */
  int position(byte[] bound) {
    int at = bound == null ? count : search(bound);
    return at < 0 ? -at - 1 : at;
  }

  private int search(byte[] key) {
    if (heads == null && count >= MIN_ABBREVIATED_ROWS) {
      abbreviate();
    }
    int side = heads == null ? 0 : compareWithStem(key);
    if (side != 0) {
      return side < 0 ? -1 : -count - 1;
    }
    long head = heads == null ? 0 : head(key);
    int low = 0;
    int high = count - 1;
    // Keys mostly arrive in order, so the last row is tried first.
    for (int middle = high; low <= high; middle = (low + high) >>> 1) {
      int order = heads == null ? 0 : Long.compareUnsigned(heads[middle], head);
      order = order == 0 ? Range.compare(rows[middle].key, key) : order;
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

  private void abbreviate() {
    stem = Arrays.copyOf(rows[0].key, Arrays.mismatch(rows[0].key, rows[count - 1].key));
    heads = new long[rows.length];
    for (int at = 0; at < count; at++) {
      heads[at] = head(rows[at].key);
    }
  }

  /** 0 if {@code key} starts with the stem. */
  private int compareWithStem(byte[] key) {
    return Arrays.compareUnsigned(key, 0, Math.min(key.length, stem.length), stem, 0, stem.length);
  }

  private long head(byte[] key) {
    long head = 0;
    for (int at = stem.length; at < stem.length + Long.BYTES; at++) {
      head = head << Byte.SIZE | (at < key.length ? key[at] & 0xff : 0);
    }
    return head;
  }

  void put(Row row) {
    int at = search(row.key);
    if (at >= 0) {
      sizeBytes -= rows[at].sizeBytes();
    } else {
      at = -at - 1;
      makeRoom(at, row.key);
    }
    rows[at] = row;
    sizeBytes += row.sizeBytes();
  }

  private void makeRoom(int at, byte[] key) {
    if (count == rows.length) {
      rows = Arrays.copyOf(rows, count + count / 2 + 2);
    }
    System.arraycopy(rows, at, rows, at + 1, count - at);
    if (heads != null && compareWithStem(key) == 0) {
      heads = count < heads.length ? heads : Arrays.copyOf(heads, rows.length);
      System.arraycopy(heads, at, heads, at + 1, count - at);
      heads[at] = head(key);
    } else {
      heads = null;
    }
    count++;
  }

  /** Adds rows that are in order, and above all that are here. */
  void append(List<Row> higher) {
    heads = null;
    if (count + higher.size() > rows.length) {
      rows = Arrays.copyOf(rows, count + higher.size());
    }
    for (var row : higher) {
      rows[count++] = row;
      sizeBytes += row.sizeBytes();
    }
  }

  void remove(byte[] key) {
    int at = search(key);
    if (at >= 0) {
      sizeBytes -= rows[at].sizeBytes();
      System.arraycopy(rows, at + 1, rows, at, count - at - 1);
      if (heads != null) {
        System.arraycopy(heads, at + 1, heads, at, count - at - 1);
      }
      shorten(count - 1);
    }
  }

  void removeIf(Predicate<Row> unwanted) {
    heads = null;
    int kept = 0;
    for (int at = 0; at < count; at++) {
      if (unwanted.test(rows[at])) {
        sizeBytes -= rows[at].sizeBytes();
      } else {
        rows[kept++] = rows[at];
      }
    }
    shorten(kept);
  }

  /** Moves the rows from position {@code from} on to the end of {@code other}. */
  void moveTo(SortedRows other, int from) {
    long before = other.sizeBytes;
    other.append(between(from, count));
    sizeBytes -= other.sizeBytes - before;
    heads = null;
    shorten(from);
  }

  private void shorten(int kept) {
    Arrays.fill(rows, kept, count, null);
    count = kept;
    if (count < rows.length / 4) {
      rows = Arrays.copyOf(rows, count);
      heads = null;
    }
  }
}
