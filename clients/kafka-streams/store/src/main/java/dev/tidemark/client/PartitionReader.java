package dev.tidemark.client;

import static dev.tidemark.client.Constants.FIRST_PREFETCH_KEYS;
import static dev.tidemark.client.Constants.MAX_PREFETCH_KEYS;
import static dev.tidemark.client.Constants.MAX_QUICK_ROWS;
import static dev.tidemark.client.Constants.RANGE_SHARE;
import static dev.tidemark.client.Constants.READ_ATTEMPT_NANOS;

import dev.tidemark.client.Node.Lane;
import dev.tidemark.client.PageCache.Slice;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Read;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** The read path of one partition: the overlay and the caches first, and then a node. */
final class PartitionReader {

  private final Partition owner;
  private final Overlay overlay;
  private final Tail tail;
  private final PartitionCounters counters;
  private final ReadAhead readAhead = new ReadAhead();

  PartitionReader(Partition owner, Overlay overlay, Tail tail) {
    this.owner = owner;
    this.overlay = overlay;
    this.tail = tail;
    counters = owner.counters();
  }

  byte[] get(byte[] key) {
    if (!RecordPacker.fits(key)) {
      return null;
    }
    var prefix = overlay.prefix(key);
    synchronized (owner) {
      owner.check();
      var span = overlay.find(prefix);
      if (span != null && span.knows(key)) {
        counters.hits.increment();
        return value(use(span).get(key));
      }
    }
    var range = new Range(key, Range.after(key));
    var loaded = load(prefix, false, range);
    try (var rows = loaded != null ? RowIterator.of(loaded) : new ScanCursor(owner, range, false)) {
      return rows.hasNext() ? rows.next().value : null;
    }
  }

  RowIterator range(Range range, boolean reverse) {
    var prefix = overlay.prefix(range.start());
    return range(range, reverse, overlay.isSingle(prefix) ? null : prefix, false);
  }

  RowIterator range(Range range, boolean reverse, byte[] shared) {
    return range(
        range, reverse, Overlay.canCopy(shared) ? new Prefix(shared, shared.length) : null, true);
  }

  private RowIterator range(Range range, boolean reverse, Prefix prefix, boolean isSecondary) {
    if (range.isEmpty()) {
      return RowIterator.of(List.of());
    }
    var rows = prefix != null && prefix.contains(range) ? load(prefix, isSecondary, range) : null;
    if (rows == null) {
      return new ScanCursor(owner, range, reverse);
    }
    if (reverse) {
      Collections.reverse(rows);
    }
    return RowIterator.of(rows);
  }

  /** Fills the cached range of {@code prefix}, and reads from it. Null if it would be too large. */
  private List<Row> load(Prefix prefix, boolean isSecondary, Range range) {
    for (boolean waited = false; ; waited = true) {
      CacheFill underWay;
      var fetch = new CacheFill();
      synchronized (owner) {
        owner.check();
        var paged = paged(range);
        if (paged != null) {
          counters.hits.increment();
          readAhead.noteHit();
          return paged;
        }
        var span = use(overlay.span(prefix, isSecondary));
        if (span.covers(range.start())) {
          counters.hits.increment();
          return rows(span, range);
        }
        if (span.tooLong || span.sizeBytes > owner.client.config.memoryBytes() / RANGE_SHARE) {
          return null;
        }
        underWay = waited ? null : span.fetch;
        fetch.add(span, range.start());
      }
      if (underWay != null) {
        await(underWay);
        continue;
      }
      var ahead = waited ? null : readAhead(prefix, range);
      if (ahead != null) {
        return ahead;
      }
      Function<Answer, List<Row>> learn =
          answer -> {
            fetch.learn(overlay, answer);
            var span = overlay.span(prefix, isSecondary);
            return span.covers(range.start()) ? rows(span, range) : null;
          };
      var rows = ask(Lane.QUICK, fetch.toWire(), learn);
      owner.settle();
      if (rows != null) {
        return rows;
      }
    }
  }

  /** The rows of {@code range} if one page has them all, or else null. */
  private List<Row> paged(Range range) {
    var slice = overlay.pages.read(range, false, Integer.MAX_VALUE);
    if (slice == null || range.rest(slice.range(), false) != null) {
      return null;
    }
    slice.rows().removeIf(row -> value(row) == null);
    return slice.rows();
  }

  /** The same after reading ahead from {@code prefix}. Null if the misses are not sequential. */
  private List<Row> readAhead(Prefix prefix, Range range) {
    int pageRows;
    boolean reverse;
    synchronized (owner) {
      pageRows = readAhead.noteMiss(prefix);
      reverse = readAhead.isReverse();
    }
    if (pageRows == 0) {
      return null;
    }
    var whole = Range.prefix(Arrays.copyOf(prefix.key, prefix.length));
    var ahead = reverse ? new Range(new byte[0], whole.end()) : new Range(whole.start(), null);
    return fetchPage(ahead, reverse, pageRows, slice -> paged(range));
  }

  /** Uses the first page of {@code range} under the lock, from memory if it is there. */
  <T> T scan(Range range, boolean reverse, int pageRows, Function<Slice, T> use) {
    synchronized (owner) {
      owner.check();
      readAhead.noteScan();
      var slice = overlay.pages.read(range, reverse, pageRows);
      if (slice != null) {
        counters.hits.increment();
        return use.apply(slice);
      }
    }
    return fetchPage(range, reverse, pageRows, use);
  }

