package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.READS_IN_FLIGHT;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.StoreRead;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Reads many keys that will not be read again, with one request for all that are not known. */
public final class MultiGet {
  private final PartitionReader reader;
  private final PartitionState owner;
  private final List<byte[]> keys;
  private final Row[] rows;
  private final long expired;

  /** Positions in {@link #keys}. */
  private final Deque<Integer> unknown = new ArrayDeque<>();

  /** Null if all were known. */
  private final EarlyRead first;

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
    owner = reader.owner;
    this.keys = keys;
    rows = new Row[keys.size()];
    synchronized (owner) {
      owner.check();
      expired = owner.overlay.expired();
      for (int at = 0; at < rows.length; at++) {
        rows[at] = owner.cache.get(keys.get(at));
        if (rows[at] == null && (rows[at] = owner.overlay.get(keys.get(at))) == null) {
          unknown.add(at);
        }
      }
    }
    first = unknown.isEmpty() ? null : new EarlyRead(reader, request());
  }

  private StoreRead.Builder request() {
    var read = StoreRead.newBuilder();
    unknown.forEach(at -> read.addKeys(UnsafeByteOperations.unsafeWrap(keys.get(at))));
    return read;
  }

  private List<Row> await() {
    if (first != null) {
      first.take(this::take);
    }
    while (!unknown.isEmpty()) {
      reader.trips.ask(Node.Lane.BULK, request(), this::take);
    }
    return Arrays.stream(rows).filter(row -> row.isLive(expired)).toList();
  }

  /** An answer may cover only the first keys. */
  private Void take(Answer answer) {
    if (answer.getLookupsCount() == 0 || answer.getLookupsCount() > unknown.size()) {
      throw Failure.malformed("it does not answer what was asked");
    }
    for (var lookup : answer.getLookupsList()) {
      int at = unknown.remove();
      rows[at] = owner.overlay.layOver(keys.get(at), lookup);
    }
    return null;
  }
}
