package dev.tidemark.flink.cache;

import dev.tidemark.client.Row;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.RowKeys;
import java.util.Arrays;
import java.util.List;

/**
 * A list, or else the elements that have been added to it since its last flush.
 *
 * <p>A new element takes its number from the partition's offset only when it is flushed. A list is
 * flushed in order, so its numbers rise, and an element that is never flushed uses none.
 */
final class ListSlot extends Slot {
  private static final long[] NO_OFFSETS = {};

  /** The fields, and the header of {@link #offsets}. */
  private static final int OVERHEAD_BYTES = 32;

  Elements elements = new Elements();

  /** A read has found more rows than one page has, so later ones do not try to load it. */
  boolean isLong;

  private boolean isWhole;

  /** The numbers of the {@link #storedRows} that the partition has. None unless it is whole. */
  private long[] offsets = NO_OFFSETS;

  private int storedRows;

  /** So many of the first stored rows are to be deleted. */
  private int droppedRows;

  /** So many of the first elements are in the stored rows that follow those. */
  private int cleanElements;

  ListSlot(CachedRows home, CacheKey prefix) {
    super(home, prefix);
  }

  /** Takes in all the rows that the partition has. They come before what has been added. */
  void learn(List<Row> stored) {
    var added = elements;
    elements = new Elements();
    offsets = new long[stored.size()];
    for (var row : stored) {
      offsets[elements.size()] = RowKeys.offset(row.key);
      elements.add(row.value);
    }
    elements.addAll(added);
    storedRows = cleanElements = stored.size();
    isWhole = true;
  }

  /**
   * It must be whole. Jobs mostly replace a list to drop its oldest elements and add new ones, and
   * the rows between those stay as they are.
   */
  void replace(Elements next) {
    int shift = cleanElements == 0 ? 0 : Math.min(elements.shiftTo(next), cleanElements);
    elements = next;
    droppedRows += shift;
    cleanElements -= shift;
    if (cleanElements <= droppedRows) {
      // Overwriting all rows now takes no more writes.
      droppedRows = cleanElements = 0;
    }
  }

  @Override
  long contentBytes() {
    return OVERHEAD_BYTES + elements.heapBytes() + (long) Long.BYTES * offsets.length;
  }

  @Override
  long flushCost() {
    long rows = Math.max(droppedRows + elements.size(), storedRows) - cleanElements;
    long valueBytes = elements.start(elements.size()) - elements.start(cleanElements);
    return rows * (ROW_COST + bytes.length) + valueBytes;
  }

  /** Changed elements overwrite the rows that they replace, which saves the deletes. */
  @Override
  void flush(RemoteRows remote) {
    deleteDroppedRows(remote);
    int size = elements.size();
    if (offsets.length < size) {
      offsets = Arrays.copyOf(offsets, Math.max(size, offsets.length * 3 / 2));
    }
    for (int at = cleanElements; at < Math.max(size, storedRows); at++) {
      if (at >= storedRows) {
        offsets[at] = remote.nextOffset();
      }
      var value = at < size ? elements.get(at) : null;
      remote.put(RowKeys.withOffset(bytes, offsets[at]), value, timestamp);
    }
    storedRows = cleanElements = size;
    if (!isWhole) {
      dropElements();
    }
  }

  private void deleteDroppedRows(RemoteRows remote) {
    if (droppedRows > 0) {
      for (int at = 0; at < droppedRows; at++) {
        remote.put(RowKeys.withOffset(bytes, offsets[at]), null, timestamp);
      }
      storedRows -= droppedRows;
      System.arraycopy(offsets, droppedRows, offsets, 0, storedRows);
      droppedRows = 0;
    }
  }

  @Override
  void forget() {
    dropElements();
    isWhole = isLong = false;
  }

  private void dropElements() {
    elements = new Elements();
    offsets = NO_OFFSETS;
    storedRows = cleanElements = 0;
  }

  @Override
  boolean isWhole() {
    return isWhole;
  }
}