  private <T> T fetchPage(Range range, boolean reverse, int pageRows, Function<Slice, T> use) {
    // Evict first, or the new page could be evicted before its rows are used.
    owner.settle();
    var read = StoreRead.newBuilder().addRanges(range.toWire(reverse, pageRows));
    var lane = pageRows > MAX_QUICK_ROWS ? Lane.BULK : Lane.QUICK;
    return ask(lane, read, answer -> use.apply(learnPage(range, reverse, answer)));
  }

  private Slice learnPage(Range range, boolean reverse, Answer answer) {
    if (answer.getPagesCount() != 1) {
      throw Failure.malformed("it does not answer what was asked");
    }
    var stored = range.rows(answer.getPages(0), reverse);
    if (answer.getPages(0).getMore()) {
      range =
          reverse
              ? new Range(stored[0].key, range.end())
              : new Range(range.start(), Range.after(stored[stored.length - 1].key));
    }
    var slice = new Slice(range, overlay.layOver(range, stored));
    slice.rows().removeIf(row -> row.value == null);
    overlay.pages.add(slice.first(Constants.MAX_PAGE_ROWS, reverse));
    owner.report();
    return slice;
  }

  private void await(CacheFill prefetch) {
    long started = System.nanoTime();
    if (prefetch.await()) {
      synchronized (owner) {
        prefetch.finish();
      }
    }
    counters.waitNanos.add(System.nanoTime() - started);
  }

  private CachedRange use(CachedRange span) {
    if (span.prefetched) {
      span.prefetched = false;
      counters.usedPrefetches.increment();
    } else {
      span.referenced = true;
    }
    return span;
  }

  private byte[] value(Row row) {
    return row == null || row.written <= overlay.expired() ? null : row.value;
  }

  private List<Row> rows(CachedRange span, Range range) {
    int from = span.position(range.start());
    int to = span.position(range.end());
    var rows = new ArrayList<Row>(to - from);
    for (int at = from; at < to; at++) {
      if (value(span.rows[at]) != null) {
        rows.add(span.rows[at]);
      }
    }
    return rows;
  }

  /** Retries until an answer is at or above the floor, and uses it under the same lock. */
  <T> T ask(Lane lane, StoreRead.Builder read, Function<Answer, T> use) {
    long started = System.nanoTime();
    counters.misses.increment();
    try {
      while (true) {
        var reply =
            owner.router.retryFor(
                owner.client.config.timeout(),
                left -> hedge(lane, read, Math.min(left, READ_ATTEMPT_NANOS)).answer());
        synchronized (owner) {
          var answer = current(reply);
          if (answer != null) {
            return use.apply(answer);
          }
        }
      }
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.FENCED ? owner.fail(failure) : failure;
    } finally {
      counters.waitNanos.add(System.nanoTime() - started);
    }
  }

  private HedgedRead hedge(Lane lane, StoreRead.Builder read, long limitNanos) throws CallError {
    return new HedgedRead(owner, lane, () -> request(read), limitNanos);
  }

  private Request.Builder request(StoreRead.Builder read) {
    synchronized (owner) {
      owner.check();
      read.setAtLeast(tail.floor);
    }
    read.setStore(owner.id.getStore()).setIncarnation(owner.incarnation);
    var task = Read.newBuilder().setJob(owner.id.getJob()).setTask(owner.id.getTask());
    return Request.newBuilder().setRead(task.setPacked(true).addStores(read));
  }

  /** The reply's answer, or null if the floor has passed it. */
  Answer current(Reply reply) {
    owner.check();
    if (reply.getAnswers().getStoresCount() != 1) {
      throw Failure.malformed("it does not answer a read");
    }
    var answer = reply.getAnswers().getStores(0);
    if (answer.getEpoch() > owner.epoch || answer.getOffset() > tail.committed) {
      throw new Failure(Failure.Kind.FENCED, "a newer owner has opened " + owner);
    }
    return answer.getOffset() < tail.floor ? null : answer;
  }

  void prefetch(List<byte[]> starts, boolean secondaries) {
    for (int next = 0, piece = FIRST_PREFETCH_KEYS; next < starts.size(); ) {
      var fetch = new CacheFill();
      synchronized (owner) {
        for (; next < starts.size() && fetch.size() < piece; next++) {
          var start = starts.get(next);
          var prefix = secondaries ? new Prefix(start, start.length) : overlay.prefix(start);
          boolean fits = secondaries ? Overlay.canCopy(start) : RecordPacker.fits(start);
          var span = fits ? overlay.span(prefix, secondaries) : null;
          if (span != null && span.fetch == null && !span.covers(start) && !span.tooLong) {
            span.fetch = fetch;
            span.prefetched = true;
            fetch.add(span, start);
          }
        }
      }
      if (fetch.size() > 0) {
        counters.prefetches.add(fetch.size());
        send(fetch);
      }
      piece = Math.min(2 * piece, MAX_PREFETCH_KEYS);
    }
  }

  /** A prefetch is tried once. If it fails, the reads ask for themselves. */
  private void send(CacheFill fetch) {
    try {
      fetch.hedge = hedge(Lane.QUICK, fetch.toWire(), READ_ATTEMPT_NANOS);
      fetch.hedge.reply.whenComplete((reply, thrown) -> finish(fetch, reply));
    } catch (CallError | Failure e) {
      finish(fetch, null);
    }
  }

  private void finish(CacheFill fetch, Reply reply) {
    synchronized (owner) {
      try {
        var answer = reply == null ? null : current(reply);
        if (answer != null) {
          fetch.learn(overlay, answer);
        }
      } catch (Failure failure) {
        owner.fail(failure);
      } finally {
        fetch.finish();
      }
    }
  }
}
