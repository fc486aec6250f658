package dev.tidemark.client;

import static dev.tidemark.client.Constants.FIRST_PREFETCH_KEYS;
import static dev.tidemark.client.Constants.MAX_PREFETCH_KEYS;
import static dev.tidemark.client.Constants.PREFIX_PAGE_ROWS;

import dev.tidemark.client.Node.Lane;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.Read;
import dev.tidemark.client.Wire.Reply;
import dev.tidemark.client.Wire.Request;
import dev.tidemark.client.Wire.StoreRead;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The read path of one partition: what it knows first, then a prefetch, and then a node. */
final class PartitionReader {

  private final Partition owner;
  private final Overlay overlay;
  private final KnownRanges cache;
  private final Tail tail;
  private final PartitionCounters counters;
  private final SequenceDetector sequence = new SequenceDetector();
  final ReadAhead ahead = new ReadAhead();

  /** The prefetches that are under way, by each key that they ask for. */
  private final Map<Prefix, Prefetch> comingKeys = new HashMap<>();

  /** The same by each prefix, which may have the same bytes as a key. */
  private final Map<Prefix, Prefetch> comingPrefixes = new HashMap<>();

  private final Set<Prefetch> underWay = ConcurrentHashMap.newKeySet();

  PartitionReader(Partition owner, Tail tail) {
    this.owner = owner;
    this.tail = tail;
    overlay = owner.overlay;
    cache = owner.cache;
    counters = owner.counters();
  }

  byte[] get(byte[] key) {
    if (!RecordPacker.fits(key)) {
      return null;
    }
    var row = row(key);
    synchronized (owner) {
      return row.isLive(overlay.expired()) ? row.value : null;
    }
  }

  /** The row of {@code key}, which may have expired. It has no value if the key is absent. */
  Row row(byte[] key) {
    var prefix = overlay.prefix(key);
    var coming = overlay.isSingle(prefix) ? comingKeys : comingPrefixes;
    var row = known(() -> knownRow(key), () -> coming.get(prefix));
    if (row != null) {
      return row;
    }
    if (!overlay.isSingle(prefix)) {
      // As a range, so that the prefix's later keys become known too.
      var rows = fetchPage(new Range(key, Range.after(key)), false, 1, prefix, false).rows();
      return rows.isEmpty() ? Row.ABSENT : rows.get(0);
    }
    var fill = new CacheFill(owner, false);
    fill.addKey(key);
    synchronized (owner) {
      sequence.noteMiss(prefix, fill);
    }
    owner.settle();
    while (fill.firstRow == null) {
      ask(fill.lane(), fill.toWire(), fill::learn);
    }
    return fill.firstRow;
  }

  /** Null if that needs a node. Needs the lock. */
  Row knownRow(byte[] key) {
    var row = cache.get(key);
    if (row == null && (row = overlay.get(key)) != null) {
      cache.learn(row, false);
    }
    return row;
  }

  RowIterator range(Range range, boolean reverse) {
    var prefix = overlay.prefix(range.start());
    return range(range, reverse, overlay.isSingle(prefix) ? null : prefix);
  }

  /** {@code prefix} may be null. */
  RowIterator range(Range range, boolean reverse, Prefix prefix) {
    if (range.isEmpty()) {
      return RowIterator.of(List.of());
    }
    boolean isWithin =
        prefix != null
            && (overlay.isSingle(prefix) ? prefix.coversScan(range) : prefix.contains(range));
    return new ScanCursor(owner, range, reverse, isWithin ? prefix : null);
  }

  /** The first part of a scan, or null if that needs a node. */
  Slice knownPage(Range range, boolean reverse, int limit, Prefix prefix) {
    Supplier<Slice> lookup = () -> cache.read(range, reverse, limit, owner.dead());
    if (prefix != null) {
      return known(lookup, () -> comingPrefixes.get(prefix));
    }
    var page = known(lookup, () -> ahead.coming(range));
    Prefetch next;
    synchronized (owner) {
      next = page == null ? null : ahead.next(owner, page);
    }
    if (next != null) {
      counters.prefetches.increment();
      send(next);
      owner.settle();
    }
    return page;
  }

