package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MAX_SPAN_BYTES;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.pages.PagedBytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A span's bytes in the log, as a slotted page. The bounds come first, and then keys and values in
 * any order. From the entry's end backwards, each row has a slot, in key order.
 */
final class SpanEntry {
  /** When the row was written, its {@link #place}, and its head. */
  static final int SLOT_BYTES = 3 * Long.BYTES;

  /**
   * In a slot: the key's 8 bytes behind the stem. They settle most of a search's comparisons, each
   * of which would otherwise miss the processor's cache once more.
   */
  private static final int HEAD = 2 * Long.BYTES;

  private static final int COUNT = EntryLog.HEADER_BYTES;

  /** Where the next key goes. */
  private static final int DATA_END = COUNT + Integer.BYTES;

  private static final int ROW_BYTES = DATA_END + Integer.BYTES;

  /** See {@link Span#rowsAhead}: 16 bits for each direction. */
  private static final int ROWS_AHEAD = ROW_BYTES + Integer.BYTES;

  private static final int START_BYTES = ROWS_AHEAD + Integer.BYTES;

  /** -1 for no end. */
  private static final int END_BYTES = START_BYTES + Integer.BYTES;

  private static final int START = END_BYTES + Integer.BYTES;

  private static final int KEY_BITS = 15;
  private static final int VALUE_BITS = 24;

  private final PagedBytes bytes;
  final Range range;

  /** How many bytes the bounds share, and so all keys between them. */
  private final int stemBytes;

  long address;
  int size;
  int count;

  /** Of its rows' keys, values and slots. */
  int rowBytes;

  private int dataEnd;

  /** Of the entry at {@code address}. */
  SpanEntry(EntryLog log, long address) {
    this(log, address, readRange(log.bytes, address));
  }

  private SpanEntry(EntryLog log, long address, Range range) {
    this.range = range;
    stemBytes = stemBytes(range);
    bytes = log.bytes;
    this.address = address;
    size = log.size(address);
    count = bytes.getInt(address + COUNT);
    dataEnd = bytes.getInt(address + DATA_END);
    rowBytes = bytes.getInt(address + ROW_BYTES);
  }

  private void saveCounts() {
    bytes.putInt(address + COUNT, count);
    bytes.putInt(address + DATA_END, dataEnd);
    bytes.putInt(address + ROW_BYTES, rowBytes);
  }

  static int sizeOf(Row row) {
    return SLOT_BYTES + row.key.length + row.value.length;
  }

  /** What an entry needs for these bounds, and rows of that size. */
  static int sizeOf(Range range, int rowBytes) {
    return START + range.start().length + (range.end() == null ? 0 : range.end().length) + rowBytes;
  }

  static boolean startsWith(PagedBytes bytes, long address, Prefix prefix) {
    return bytes.getInt(address + START_BYTES) >= prefix.length
        && bytes.compareStart(address + START, prefix.key, 0, prefix.length) == 0;
  }

  private static int stemBytes(Range range) {
    return range.end() == null ? 0 : Arrays.mismatch(range.start(), range.end());
  }

  private static Range readRange(PagedBytes bytes, long address) {
    var start = bytes.read(address + START, bytes.getInt(address + START_BYTES));
    int endBytes = bytes.getInt(address + END_BYTES);
    return new Range(
        start, endBytes < 0 ? null : bytes.read(address + START + start.length, endBytes));
  }

  int rowsAhead(boolean reverse) {
    return bytes.getInt(address + ROWS_AHEAD) >>> (reverse ? Short.SIZE : 0) & 0xffff;
  }

  void setRowsAhead(int below, int above) {
    bytes.putInt(address + ROWS_AHEAD, below << Short.SIZE | above);
  }

  /** Where in the entry a key is, its length, and that of the value behind it. */
  private static long place(int offset, int keyBytes, int valueBytes) {
    return ((long) offset << KEY_BITS | keyBytes) << VALUE_BITS | valueBytes;
  }

