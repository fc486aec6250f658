package dev.tidemark.client;

import dev.tidemark.client.read.HeapAllowance;
import dev.tidemark.client.read.Queries;
import dev.tidemark.client.route.Futures;
import dev.tidemark.client.transport.Outbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Gets and ranges over any partitions, read without a waiting thread. What memory cannot answer
 * goes to each node in one message, and is hedged and retried as any read is.
 *
 * <p>A result shows all writes from before {@link #send}. It may show later ones, so a caller that
 * needs neither must not write a key while a read of it is under way. One thread fills a batch.
 * Arrays that are passed in are kept, and must not be changed.
 */
public final class ReadBatch {
  /**
   * The first rows of a range.
   *
   * @param rest where to go on, or null if the range has ended. It may turn out to have no rows.
   */
  public record Page(List<Row> rows, Range rest) {}

  /** The result of a get, once the batch has completed. */
  public final class Value {
    private final Queries.Get get;

    private Value(Queries.Get get) {
      this.get = get;
    }

    /** False if the batch had no room for the row. */
    public boolean isAnswered() {
      return result(get).isAnswered();
    }

    /** Null if the key is absent. */
    public byte[] get() {
      if (!isAnswered()) {
        throw new IllegalStateException("the batch had no room for this row");
      }
      return get.row().value;
    }
  }

  private final HeapAllowance allowance;
  private final List<Queries> all = new ArrayList<>();

  /** Each partition's last. */
  private final Map<Partition, Queries> open = new HashMap<>();

  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private boolean isSent;

  private boolean hasQuery;

  /** A batch that answers every read in full, for rows that are known to be small. */
  public ReadBatch() {
    this(HeapAllowance.UNLIMITED);
  }

  /**
   * A batch that stops reading at {@code targetBytes}. It keeps at most twice that on the heap,
   * beside the answer to its first read, which it always gives.
   */
  public ReadBatch(long targetBytes) {
    allowance = new HeapAllowance(targetBytes);
  }

  /** Adds a get. */
  public Value get(Partition partition, byte[] key) {
    return new Value(requireIfFirst(queries(partition).get(key)));
  }

  /**
   * Adds a range. Its page has {@code limit} rows, unless the range or the batch's room ends first.
   */
  public Supplier<Page> range(Partition partition, Range range, boolean reverse, int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("a range's limit must be at least 1, not " + limit);
    }
    var scan = requireIfFirst(queries(partition).scan(range, reverse, limit));
    return () -> new Page(result(scan).rows(), scan.unread());
  }

  /** The mean size of its answers, including those that it had no room for. */
  public long meanAnswerBytes() {
    return allowance.meanBytes();
  }

  private <T extends Queries.Query> T requireIfFirst(T query) {
    if (!hasQuery) {
      query.require();
    }
    hasQuery = true;
    return query;
  }

  private Queries queries(Partition partition) {
    checkUnsent();
    var queries = open.get(partition);
    if (queries == null || queries.isFull()) {
      queries = new Queries(partition.reader, false, allowance);
      open.put(partition, queries);
      all.add(queries);
    }
    return queries;
  }

  /**
   * Starts the reads. The future is complete on return if memory knew all. Otherwise one of the
   * client's threads completes it, so its callbacks must not block. It fails with the first {@link
   * Failure} of any partition. That, or cancelling it, ends all the reads.
   */
  public CompletableFuture<Void> send() {
    checkUnsent();
    isSent = true;
    // Eviction comes first, since the threads that take the answers must not be held up by it.
    open.keySet().forEach(partition -> partition.state.reportBeforeEviction());
    open.keySet().stream().map(it -> it.state.memory).distinct().forEach(MemoryBudget::balance);
    var outbox = new Outbox();
    var parts = all.stream().map(queries -> queries.send(outbox)).toList();
    outbox.flush();
    for (var part : parts) {
      part.whenComplete(
          (none, thrown) -> {
            if (thrown != null) {
              done.completeExceptionally(thrown);
            }
          });
      Futures.cancelWith(done, part);
    }
    CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenRun(() -> done.complete(null));
    return done;
  }

  private void checkUnsent() {
    if (isSent) {
      throw new IllegalStateException("the batch has been sent");
    }
  }

  private <T> T result(T query) {
    if (!done.isDone() || done.isCompletedExceptionally()) {
      throw new IllegalStateException("the batch has no results: it is not complete, or failed");
    }
    return query;
  }
}