  /**
   * What {@code lookup} finds, if need be after the prefetch that is {@code coming}. Or else null.
   */
  private <T> T known(Supplier<T> lookup, Supplier<Prefetch> coming) {
    for (boolean waited = false; ; waited = true) {
      Prefetch prefetch;
      synchronized (owner) {
        owner.check();
        var found = lookup.get();
        if (found != null) {
          counters.hits.increment();
          return found;
        }
        prefetch = waited ? null : coming.get();
      }
      if (prefetch == null) {
        return null;
      }
      await(prefetch);
    }
  }

  /**
   * The first part of a scan, from a node. One that {@code hasAskedNode} before asks for all that
   * it has left, or many small spans would cost it a round trip each.
   */
  Slice fetchPage(Range range, boolean reverse, int limit, Prefix prefix, boolean hasAskedNode) {
    // Eviction comes first, so that the new page stays until its rows have been used.
    owner.settle();
    var fill = new CacheFill(owner, false);
    int rows = prefix == null ? limit : Math.max(limit, PREFIX_PAGE_ROWS);
    synchronized (owner) {
      // Another thread may have filled the gap meanwhile.
      var known = cache.read(range, reverse, limit, owner.dead());
      if (known != null) {
        return known;
      } else if (hasAskedNode) {
        fill.addRange(range, reverse, rows, prefix);
      } else {
        fill.addGap(range, reverse, rows, prefix);
        if (prefix != null) {
          sequence.noteMiss(prefix, fill);
        }
      }
    }
    var lane = prefix != null && !hasAskedNode ? Lane.QUICK : fill.lane();
    return ask(lane, fill.toWire(), fill::learn).firstPage;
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
                owner.client.retries,
                left -> attempt(lane, read, started, left));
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

  /** It gets at least as long as the read has waited, or one that needs more never ends. */
  private Reply attempt(Lane lane, StoreRead.Builder read, long started, long leftNanos)
      throws CallError {
    var timeout = owner.router.readTimeout(lane);
    long began = System.nanoTime();
    long limitNanos = Math.min(leftNanos, Math.max(timeout.nanos(), began - started));
    Reply reply = null;
    try {
      reply = hedge(lane, read, limitNanos).answer();
      return reply;
    } finally {
      timeout.note(System.nanoTime() - began, reply != null);
    }
  }

  HedgedRead hedge(Lane lane, StoreRead.Builder read, long limitNanos) throws CallError {
    return new HedgedRead(owner, lane, () -> request(read), limitNanos);
  }

