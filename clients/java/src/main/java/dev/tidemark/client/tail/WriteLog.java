package dev.tidemark.client.tail;

import static dev.tidemark.client.tail.Constants.MIN_LOGGED_WRITES;

import dev.tidemark.client.Row;
import java.util.Arrays;

/**
 * Writes in the order in which they were made, each known by its number. They are a ring of numbers
 * that point into buffers, so that a write costs no object, and the tail's own buffers can hold the
 * bytes.
 *
 * <p>Each write links to the one before it in its hash bucket. A chain ends where it leaves the
 * log, so forgetting the oldest writes needs no change to it.
 */
final class WriteLog {
  /** No write has this number. */
  static final long NONE = -1;

  private static final int START = 0;
  private static final int KEY_BYTES = 1;

  /** -1 for a delete. */
  private static final int VALUE_BYTES = 2;

  private static final int HASH = 3;

  /** How far back the bucket's previous write is, or 0. */
  private static final int LINK = 4;

  private static final int FIELDS = 5;

  /** What the arrays take for each write that they have room for. */
  static final int SLOT_BYTES = (FIELDS + 1) * Integer.BYTES + 2 * Long.BYTES;

  /** Each has a key at {@link #START}, and its value right behind. */
  private byte[][] buffers = new byte[MIN_LOGGED_WRITES][];

  private int[] fields = new int[MIN_LOGGED_WRITES * FIELDS];
  private long[] times = new long[MIN_LOGGED_WRITES];

  /** Each bucket's newest write. */
  private long[] buckets = new long[MIN_LOGGED_WRITES];

  /** The oldest write. Numbers start at 1, so that a bucket of 0 is empty. */
  long first = 1;

  /** The next write. */
  long end = 1;

  long sizeBytes() {
    return (long) (buffers.length - MIN_LOGGED_WRITES) * SLOT_BYTES;
  }

  private int slot(long write) {
    return (int) write & (buffers.length - 1);
  }

  private int field(long write, int field) {
    return fields[slot(write) * FIELDS + field];
  }

  /** {@code hash} is the same for all writes of a key. */
  void add(Row row, int hash) {
    if (end - first == buffers.length) {
      resize(2 * buffers.length);
    }
    int valueBytes = row.value == null ? -1 : row.value.length;
    var bytes = Arrays.copyOf(row.key, row.key.length + Math.max(0, valueBytes));
    if (row.value != null) {
      System.arraycopy(row.value, 0, bytes, row.key.length, valueBytes);
    }
    int slot = slot(end);
    buffers[slot] = bytes;
    times[slot] = row.written;
    fields[slot * FIELDS + START] = 0;
    fields[slot * FIELDS + KEY_BYTES] = row.key.length;
    fields[slot * FIELDS + VALUE_BYTES] = valueBytes;
    fields[slot * FIELDS + HASH] = hash;
    link(end++);
  }

  private void link(long write) {
    int hash = field(write, HASH);
    long previous = buckets[slot(hash)];
    // So that a key which is written all the time does not make a long chain.
    if (previous >= first && field(previous, HASH) == hash && compare(previous, write) == 0) {
      previous = before(previous);
    }
    fields[slot(write) * FIELDS + LINK] = previous < first ? 0 : (int) (write - previous);
    buckets[slot(hash)] = write;
  }

  private void resize(int capacity) {
    var oldBuffers = buffers;
    var oldFields = fields;
    var oldTimes = times;
    buffers = new byte[capacity][];
    fields = new int[capacity * FIELDS];
    times = new long[capacity];
    buckets = new long[capacity];
    for (long write = first; write < end; write++) {
      int old = (int) write & (oldBuffers.length - 1);
      buffers[slot(write)] = oldBuffers[old];
      times[slot(write)] = oldTimes[old];
      System.arraycopy(oldFields, old * FIELDS, fields, slot(write) * FIELDS, FIELDS);
      link(write);
    }
  }

  /**
   * Lets {@code write} use the key and value at {@code start} of {@code buffer} in place of its own
   * copy, if the key and the lengths are its own. Returns whether they are.
   */
  boolean share(long write, byte[] buffer, int start, int keyBytes, int valueBytes) {
    if (field(write, VALUE_BYTES) != valueBytes || compare(write, buffer, start, keyBytes) != 0) {
      return false;
    }
    buffers[slot(write)] = buffer;
    fields[slot(write) * FIELDS + START] = start;
    return true;
  }

  /** Forgets the writes before {@code write}. */
  void forget(long write) {
    for (; first < write; first++) {
      buffers[slot(first)] = null;
    }
    int capacity = buffers.length;
    while (capacity > MIN_LOGGED_WRITES && end - first < capacity / 8) {
      capacity /= 2;
    }
    if (capacity < buffers.length) {
      resize(capacity);
    }
  }

  /** The newest write with this hash, or {@link #NONE}. */
  long newest(int hash) {
    return withHash(buckets[slot(hash)], hash);
  }

  /** The next older write with the same hash. Some that a newer one has replaced are left out. */
  long older(long write) {
    return withHash(before(write), field(write, HASH));
  }

  private long withHash(long write, int hash) {
    while (write >= first && field(write, HASH) != hash) {
      write = before(write);
    }
    return write >= first ? write : NONE;
  }

  private long before(long write) {
    int link = field(write, LINK);
    return link == 0 ? NONE : write - link;
  }

  /** By their keys. */
  int compare(long write, long other) {
    return compare(write, buffers[slot(other)], field(other, START), field(other, KEY_BYTES));
  }

  int compare(long write, byte[] key) {
    return compare(write, key, 0, key.length);
  }

  private int compare(long write, byte[] bytes, int from, int length) {
    int start = field(write, START);
    int end = start + field(write, KEY_BYTES);
    return Arrays.compareUnsigned(buffers[slot(write)], start, end, bytes, from, from + length);
  }

  /** See {@link WriteOrder#word}. {@code from} counts from the start of its key. */
  long word(long write, int from) {
    int start = field(write, START);
    return WriteOrder.word(buffers[slot(write)], start + from, start + field(write, KEY_BYTES));
  }

  /** Of its key and value. */
  int sizeBytes(long write) {
    return field(write, KEY_BYTES) + Math.max(0, field(write, VALUE_BYTES));
  }

  /** A copy. */
  Row row(long write) {
    var buffer = buffers[slot(write)];
    int start = field(write, START);
    int middle = start + field(write, KEY_BYTES);
    int valueBytes = field(write, VALUE_BYTES);
    var value = valueBytes < 0 ? null : Arrays.copyOfRange(buffer, middle, middle + valueBytes);
    return new Row(Arrays.copyOfRange(buffer, start, middle), value, times[slot(write)]);
  }
}