  private long keyAddress(long place) {
    return address + (place >>> KEY_BITS + VALUE_BITS);
  }

  private static int keyBytes(long place) {
    return (int) (place >>> VALUE_BITS) & (1 << KEY_BITS) - 1;
  }

  private static int valueBytes(long place) {
    return (int) place & (1 << VALUE_BITS) - 1;
  }

  private long slot(int position) {
    return address + size - (position + 1L) * SLOT_BYTES;
  }

  private long placeAt(int position) {
    return bytes.getLong(slot(position) + Long.BYTES);
  }

  private int sizeAt(int position) {
    long place = placeAt(position);
    return SLOT_BYTES + keyBytes(place) + valueBytes(place);
  }

  long writtenAt(int position) {
    return bytes.getLong(slot(position));
  }

  byte[] keyAt(int position) {
    long place = placeAt(position);
    return bytes.read(keyAddress(place), keyBytes(place));
  }

  /** The row at {@code position}, whose key is {@code key}. */
  Row rowAt(int position, byte[] key) {
    long place = placeAt(position);
    var value = bytes.read(keyAddress(place) + key.length, valueBytes(place));
    return new Row(key, value, writtenAt(position));
  }

  /**
   * See {@link PagedBytes#preload}. For the rows at the positions {@code from} up to {@code to}.
   */
  void preload(int from, int to) {
    for (int at = from; at < to; at++) {
      long place = placeAt(at);
      bytes.preload(keyAddress(place), keyBytes(place) + valueBytes(place));
    }
  }

  /** The position of the first row at or above {@code bound}, which is null for no end. */
  int position(byte[] bound) {
    int at = bound == null ? count : search(bound);
    return at < 0 ? -at - 1 : at;
  }

