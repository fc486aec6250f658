package dev.tidemark.client.tail;

import dev.tidemark.client.Range;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The newest of some writes for each key, in key order. Each has the first 16 bytes of its key
 * beside it, since the keys are scattered, and a search of them would miss the processor's cache at
 * every step.
 */
final class WriteOrder {
  private static final long[] EMPTY = {};

  /** For each write: its number, and its abbreviated key in two words. */
  private static final int WORDS = 3;

  private record Entry(long write, byte[] key, long high, long low) {
    Entry(long write, byte[] key) {
      this(write, key, word(key, 0), word(key, Long.BYTES));
    }
  }

  private final WriteLog log;
  private long[] entries = EMPTY;
  private int count;

  /** The first write that was made after the last {@link #add}. */
  long end;

  WriteOrder(WriteLog log) {
    this.log = log;
  }

  long sizeBytes() {
    return (long) entries.length * Long.BYTES;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** The write of {@code key}, or {@link WriteLog#NONE}. */
  long find(byte[] key) {
    int position = position(key);
    return position < count && log.compare(at(position), key) == 0 ? at(position) : WriteLog.NONE;
  }

  long at(int position) {
    return entries[position * WORDS];
  }

  /** The position of the first write at or above {@code bound}, which is null for no end. */
  int position(byte[] bound) {
    if (bound == null) {
      return count;
    }
    long boundHigh = word(bound, 0);
    long boundLow = word(bound, Long.BYTES);
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = compareAbbreviated(middle, boundHigh, boundLow);
      if ((order != 0 ? order : log.compare(at(middle), bound)) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long word(byte[] key, int from) {
    return Range.abbreviate(key, from, key.length);
  }

  /** Merges in writes that are newer than all that it has. Returns how many those were. */
  int add(LongStream newer) {
    var added = newer.mapToObj(write -> new Entry(write, log.key(write))).toArray(Entry[]::new);
    Arrays.sort(added, this::byKeyAndAge);
    if ((count + added.length) * WORDS > entries.length) {
      entries = Arrays.copyOf(entries, (count + count / 4 + added.length) * WORDS);
    }
    // From the top down, so that each old write is moved once.
    int unmoved = count;
    int top = count + added.length;
    for (int next = added.length - 1; next >= 0; next--) {
      var entry = added[next];
      if (next == added.length - 1 || byKey(entry, added[next + 1]) != 0) {
        int above = firstAbove(entry, unmoved);
        top -= unmoved - above;
        move(above, top, unmoved - above);
        unmoved = above > 0 && compare(above - 1, entry) == 0 ? above - 1 : above;
        top--;
        entries[top * WORDS] = entry.write;
        entries[top * WORDS + 1] = entry.high;
        entries[top * WORDS + 2] = entry.low;
      }
    }
    int moved = count + added.length - top;
    move(top, unmoved, moved);
    count = unmoved + moved;
    end = log.end;
    return added.length;
  }

  private void move(int from, int to, int length) {
    System.arraycopy(entries, from * WORDS, entries, to * WORDS, length * WORDS);
  }

  private int byKeyAndAge(Entry entry, Entry other) {
    int order = byKey(entry, other);
    return order != 0 ? order : Long.compare(entry.write, other.write);
  }

  private int byKey(Entry entry, Entry other) {
    int order = Long.compareUnsigned(entry.high, other.high);
    order = order != 0 ? order : Long.compareUnsigned(entry.low, other.low);
    return order != 0 ? order : Arrays.compareUnsigned(entry.key, other.key);
  }

  private int compare(int position, Entry entry) {
    int order = compareAbbreviated(position, entry.high, entry.low);
    return order != 0 ? order : log.compare(at(position), entry.key);
  }

  private int compareAbbreviated(int position, long high, long low) {
    int order = Long.compareUnsigned(entries[position * WORDS + 1], high);
    return order != 0 ? order : Long.compareUnsigned(entries[position * WORDS + 2], low);
  }

  private int firstAbove(Entry entry, int high) {
    int low = 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, entry) <= 0) {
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
    for (int position = 0; position < count; position++) {
      if (at(position) >= log.first) {
        move(position, kept++, 1);
      }
    }
    count = kept;
    if (count * WORDS < entries.length / 4 || count == 0) {
      entries = Arrays.copyOf(entries, count * WORDS);
    }
  }
}
