package dev.tidemark.client.read;

import static dev.tidemark.client.Constants.MAX_PAGE_BYTES;
import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;
import static dev.tidemark.client.read.Constants.MAX_PREFETCH_KEYS;
import static dev.tidemark.client.read.Constants.MAX_QUICK_ROWS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Range;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import dev.tidemark.client.route.Futures;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.Outbox;
import dev.tidemark.client.transport.PackedAnswer;
import dev.tidemark.client.transport.QueryList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Gets and ranges of one partition, answered without a waiting thread. Each round takes what memory
 * knows, and asks a node for the rest, until nothing is left or the {@link HeapAllowance} is spent.
 */
public final class Queries {
  /** A get or a scan. */
  public abstract static class Query {
    private boolean isRequired;

    /** Has it answered even if the allowance is spent, so that its caller makes progress. */
    public final void require() {
      isRequired = true;
    }

    /** Whether it has a row, or has found that there is none. */
    public abstract boolean isAnswered();

    final boolean isOwed() {
      return isRequired && !isAnswered();
    }
  }

  /** A key, and its row once that is known. */
  public static final class Get extends Query {
    private final byte[] key;
    private Row row;

    Get(byte[] key) {
      this.key = key;
    }

    @Override
    public boolean isAnswered() {
      return row != null;
    }

    /** It has no value if the key is absent or has expired. */
    public Row row() {
      return row;
    }
  }

  /** The first rows of a range. */
  public static final class Scan extends Query {
    private final boolean reverse;
    private final int limit;
    private final List<Row> rows = new ArrayList<>();
    private Range unread;

    private Scan(Range range, boolean reverse, int limit) {
      this.reverse = reverse;
      this.limit = limit;
      unread = range.isEmpty() ? null : range;
    }

    @Override
    public boolean isAnswered() {
      return !rows.isEmpty() || unread == null;
    }

    public List<Row> rows() {
      return rows;
    }

    /** What follows the rows. Null if the range has ended. */
    public Range unread() {
      return unread;
    }

    private int wantedRows() {
      return unread == null ? 0 : Math.min(limit - rows.size(), MAX_PAGE_ROWS);
    }

    private void take(Slice slice, Predicate<Row> isLive) {
      var taken = slice.rows().size() > wantedRows() ? slice.first(wantedRows()) : slice;
      taken.rows().stream().filter(isLive).forEach(rows::add);
      unread = unread.rest(taken.range(), reverse);
    }
  }

  private final PartitionReader reader;
  private final PartitionState owner;
  private final boolean isBulk;
  private final HeapAllowance allowance;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final List<Get> gets = new ArrayList<>();
  private final List<Scan> scans = new ArrayList<>();

  /** Stream time when it was sent. */
  private long time;

  /** If it {@code isBulk}, the keys will not be read again, and are not cached. */
  public Queries(PartitionReader reader, boolean isBulk, HeapAllowance allowance) {
    this.reader = reader;
    this.allowance = allowance;
    this.isBulk = isBulk;
    owner = reader.owner;
  }

  /** Whether one request should have no more. */
  public boolean isFull() {
    return gets.size() + scans.size() >= MAX_PREFETCH_KEYS;
  }

  public Get get(byte[] key) {
    var get = new Get(key);
    gets.add(get);
    return get;
  }

  void add(Get get) {
    gets.add(get);
  }

  public Scan scan(Range range, boolean reverse, int limit) {
    var scan = new Scan(range, reverse, limit);
    scans.add(scan);
    return scan;
  }

  /**
   * Completes once all that the allowance admits have their results, or fails with a {@link
   * Failure}. Call it once.
   */
  public CompletableFuture<Void> send(Outbox outbox) {
    step(outbox, this::begin);
    return done;
  }

  /** In place of {@link #send}: takes what memory knows, and returns whether that was all. */
  public boolean readKnown() {
    synchronized (owner) {
      begin();
      return takeKnown();
    }
  }

  private void begin() {
    owner.check();
    time = owner.overlay.time;
  }

