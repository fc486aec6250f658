package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.READS_IN_FLIGHT;

import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.transport.Outbox;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads many keys that will not be read again, a request's worth at a time. */
public final class MultiGet {
  private final PartitionReader reader;
  private final List<byte[]> keys;
  private final CompletableFuture<Void> sent;
  private List<Queries.Get> gets;

  /** The rows of any number of keys, with several requests under way at once. */
  public static RowIterator rows(PartitionReader reader, List<byte[]> keys) {
    var asked = new ArrayDeque<MultiGet>();
    var unasked = new ArrayDeque<>(keys);
    return RowIterator.concat(
        () -> {
          while (!unasked.isEmpty() && asked.size() < READS_IN_FLIGHT) {
            var batch = new byte[Math.min(unasked.size(), reader.keysPerRequest())][];
            Arrays.setAll(batch, at -> unasked.remove());
            asked.add(new MultiGet(reader, List.of(batch)));
          }
          return asked.isEmpty() ? null : RowIterator.of(asked.remove().await());
        });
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
