package dev.tidemark.client;

import static dev.tidemark.client.read.Constants.FIRST_SCAN_ROWS;
import static dev.tidemark.client.read.Constants.PAGE_GROWTH;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Refusal.Reason;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
import dev.tidemark.client.route.ExternalRead;
import dev.tidemark.client.route.Futures;
import dev.tidemark.client.route.Retry;
import dev.tidemark.client.route.Router;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node;
import dev.tidemark.client.transport.Node.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads a partition's committed rows from outside its task. The primary answers, and while that is
 * silent, a standby that has the offset which the read names. Nothing is cached. Any thread may
 * call it. Calls throw {@link Failure}.
 */
public final class ExternalReader {
  /** A node refuses a request with more. */
  private static final int KEYS_PER_REQUEST = 4096;

  /** A result, and the one offset at which all of it was read. */
  public record At<T>(long offset, T value) {}

  private final Client client;
  private final Wire.Partition id;
  private final Router router;
  private final long atLeast;

  ExternalReader(Client client, Wire.Partition id, long atLeast) {
    this.client = client;
    this.id = id;
    this.atLeast = atLeast;
    router = client.router(id);
  }

  /** The value of each key, or null in its place. */
  public At<List<byte[]>> getAll(List<byte[]> keys) {
    return startGetAll(keys).get();
  }

  /** Sends the first request, and returns what waits for the rest. Call that once. */
  public Supplier<At<List<byte[]>>> startGetAll(List<byte[]> keys) {
    var view = new View(Lane.QUICK);
    var sent = view.send(firstKeys(keys));
    return () -> {
      try (view) {
        var values = new ArrayList<byte[]>(keys.size());
        addValues(view.await(sent), keys.size(), values);
        while (values.size() < keys.size()) {
          var rest = firstKeys(keys.subList(values.size(), keys.size()));
          addValues(view.await(view.send(rest)), keys.size(), values);
        }
        return new At<>(view.first.getOffset(), values);
      }
    };
  }

  private static void addValues(Answer answer, int wanted, List<byte[]> values) {
    int left = wanted - values.size();
    if (answer.getLookupsCount() > left || answer.getLookupsCount() < Math.min(1, left)) {
      throw Failure.malformed("it does not answer what was asked");
    }
    for (var lookup : answer.getLookupsList()) {
      values.add(lookup.hasValue() ? lookup.getValue().toByteArray() : null);
    }
  }

  /** As many as fit one request. */
  private static StoreRead.Builder firstKeys(List<byte[]> keys) {
    var read = StoreRead.newBuilder();
    int most = Math.min(keys.size(), KEYS_PER_REQUEST);
    for (int bytes = 0; read.getKeysCount() < most && bytes < RecordPacker.TARGET_MESSAGE_BYTES; ) {
      var key = keys.get(read.getKeysCount());
      read.addKeys(UnsafeByteOperations.unsafeWrap(key));
      bytes += key.length;
    }
    return read.setMoreKeys(read.getKeysCount() < keys.size());
  }

  /**
   * The rows of a range of any length, a page at a time. Close the iterator, or the primary keeps
   * their state for a minute. If the primary is lost on the way, it fails as {@code RETRY}.
   */
  public At<RowIterator> scan(Range range, boolean reverse) {
    if (range.isEmpty()) {
      return new At<>(getAll(List.of()).offset, RowIterator.of(List.of()));
    }
    var scan = new Scan(range, reverse);
    var rows = RowIterator.concat(scan::nextPage).onClose(scan.view::close);
    rows.hasNext();
    return new At<>(scan.view.first.getOffset(), rows);
  }

  private final class Scan {
    final View view = new View(Lane.BULK);
    private final boolean reverse;

    /** Null at the end. */
    private Range unread;

    private int limit = FIRST_SCAN_ROWS;

    Scan(Range range, boolean reverse) {
      unread = range;
      this.reverse = reverse;
    }

    RowIterator nextPage() {
      if (unread == null) {
        return null;
      }
      var read = StoreRead.newBuilder().addRanges(unread.toWire(reverse, limit));
      // Without more_keys, a page that only its limit has cut pins no view.
      var answer = view.await(view.send(read.setMoreKeys(true)));
      var page = StoredRows.onlyPage(answer, unread, reverse);
      unread = unread.rest(page.range(), reverse);
      if (unread == null) {
        view.close();
      }
      limit = Math.max(limit, PAGE_GROWTH * page.rows().size());
      return RowIterator.of(page.rows());
    }
  }

  /** The state that the first answer came from. The primary pins it if more is to be read. */
  private final class View implements AutoCloseable {
    /** A view belongs to one connection. */
    private final Lane lane;

    /** Null until it has come. */
    Answer first;

    /** The node that has the view. It serves that for a while after it has given the task up. */
    private volatile Node node;

    private boolean isPinned;

    View(Lane lane) {
      this.lane = lane;
    }

    CompletableFuture<Reply> send(StoreRead.Builder wanted) {
      wanted.setStore(id.getStore()).setAtLeast(atLeast).setPin(true);
      var store = wanted.setView(first == null ? 0 : first.getView()).build();
      return Retry.start(router, client.config.timeout(), left -> attempt(store, left));
    }

    Answer await(CompletableFuture<Reply> reply) {
      var answer = StoredRows.onlyAnswer(Futures.await(reply));
      if (first == null) {
        first = answer;
        isPinned = answer.getView() != 0;
      } else if (answer.getOffset() != first.getOffset()) {
        throw lost();
      }
      return answer;
    }

    private CompletableFuture<Reply> attempt(StoreRead store, long leftNanos) {
      var read = StoredRows.read(client, id, store);
      // Half, so that the node's refusal can say how far behind it is.
      read.setWaitMs((int) TimeUnit.NANOSECONDS.toMillis(leftNanos / 2));
      var request = Request.newBuilder().setRead(read);
      if (first != null) {
        return node.call(lane, request, leftNanos).exceptionallyCompose(this::unlessLost);
      }
      var replied = ExternalRead.start(router, lane, request.build(), leftNanos);
      var reply = replied.thenApply(this::noteNode);
      Futures.cancelWith(reply, replied);
      return reply;
    }

    private Reply noteNode(ExternalRead.Replied replied) {
      node = replied.node();
      return replied.reply();
    }

    /** No retry brings a view back, and it ends with its connection. */
    private CompletableFuture<Reply> unlessLost(Throwable thrown) {
      var reason = CallError.of(thrown).reason();
      boolean isLost =
          CallError.of(thrown).refusal == null
              || reason == Reason.VIEW_LOST
              || reason == Reason.NOT_PRIMARY;
      return CompletableFuture.failedFuture(isLost ? lost() : thrown);
    }

    private Failure lost() {
      var why = "the primary no longer has the state that was being read: start the read again";
      return new Failure(Failure.Kind.RETRY, why);
    }

    @Override
    public void close() {
      if (isPinned) {
        isPinned = false;
        var unpin = Wire.Unpin.newBuilder().setView(first.getView());
        node.call(lane, Request.newBuilder().setUnpin(unpin), client.config.timeout().toNanos());
      }
    }
  }
}
