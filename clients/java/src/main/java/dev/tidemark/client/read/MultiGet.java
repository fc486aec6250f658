package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.MAX_PREFETCH_BYTES;
import static dev.tidemark.client.read.Constants.READS_IN_FLIGHT;
import static dev.tidemark.client.read.Constants.SMALL_READS_IN_FLIGHT;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.transport.Outbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads many keys that will not be read again, a request's worth at a time. */
public final class MultiGet {
  private final PartitionReader reader;
  private final List<byte[]> keys;
  private final CompletableFuture<Void> sent;
  private List<Queries.Get> gets;

  /** The rows of any number of keys, with several requests under way at once. */
  public static RowIterator rows(PartitionReader reader, Iterator<byte[]> keys) {
    return RowIterator.concat(new Pipeline(reader, keys)::next);
  }

  private static final class Pipeline {
    private final PartitionReader reader;
    private final Iterator<byte[]> unasked;
    private final ArrayDeque<MultiGet> asked = new ArrayDeque<>();

    /** The most that one request's rows have taken. 0 until the first have come. */
    private long largestBytes;

    Pipeline(PartitionReader reader, Iterator<byte[]> keys) {
      this.reader = reader;
      unasked = keys;
    }

    RowIterator next() {
      while (hasRoom() && unasked.hasNext()) {
        var batch = new ArrayList<byte[]>();
        for (int most = reader.keysPerRequest(); batch.size() < most && unasked.hasNext(); ) {
          batch.add(unasked.next());
        }
        asked.add(new MultiGet(reader, batch));
      }
      if (asked.isEmpty()) {
        return null;
      }
      var rows = asked.remove().await();
      largestBytes = Math.max(largestBytes, rows.stream().mapToLong(Row::sizeBytes).sum());
      return RowIterator.of(rows);
    }

    private boolean hasRoom() {
      boolean areSmall =
          largestBytes > 0 && largestBytes * asked.size() < READS_IN_FLIGHT * MAX_PREFETCH_BYTES;
      return asked.size() < (areSmall ? SMALL_READS_IN_FLIGHT : READS_IN_FLIGHT);
    }
  }

  private MultiGet(PartitionReader reader, List<byte[]> keys) {
    this.reader = reader;
    this.keys = keys;
    sent = send();
  }

  private CompletableFuture<Void> send() {
    var queries = new Queries(reader, true);
    gets = keys.stream().map(queries::get).toList();
    return queries.send(Outbox.NONE);
  }

  private List<Row> await() {
    reader.trips.await(sent, this::send);
    return gets.stream().map(Queries.Get::row).filter(row -> row.value != null).toList();
  }
}
