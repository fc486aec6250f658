package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.REORDERED_BYTES;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.streams.rows.RowLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Rows of many keys in the order of their changelog keys, where a key and its extensions
 * interleave. Streams' record cache merges its entries with a store's on the assumption of that
 * order.
 *
 * <p>It merges the rows of the keys that the scan has passed. To bound its memory it reads a key
 * separately if that has many rows, or if many rows wait for the scan to reach it.
 */
final class ChangelogOrderIterator implements RowIterator {
  /** One key's next row, and its others. It keeps about {@code sizeBytes} of them in memory. */
  private record Head(byte[] logged, Row row, RowIterator rest, long sizeBytes) {}

  private final RowIterator rows;
  private final Function<byte[], RowIterator> rowsOfKey;
  private final RowLayout layout;
  private final boolean reverse;
  private final byte[] beyondTimes;
  private final Comparator<byte[]> order;
  private final PriorityQueue<Head> heads;
  private long headBytes;

  /** Keys that were read separately before the scan came to them. */
  private final TreeSet<byte[]> readEarly = new TreeSet<>(Arrays::compareUnsigned);

  /** The scan's next row. Null at its end, and before its start. */
  private Row unread;

  /** No row that has yet to be read comes before this. */
  private byte[] frontier;

  /** The key whose rows could come that early. */
  private byte[] frontierKey;

  /**
   * {@code rowsOfKey} gives those of {@code rows} that have one user's key. No row's time is above
   * {@code latest}.
   */
  ChangelogOrderIterator(
      RowIterator rows,
      Function<byte[], RowIterator> rowsOfKey,
      RowLayout layout,
      boolean reverse,
      long latest) {
    this.rows = rows;
    this.rowsOfKey = rowsOfKey;
    this.layout = layout;
    this.reverse = reverse;
    beyondTimes = ByteBuffer.allocate(Long.BYTES).putLong(latest + 1).array();
    Comparator<byte[]> rising = Arrays::compareUnsigned;
    order = reverse ? rising.reversed() : rising;
    heads = new PriorityQueue<>(Comparator.comparing(Head::logged, order));
  }

  @Override
  public boolean hasNext() {
    if (unread == null && rows.hasNext()) {
      unread = rows.next();
      findFrontier();
    }
    while (unread != null
        && (heads.isEmpty() || order.compare(heads.peek().logged, frontier) >= 0)) {
      var key = layout.userKey(unread.key);
      if (headBytes > REORDERED_BYTES && frontierKey.length < key.length) {
        readEarly.add(frontierKey);
        add(rowsOfKey.apply(frontierKey), REORDERED_BYTES);
      } else {
        passKey(key);
      }
      findFrontier();
    }
    return !heads.isEmpty();
  }

  /** Moves the scan beyond the rows of {@code key}. */
  private void passKey(byte[] key) {
    var kept = new ArrayList<Row>();
    long sizeBytes = 0;
    boolean isWhole = true;
    while (unread != null && Arrays.equals(layout.userKey(unread.key), key)) {
      isWhole = sizeBytes <= REORDERED_BYTES;
      if (isWhole) {
        kept.add(unread);
        sizeBytes += unread.sizeBytes();
      }
      unread = rows.hasNext() ? rows.next() : null;
    }
    boolean wasReadEarly = readEarly.contains(key);
    readEarly.tailSet(key).clear();
    if (wasReadEarly) {
      return;
    }
    if (isWhole) {
      add(RowIterator.of(kept), sizeBytes);
    } else {
      add(rowsOfKey.apply(key), REORDERED_BYTES);
    }
  }

  private void add(RowIterator ofKey, long sizeBytes) {
    if (ofKey.hasNext()) {
      var row = ofKey.next();
      heads.add(new Head(layout.loggedKey(row.key), row, ofKey, sizeBytes));
      headBytes += sizeBytes;
    } else {
      ofKey.close();
    }
  }

  /** Of the keys up to the scan's next, its own prefixes have the highest logged keys. */
  private void findFrontier() {
    if (unread == null) {
      return;
    }
    var key = layout.userKey(unread.key);
    frontier = key;
    frontierKey = key;
    for (int length = 0; reverse && length <= key.length; length++) {
      var bound =
          ByteBuffer.allocate(length + Long.BYTES).put(key, 0, length).put(beyondTimes).array();
      if (Arrays.compareUnsigned(bound, frontier) > 0
          && !readEarly.contains(Arrays.copyOf(key, length))) {
        frontier = bound;
        frontierKey = Arrays.copyOf(key, length);
      }
    }
  }

  @Override
  public Row next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    var head = heads.remove();
    headBytes -= head.sizeBytes;
    add(head.rest, head.sizeBytes);
    return head.row;
  }

  @Override
  public void close() {
    rows.close();
    heads.forEach(head -> head.rest.close());
  }
}
