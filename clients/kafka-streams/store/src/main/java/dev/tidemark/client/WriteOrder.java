package dev.tidemark.client;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The newest of some writes for each key, in key order. */
final class WriteOrder {
  private static final long[] EMPTY = {};

  private final WriteLog log;
  private long[] writes = EMPTY;
  private int count;

  WriteOrder(WriteLog log) {
    this.log = log;
  }

  long sizeBytes() {
    return (long) writes.length * Long.BYTES;
  }

  long at(int position) {
    return writes[position];
  }

  /** The position of the first write at or above {@code bound}, which is null for no end. */
  int position(byte[] bound) {
    if (bound == null) {
      return count;
    }
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (log.compare(writes[middle], bound) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Merges in writes that are newer than all that it has. */
  void add(LongStream newer) {
    var added = newer.boxed().toArray(Long[]::new);
    Arrays.sort(added, this::byKeyAndAge);
    if (count + added.length > writes.length) {
      writes = Arrays.copyOf(writes, count + count / 4 + added.length);
    }
    // From the top down, so that each old write is moved once.
    int unmoved = count;
    int top = count + added.length;
    for (int next = added.length - 1; next >= 0; next--) {
      long write = added[next];
      if (next == added.length - 1 || log.compare(write, added[next + 1]) != 0) {
        int above = firstAbove(write, unmoved);
        top -= unmoved - above;
        System.arraycopy(writes, above, writes, top, unmoved - above);
        unmoved = above > 0 && log.compare(writes[above - 1], write) == 0 ? above - 1 : above;
        writes[--top] = write;
      }
    }
    int moved = count + added.length - top;
    System.arraycopy(writes, top, writes, unmoved, moved);
    count = unmoved + moved;
  }

  private int byKeyAndAge(Long write, Long other) {
    int order = log.compare(write, other);
    return order != 0 ? order : write.compareTo(other);
  }

  private int firstAbove(long write, int high) {
    int low = 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (log.compare(writes[middle], write) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Drops the writes that have left the log. */
  void trim() {
    int kept = 0;
    for (int at = 0; at < count; at++) {
      if (writes[at] >= log.first) {
        writes[kept++] = writes[at];
      }
    }
    count = kept;
    if (count < writes.length / 4 || count == 0) {
      writes = Arrays.copyOf(writes, count);
    }
  }
}
