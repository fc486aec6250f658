package dev.tidemark.client;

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

  /** Positions in {@link #keys}. */
  private final Deque<Integer> unknown = new ArrayDeque<>();

  MultiGet(Partition owner, List<byte[]> keys) {
    this.owner = owner;
    this.keys = keys;
    rows = new Row[keys.size()];
  }

  List<Row> rows() {
    long expired;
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
    while (!unknown.isEmpty()) {
      var read = StoreRead.newBuilder();
      unknown.forEach(at -> read.addKeys(UnsafeByteOperations.unsafeWrap(keys.get(at))));
      owner.reader.ask(Node.Lane.BULK, read, this::take);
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