  private Request.Builder request(StoreRead.Builder read) {
    synchronized (owner) {
      owner.check();
      read.setAtLeast(tail.floor);
    }
    read.setStore(owner.id.getStore()).setIncarnation(owner.incarnation);
    var task = Read.newBuilder().setJob(owner.id.getJob()).setTask(owner.id.getTask());
    task.setPacked(true).setMaxDeadRows(owner.client.maxDeadRows);
    return Request.newBuilder().setRead(task.addStores(read));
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

  /** Each of {@code starts} is a key, or if they {@code areShared}, a prefix. */
  void prefetch(List<byte[]> starts, boolean areShared) {
    int most = owner.keysPerRequest();
    for (int next = 0, piece = Math.min(FIRST_PREFETCH_KEYS, most); next < starts.size(); ) {
      var prefetch = new Prefetch(owner);
      synchronized (owner) {
        for (; next < starts.size() && prefetch.prefixes.size() < piece; next++) {
          var start = starts.get(next);
          var prefix = areShared ? new Prefix(start, start.length) : overlay.prefix(start);
          boolean isKey = !areShared && overlay.isSingle(prefix);
          var coming = isKey ? comingKeys : comingPrefixes;
          boolean isNew = RecordPacker.fits(start) && !coming.containsKey(prefix);
          if (isNew && (isKey ? addKey(prefetch, start) : addPrefix(prefetch, start, prefix))) {
            coming.put(prefix, prefetch);
            prefetch.prefixes.add(prefix);
          }
        }
      }
      if (!prefetch.prefixes.isEmpty()) {
        counters.prefetches.add(prefetch.prefixes.size());
        send(prefetch);
      }
      piece = Math.min(2 * piece, most);
    }
  }

  /** For ranges within no prefix. A read that comes before the answer asks again. */
  void prefetchScans(List<CacheFill.Scan> scans) {
    for (int from = 0; from < scans.size(); from += MAX_PREFETCH_KEYS) {
      var prefetch = new Prefetch(owner);
      var piece = scans.subList(from, Math.min(scans.size(), from + MAX_PREFETCH_KEYS));
      piece.forEach(prefetch.fill::add);
      counters.prefetches.add(piece.size());
      send(prefetch);
    }
  }

  /** Those that no key names, as for ranges within no prefix, are waited for at once. */
  Set<Prefetch> prefetchesUnderWay() {
    var all = Set.copyOf(underWay);
    all.stream().filter(prefetch -> prefetch.prefixes.isEmpty()).forEach(this::await);
    return all;
  }

  /** Waits for the prefetch that has {@code key}, if it is one of {@code these}. */
  void awaitPrefetch(byte[] key, Set<Prefetch> these) {
    var prefix = overlay.prefix(key);
    Prefetch prefetch;
    synchronized (owner) {
      prefetch = (overlay.isSingle(prefix) ? comingKeys : comingPrefixes).get(prefix);
    }
    if (prefetch != null && these.contains(prefetch)) {
      await(prefetch);
    }
  }

  /** It gives up if the node is silent or slow. */
  private void await(Prefetch prefetch) {
    long started = System.nanoTime();
    if (prefetch.await()) {
      abandon(prefetch);
    }
    counters.waitNanos.add(System.nanoTime() - started);
  }

  /** Returns false if there is nothing to ask for. */
  private boolean addKey(Prefetch prefetch, byte[] key) {
    // This also caches a write, which the floor may pass before its key is read.
    if (cache.peek(() -> knownRow(key)) != null) {
      return false;
    }
    prefetch.fill.addKey(key);
    return true;
  }

  /** The same for the last gap from {@code start} to the end of its prefix, newest rows first. */
  private boolean addPrefix(Prefetch prefetch, byte[] start, Prefix prefix) {
    // The spans of a declared prefix have no other keys.
    var end = overlay.isSingle(prefix) ? prefix.scanEnd() : prefix.end();
    var unknown = end == null ? null : cache.skipKnown(new Range(start, end), true);
    if (end != null && (unknown == null || unknown.end() != end)) {
      cache.peek(() -> cache.read(new Range(start, end), true, 1, owner.dead()));
    }
    if (unknown == null) {
      return false;
    }
    // What did not fit the last page is left to the reads that need it.
    var upper = cache.spansFor(prefix).startingAt(unknown.end());
    if (upper != null && upper.rowsBelow > 0) {
      return false;
    }
    prefetch.fill.addRange(unknown, true, PREFIX_PAGE_ROWS, prefix);
    return true;
  }

  /** A prefetch is tried once. If it fails, the reads ask for themselves. */
  private void send(Prefetch prefetch) {
    underWay.add(prefetch);
    try {
      long limitNanos = owner.router.readTimeout(Lane.QUICK).nanos();
      prefetch.hedge = hedge(Lane.QUICK, prefetch.fill.toWire(), limitNanos);
      prefetch.hedge.reply.whenComplete((reply, thrown) -> finish(prefetch, reply));
    } catch (CallError | Failure e) {
      finish(prefetch, null);
    }
  }

  private void finish(Prefetch prefetch, Reply reply) {
    synchronized (owner) {
      try {
        var answer = reply == null ? null : current(reply);
        if (answer != null) {
          prefetch.fill.learn(answer);
        }
      } catch (Failure failure) {
        owner.fail(failure);
      } finally {
        abandon(prefetch);
      }
    }
  }

  /** No read waits for it any more. Its answer is still cached if it arrives. */
  private void abandon(Prefetch prefetch) {
    synchronized (owner) {
      for (var prefix : prefetch.prefixes) {
        comingKeys.remove(prefix, prefetch);
        comingPrefixes.remove(prefix, prefetch);
      }
      underWay.remove(prefetch);
      prefetch.done.complete(null);
    }
  }
}
