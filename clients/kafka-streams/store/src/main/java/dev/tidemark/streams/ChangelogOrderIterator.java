package dev.tidemark.streams;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;

/**
 * Rows of many keys in the order of their changelog keys, where a key and its extensions
 * interleave. Streams' record cache merges its entries with a store's on the assumption of that
 * order.
 */
final class ChangelogOrderIterator implements RowIterator {
  private record Buffered(byte[] logged, Row row) {}

  private final RowIterator rows;
  private final RowLayout layout;
  private final boolean reverse;
  private final byte[] beyondTimes;
  private final Comparator<byte[]> order;
  private final PriorityQueue<Buffered> buffered;

  /** No row that has yet to be read comes before this. */
  private byte[] frontier;

  /** No row's time is above {@code latest}. */
  ChangelogOrderIterator(RowIterator rows, RowLayout layout, boolean reverse, long latest) {
    this.rows = rows;
    this.layout = layout;
    this.reverse = reverse;
    beyondTimes = ByteBuffer.allocate(Long.BYTES).putLong(latest + 1).array();
    Comparator<byte[]> rising = Arrays::compareUnsigned;
    order = reverse ? rising.reversed() : rising;
    buffered = new PriorityQueue<>(Comparator.comparing(Buffered::logged, order));
  }

  @Override
  public boolean hasNext() {
    while ((buffered.isEmpty() || order.compare(buffered.peek().logged, frontier) >= 0)
        && rows.hasNext()) {
      var row = rows.next();
      buffered.add(new Buffered(layout.loggedKey(row.key), row));
      frontier = reverse ? ceiling(layout.userKey(row.key)) : layout.userKey(row.key);
    }
    return !buffered.isEmpty();
  }

  /**
   * Above the logged keys of all keys up to {@code key}, of which its own prefixes reach highest.
   */
  private byte[] ceiling(byte[] key) {
    var highest = key;
    for (int length = 0; length <= key.length; length++) {
      var bound =
          ByteBuffer.allocate(length + Long.BYTES).put(key, 0, length).put(beyondTimes).array();
      highest = Arrays.compareUnsigned(bound, highest) > 0 ? bound : highest;
    }
    return highest;
  }

  @Override
  public Row next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return buffered.remove().row;
  }

  @Override
  public void close() {
    rows.close();
  }
}
