package dev.tidemark.client.read;

import static dev.tidemark.client.Constants.MAX_PAGE_BYTES;
import static dev.tidemark.client.read.Constants.MAX_PREFETCH_KEYS;
import static dev.tidemark.client.read.Constants.READS_IN_FLIGHT;
import static dev.tidemark.client.read.Constants.SMALL_READS_IN_FLIGHT;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.transport.Outbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads many keys that will not be read again, in several lookups at once. Each lookup stops at
 * about a page of rows, and goes on once the caller has taken those.
 */
public final class MultiGet {
  private final PartitionReader reader;
  private final Iterator<byte[]> unasked;
  private final Deque<Lookup> lookups = new ArrayDeque<>();
  private int maxLookups = READS_IN_FLIGHT;

  private MultiGet(PartitionReader reader, Iterator<byte[]> keys) {
    this.reader = reader;
    unasked = keys;
  }

  /** The rows of any number of keys, in their order. */
  public static RowIterator rows(PartitionReader reader, Iterator<byte[]> keys) {
    return RowIterator.concat(new MultiGet(reader, keys)::next);
  }

  private RowIterator next() {
    while (lookups.size() < maxLookups && unasked.hasNext()) {
      lookups.add(new Lookup());
    }
    if (lookups.isEmpty()) {
      return null;
    }
    var first = lookups.getFirst();
    var rows = first.takeRows();
    if (first.untaken.isEmpty()) {
      lookups.removeFirst();
      maxLookups = SMALL_READS_IN_FLIGHT;
    } else {
      first.untaken.getFirst().require();
      first.send();
    }
    return RowIterator.of(rows);
  }

  /** The next keys, as many as fit one request. */
  private final class Lookup {
    final Deque<Queries.Get> untaken = new ArrayDeque<>();
    private CompletableFuture<Void> sent;

    Lookup() {
      while (untaken.size() < MAX_PREFETCH_KEYS && unasked.hasNext()) {
        untaken.add(new Queries.Get(unasked.next()));
      }
      send();
    }

    CompletableFuture<Void> send() {
      var allowance = new HeapAllowance(MAX_PAGE_BYTES);
      var queries = new Queries(reader, true, allowance);
      for (var get : untaken) {
        if (get.isAnswered()) {
          allowance.admit(get.row().sizeBytes(), true);
        } else {
          queries.add(get);
        }
      }
      sent = queries.send(Outbox.NONE);
      return sent;
    }

    /** Waits for the request, and takes the rows up to the first key that it has left out. */
    List<Row> takeRows() {
      reader.trips.await(sent, this::send);
      var rows = new ArrayList<Row>();
      while (!untaken.isEmpty() && untaken.getFirst().isAnswered()) {
        rows.add(untaken.removeFirst().row());
      }
      rows.removeIf(row -> row.value == null);
      return rows;
    }
  }
}
