package dev.tidemark.client;

import static dev.tidemark.client.Constants.READS_IN_FLIGHT;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.StoreRead;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Reads many keys that will not be read again, with one request for all that are not known. */
final class MultiGet {
  private final Partition owner;
  private final List<byte[]> keys;
  private final Row[] rows;
  private final long expired;

  /** Positions in {@link #keys}. */
  private final Deque<Integer> unknown = new ArrayDeque<>();

  /** Null if all were known. */
  private final EarlyRead first;

  /** The rows of any number of keys, with several requests under way at once. */
  static RowIterator rows(Partition owner, List<byte[]> keys) {
    var asked = new ArrayDeque<MultiGet>();
    var unasked = new ArrayDeque<>(keys);
    return RowIterator.concat(
        () -> {
          while (!unasked.isEmpty() && asked.size() < READS_IN_FLIGHT) {
            var batch = new byte[Math.min(unasked.size(), owner.keysPerRequest())][];
            Arrays.setAll(batch, at -> unasked.remove());
            asked.add(new MultiGet(owner, List.of(batch)));
          }
          return asked.isEmpty() ? null : RowIterator.of(asked.remove().await());
        });
  }

  private MultiGet(Partition owner, List<byte[]> keys) {
    this.owner = owner;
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
    first = unknown.isEmpty() ? null : new EarlyRead(owner, request());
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
      owner.reader.ask(Node.Lane.BULK, request(), this::take);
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