  /** As {@link Arrays#binarySearch}. */
  int search(byte[] key) {
    int side =
        Arrays.compareUnsigned(
            key, 0, Math.min(key.length, stemBytes), range.start(), 0, stemBytes);
    if (side != 0) {
      return side < 0 ? -1 : -count - 1;
    }
    long head = Range.abbreviate(key, stemBytes, key.length);
    int low = 0;
    int high = count - 1;
    // Keys mostly arrive in order, and ranges mostly cover an end. So both ends are tried first.
    for (int middle = high; low <= high; middle = low == 0 ? 0 : (low + high) >>> 1) {
      int order = Long.compareUnsigned(bytes.getLong(slot(middle) + HEAD), head);
      if (order == 0) {
        long place = placeAt(middle);
        order = bytes.compare(keyAddress(place), keyBytes(place), key);
      }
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

  /** Applies a put or a delete. Returns false if there is no room, and then the key has no row. */
  boolean write(Row row) {
    int at = search(row.key);
    if (at >= 0 && row.value != null && row.value.length == valueBytes(placeAt(at))) {
      bytes.putLong(slot(at), row.written);
      bytes.write(keyAddress(placeAt(at)) + row.key.length, row.value);
      return true;
    }
    if (at >= 0) {
      rowBytes -= sizeAt(at);
      count--;
      bytes.copy(slot(count), slot(count - 1), (count - at) * SLOT_BYTES);
    }
    boolean fits = hasRoomFor(row);
    if (fits && row.value != null) {
      insert(at < 0 ? -at - 1 : at, row);
    }
    saveCounts();
    return fits;
  }

  boolean hasRoomFor(Row row) {
    return row.value == null || dataEnd + sizeOf(row) <= size - count * SLOT_BYTES;
  }

  private void insert(int at, Row row) {
    bytes.copy(slot(count - 1), slot(count), (count - at) * SLOT_BYTES);
    bytes.putLong(slot(at), row.written);
    bytes.putLong(slot(at) + Long.BYTES, place(dataEnd, row.key.length, row.value.length));
    bytes.putLong(slot(at) + HEAD, Range.abbreviate(row.key, stemBytes, row.key.length));
    bytes.write(address + dataEnd, row.key);
    bytes.write(address + dataEnd + row.key.length, row.value);
    dataEnd += row.key.length + row.value.length;
    rowBytes += sizeOf(row);
    count++;
  }

  /** Removes the rows that were written up to stream time {@code dead}. */
  void removeDead(long dead) {
    int kept = 0;
    for (int at = 0; at < count; at++) {
      if (writtenAt(at) <= dead) {
        rowBytes -= sizeAt(at);
      } else {
        bytes.copy(slot(at), slot(kept++), SLOT_BYTES);
      }
    }
    count = kept;
    saveCounts();
  }

  /** Puts an entry together on the heap, so that it can overwrite one that it was made from. */
  static final class Draft {
    /** A thread has one draft at a time. */
    private static final ThreadLocal<ByteBuffer> BUFFER =
        ThreadLocal.withInitial(() -> ByteBuffer.allocate(2 * MAX_SPAN_BYTES));

    final Range range;

    /** Laid out as an entry is. */
    private final ByteBuffer buffer;

    private final int stemBytes;
    private int count;
    private int dataEnd;

    /** For rows of at most {@code rowBytes}, which must be added in key order. */
    Draft(Range range, int rowBytes) {
      this.range = range;
      stemBytes = stemBytes(range);
      int size = sizeOf(range, rowBytes);
      var kept = BUFFER.get();
      buffer =
          (size <= kept.capacity() ? kept : ByteBuffer.allocate(size))
              .order(ByteOrder.LITTLE_ENDIAN);
      buffer.putInt(START_BYTES, range.start().length).put(START, range.start());
      buffer.putInt(END_BYTES, range.end() == null ? -1 : range.end().length);
      if (range.end() != null) {
        buffer.put(START + range.start().length, range.end());
      }
      dataEnd = sizeOf(range, 0);
    }

    int size() {
      return dataEnd + count * SLOT_BYTES;
    }

    void add(Row row) {
      buffer.put(dataEnd, row.key).put(dataEnd + row.key.length, row.value);
      addSlot(row.written, row.key.length, row.value.length);
    }

    /** Adds the rows of {@code source} at the positions {@code from} up to {@code to}. */
    Draft add(SpanEntry source, int from, int to) {
      for (int at = from; at < to; at++) {
        long place = source.placeAt(at);
        int length = keyBytes(place) + valueBytes(place);
        source.bytes.read(source.keyAddress(place), buffer.array(), dataEnd, length);
        addSlot(source.writtenAt(at), keyBytes(place), valueBytes(place));
      }
      return this;
    }

    private void addSlot(long written, int keyBytes, int valueBytes) {
      int slot = buffer.capacity() - ++count * SLOT_BYTES;
      buffer
          .putLong(slot, written)
          .putLong(slot + Long.BYTES, place(dataEnd, keyBytes, valueBytes));
      buffer.putLong(
          slot + HEAD, Range.abbreviate(buffer.array(), dataEnd + stemBytes, dataEnd + keyBytes));
      dataEnd += keyBytes + valueBytes;
    }

    /** The entry at {@code address} must have at least its {@link #size}. */
    SpanEntry writeTo(EntryLog log, long address) {
      buffer.putInt(COUNT, count).putInt(DATA_END, dataEnd).putInt(ROWS_AHEAD, 0);
      buffer.putInt(ROW_BYTES, size() - sizeOf(range, 0));
      log.bytes.write(address + COUNT, buffer.array(), COUNT, dataEnd - COUNT);
      int slotBytes = count * SLOT_BYTES;
      long slots = address + log.size(address) - slotBytes;
      log.bytes.write(slots, buffer.array(), buffer.capacity() - slotBytes, slotBytes);
      return new SpanEntry(log, address, range);
    }
  }
}
