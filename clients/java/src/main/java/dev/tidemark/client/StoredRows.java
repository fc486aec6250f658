package dev.tidemark.client;

import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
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
    var read = Wire.Read.newBuilder().setJob(id.getJob()).setTask(id.getTask());
    read.addStores(source.toBuilder().addRanges(unread.toWire(false, 0)));
    read.setPacked(true).setMaxDeadRows(client.maxDeadRows);
    return client.send(id, Request.newBuilder().setRead(read));
  }

  private RowIterator nextPage() {
    if (unread == null) {
      return null;
    }
    var sent = asked == null || asked.isCompletedExceptionally() ? ask() : asked;
    var answers = client.router(id).await(sent, client.retries, this::ask).getAnswers();
    if (answers.getStoresCount() != 1 || answers.getStores(0).getPagesCount() != 1) {
      throw Failure.malformed("it does not answer what was asked");
    }
    var answer = answers.getStores(0);
    if (answer.getSnapshot() != source.getSnapshot()) {
      throw new Failure(
          Failure.Kind.INVALID, "its node knows no snapshots: upgrade the nodes first");
    }
    var packed = answer.getPages(0);
    var page =
        unread.slice(
            RecordPacker.unpack(packed.getPacked().newCodedInput()), packed.getMore(), false);
    unread = unread.rest(page.range(), false);
    asked = unread == null ? null : ask();
    return RowIterator.of(page.rows());
  }
}