  private boolean isLive(Row row) {
    return owner.rules.isLive(row, time);
  }

  private boolean takeKnown() {
    gets.removeIf(this::readKnown);
    scans.removeIf(this::readKnown);
    return gets.isEmpty() && scans.isEmpty();
  }

  /** One round. It begins with {@code first}, under the partition's lock. */
  private void step(Outbox outbox, Runnable first) {
    try {
      boolean hasAll;
      synchronized (owner) {
        first.run();
        hasAll = takeKnown();
      }
      if (hasAll) {
        done.complete(null);
      } else if (!done.isDone()) {
        var sent = reader.trips.send(lane(), toWire(), outbox);
        Futures.cancelWith(done, sent);
        sent.whenComplete((reply, thrown) -> step(Outbox.NONE, () -> take(reply, thrown)));
      }
    } catch (Failure failure) {
      done.completeExceptionally(reader.trips.noted(failure));
    } catch (RuntimeException | Error e) {
      done.completeExceptionally(e);
    }
  }

  /** Returns whether it needs no node. */
  private boolean readKnown(Get get) {
    if (!get.isAnswered() && mayRead(get)) {
      var row = RecordPacker.fits(get.key) ? knownRow(get.key) : Row.ABSENT;
      if (row == null) {
        return false;
      } else if (allowance.admit(row.sizeBytes(), get.isOwed())) {
        owner.counters.hits.increment();
        finish(get, row);
      }
    }
    return true;
  }

  private boolean mayRead(Query query) {
    return query.isOwed() || !allowance.isSpent();
  }

  private Row knownRow(byte[] key) {
    if (!isBulk) {
      return reader.knownRow(key);
    }
    var row = owner.cache.get(key);
    return row != null ? row : owner.overlay.get(key);
  }

  private void finish(Get get, Row row) {
    get.row = isLive(row) ? row : Row.ABSENT;
  }

  /** Returns whether it needs no node. */
  private boolean readKnown(Scan scan) {
    while (scan.wantedRows() > 0 && mayRead(scan)) {
      var slice = reader.knownRows(scan.unread, scan.reverse, scan.wantedRows(), MAX_PAGE_BYTES);
      if (slice == null) {
        return false;
      } else if (allowance.admit(slice.sizeBytes(), scan.isOwed())) {
        owner.counters.hits.increment();
        scan.take(slice, this::isLive);
      }
    }
    return true;
  }

  private Lane lane() {
    boolean isLarge = isBulk || scans.stream().anyMatch(it -> it.wantedRows() > MAX_QUICK_ROWS);
    return isLarge ? Lane.BULK : Lane.QUICK;
  }

  private QueryList toWire() {
    var read = new QueryList();
    gets.forEach(get -> read.addKey(get.key));
    scans.forEach(scan -> read.addRange(scan.unread, scan.reverse, scan.wantedRows()));
    return read;
  }

  private void take(PackedAnswer answer, Throwable thrown) {
    Futures.throwIfUnchecked(thrown);
    // A read that was cancelled has no answer.
    if (answer != null && reader.trips.isCurrent(answer)) {
      take(answer);
      owner.report();
    }
  }

  private void take(PackedAnswer answer) {
    var fill = new CacheFill(reader, false);
    for (var result : answer.resultsFor(gets.size() + scans.size())) {
      if (result.query() < gets.size()) {
        var get = gets.get(result.query());
        var row = owner.overlay.layOver(result.row(get.key));
        if (allowance.admit(row.sizeBytes(), get.isOwed())) {
          finish(get, isBulk ? row : fill.learn(row));
        }
      } else {
        var scan = scans.get(result.query() - gets.size());
        var prefix = owner.rules.declaredPrefix(scan.unread);
        var asked = new CacheFill.Scan(scan.unread, scan.reverse, scan.wantedRows(), prefix, false);
        var page = fill.layOver(asked, result);
        if (allowance.admit(page.sizeBytes(), scan.isOwed())) {
          scan.take(fill.learn(asked, result, page), this::isLive);
        }
      }
    }
  }
}
