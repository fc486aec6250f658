package dev.tidemark.client;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scans what a primary has stored of a partition, without opening it. It asks one page ahead. */
final class StoredRows {
  private final Client client;
  private final Wire.Partition id;
  private final StoreRead source;

  /** Null at the end. */
  private Range unread;

  private CompletableFuture<Reply> asked;

  private StoredRows(Client client, Wire.Partition id, StoreRead source, Range range) {
    this.client = client;
    this.id = id;
    this.source = source;
    unread = range.isEmpty() ? null : range;
  }

  /** {@code source} names the state to read: a snapshot, or an incarnation and an offset. */
  static RowIterator scan(Client client, Wire.Partition id, StoreRead.Builder source, Range range) {
    var read = source.setStore(id.getStore()).setPatient(true).build();
    return RowIterator.concat(new StoredRows(client, id, read, range)::nextPage);
  }

  private CompletableFuture<Reply> ask() {
    var store = source.toBuilder().addRanges(unread.toWire(false, 0)).build();
    return client.send(id, Request.newBuilder().setRead(read(client, id, store)));
  }

  static Wire.Read.Builder read(Client client, Wire.Partition id, StoreRead store) {
    var read = Wire.Read.newBuilder().setJob(id.getJob()).setTask(id.getTask()).addStores(store);
    return read.setPacked(true).setMaxDeadRows(client.maxDeadRows);
  }

  static Wire.Answer onlyAnswer(Reply reply) {
    return only(reply.getAnswers().getStoresList());
  }

  static Slice onlyPage(Wire.Answer answer, Range range, boolean reverse) {
    var page = only(answer.getPagesList());
    return range.slice(
        RecordPacker.unpack(page.getPacked().newCodedInput()), page.getMore(), reverse);
  }

  private static <T> T only(List<T> parts) {
    if (parts.size() != 1) {
      throw Failure.malformed("it does not answer what was asked");
    }
    return parts.get(0);
  }

  private RowIterator nextPage() {
    if (unread == null) {
      return null;
    }
    var sent = asked == null || asked.isCompletedExceptionally() ? ask() : asked;
    var answer = onlyAnswer(client.router(id).await(sent, client.retries, this::ask));
    if (answer.getSnapshot() != source.getSnapshot()) {
      throw new Failure(
          Failure.Kind.INVALID, "its node knows no snapshots: upgrade the nodes first");
    }
    var page = onlyPage(answer, unread, false);
    unread = unread.rest(page.range(), false);
    asked = unread == null ? null : ask();
    return RowIterator.of(page.rows());
  }
}
