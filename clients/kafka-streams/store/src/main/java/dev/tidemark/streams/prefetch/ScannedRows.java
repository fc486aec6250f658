package dev.tidemark.streams.prefetch;

import static dev.tidemark.streams.prefetch.Constants.SCANNED_BYTES_KEPT;
import static dev.tidemark.streams.prefetch.Constants.SEARCHED_VALUE_BYTES;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.streams.keyrules.KeyRule;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The rows of a punctuator's iterator. A punctuator has no input record, but its other reads
 * usually follow from these rows, as when a timer names an order. So to a {@link Prefetcher} they
 * are records, of a topic that has the store's name.
 */
public final class ScannedRows {
  /** No real record has it. */
  static final int PARTITION = -1;

  final String store;
  private final RowIterator iterator;

  /** The first that it has returned. */
  private final List<Row> returned = new ArrayList<>();

  private long returnedBytes;
  private Row last;
  private int failedSearches;

  public ScannedRows(String store, RowIterator iterator) {
    this.store = store;
    this.iterator = iterator;
  }

  public void add(Row row) {
    last = row;
    if (returnedBytes < SCANNED_BYTES_KEPT) {
      returned.add(row);
      returnedBytes += row.sizeBytes();
    }
  }

  /**
   * The row that a read of {@code key} is likely for, and those behind it that are in memory. That
   * is the last one, unless the job has collected the rows first and an earlier one has the key.
   */
  List<ConsumerRecord<byte[], byte[]>> from(byte[] key) {
    int first = mentions(last, key) ? returned.size() : search(key);
    var behind = first < returned.size() ? returned.subList(first, returned.size()) : List.of(last);
    var ahead = iterator.upcoming();
    // A view, since most callers look only at the first.
    return new AbstractList<>() {
      @Override
      public ConsumerRecord<byte[], byte[]> get(int at) {
        var row = at < behind.size() ? behind.get(at) : ahead.get(at - behind.size());
        return new ConsumerRecord<>(store, PARTITION, 0, row.key, row.value);
      }

      @Override
      public int size() {
        return behind.size() + ahead.size();
      }
    };
  }

  /** The position of the first row that has {@code key}, or the end. It backs off exponentially. */
  private int search(byte[] key) {
    if (Integer.bitCount(failedSearches++) <= 1) {
      for (int at = 0; at < returned.size(); at++) {
        if (mentions(returned.get(at), key)) {
          failedSearches = 0;
          return at;
        }
      }
    }
    return returned.size();
  }

  private static boolean mentions(Row row, byte[] key) {
    return contains(row.key, key) || contains(row.value, key);
  }

  private static boolean contains(byte[] bytes, byte[] key) {
    for (int at = 0; key.length > 0 && at < Math.min(bytes.length, SEARCHED_VALUE_BYTES); at++) {
      if (bytes[at] == key[0] && KeyRule.matches(bytes, at, key)) {
        return true;
      }
    }
    return false;
  }
}
