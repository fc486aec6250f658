package dev.tidemark.streams;

import dev.tidemark.client.Row;
import dev.tidemark.client.Rows;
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
final class LoggedOrder implements Rows {
  private record Held(byte[] logged, Row row) {}

  private final Rows rows;
  private final Layout layout;
  private final boolean reverse;
  private final byte[] beyondTimes;
  private final Comparator<byte[]> order;
  private final PriorityQueue<Held> held;

  /** No row that has yet to be read comes before this. */
  private byte[] frontier;

  /** No row's time is above {@code latest}. */
  LoggedOrder(Rows rows, Layout layout, boolean reverse, long latest) {
    this.rows = rows;
    this.layout = layout;
    this.reverse = reverse;
    beyondTimes = ByteBuffer.allocate(Long.BYTES).putLong(latest + 1).array();
    Comparator<byte[]> rising = Arrays::compareUnsigned;
    order = reverse ? rising.reversed() : rising;
    held = new PriorityQueue<>(Comparator.comparing(Held::logged, order));
  }

  @Override
  public boolean hasNext() {
    while ((held.isEmpty() || order.compare(held.peek().logged, frontier) >= 0) && rows.hasNext()) {
      var row = rows.next();
      held.add(new Held(layout.loggedKey(row.key), row));
      frontier = reverse ? ceiling(layout.userKey(row.key)) : layout.userKey(row.key);
    }
    return !held.isEmpty();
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
    return held.remove().row;
  }

  @Override
  public void close() {
    rows.close();
  }
}
