package dev.tidemark.client.read;

import static dev.tidemark.client.read.Constants.FIRST_PREFETCH_KEYS;
import static dev.tidemark.client.read.Constants.FIRST_SCAN_ROWS;
import static dev.tidemark.client.read.Constants.MAX_PREFETCH_BYTES;
import static dev.tidemark.client.read.Constants.MAX_PREFETCH_KEYS;
import static dev.tidemark.client.read.Constants.MAX_PREFETCH_OVERRUN_BYTES;
import static dev.tidemark.client.read.Constants.MIN_UNCACHED_SHARE;
import static dev.tidemark.client.read.Constants.PAGE_BYTES_PER_ROW;

import dev.tidemark.client.Failure;
import dev.tidemark.client.KeyRules;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.client.Slice;
import dev.tidemark.client.Wanted;
import dev.tidemark.client.cache.KnownRanges;
import dev.tidemark.client.filter.KeyFilter;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.tail.Overlay;
import dev.tidemark.client.transport.CallError;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.PackedAnswer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;

/** The read path of one partition: what it knows first, then a prefetch, and then a node. */
public final class PartitionReader {

  public final PartitionState owner;
  public final RoundTrips trips;
  public final PageBounds pageBounds = new PageBounds();
  public final PrefetchDepth depth;
  final List<ScanCursor> cursors = new CopyOnWriteArrayList<>();
  private final KeyRules rules;
  private final Overlay overlay;
  private final KnownRanges cache;
  private final PartitionCounters counters;
  private final SequenceDetector sequence = new SequenceDetector();
  final FilterKeeper keyFilter;
  final FilterKeeper prefixFilter;
  final ReadAhead ahead = new ReadAhead();

  /** The prefetches that are under way, by each key that they ask for. */
  private final Map<Prefix, Prefetch> comingKeys = new HashMap<>();

  /** The same by each prefix, which may have the same bytes as a key. */
  private final Map<Prefix, Prefetch> comingPrefixes = new HashMap<>();

  private final Set<Prefetch> underWay = ConcurrentHashMap.newKeySet();

  /**
   * How many rows a scan within no prefix first copies from the cache, by what recent ones took.
   */
  volatile int cachedScanRows = FIRST_SCAN_ROWS;

  /** A moving average of what a prefetched key or prefix adds to the cache. */
  private volatile double prefetchedBytes = 1;

  /** A moving average of the share of the keys to prefetch that the cache lacks. */
  private volatile double uncachedShare = 1;

  public PartitionReader(
      PartitionState owner, RoundTrips trips, Function<KeyFilter, FilterKeeper> keeper) {
    keyFilter = keeper.apply(owner.keyFilter);
    prefixFilter = keeper.apply(owner.prefixFilter);
    this.owner = owner;
    this.trips = trips;
    rules = owner.rules;
    overlay = owner.overlay;
    cache = owner.cache;
    counters = owner.counters;
    depth = new PrefetchDepth(cache);
  }

  public byte[] get(byte[] key) {
    if (!RecordPacker.fits(key)) {
      return null;
    }
    var prefix = rules.prefix(key);
    var row = row(key, prefix);
    synchronized (owner) {
      // A family's absent keys are left to the filter, and must not set its other members' depth.
      boolean counts = !rules.standsAlone(prefix) && (row.value != null || !rules.isFamily);
      if (counts && depth.isSampleDue()) {
        int present = row.value == null ? 0 : 1;
        depth.sample(
            prefix, prefix.end(), new Range(key, Range.after(key)), true, present + 1, present);
      }
      return rules.isLive(row, overlay.time) ? row.value : null;
    }
  }

  /** The row of {@code key}, which may have expired. It has no value if the key is absent. */
  Row row(byte[] key) {
    return row(key, rules.prefix(key));
  }

  private Row row(byte[] key, Prefix prefix) {
    var row = known(() -> knownRow(key), () -> coming(key, prefix));
    if (row != null) {
      return row;
    }
    if (!rules.standsAlone(prefix) && !(rules.isFamily && expectsAbsence(key))) {
      // As a range, so that the prefix's later keys become known too.
      var rows = fetchPage(new Range(key, Range.after(key)), false, 1, prefix, false).rows();
      synchronized (owner) {
        keyFilter.noteAnswer(key, rows.isEmpty());
      }
      return rows.isEmpty() ? Row.ABSENT : rows.get(0);
    }
    var fill = new CacheFill(this, false);
    fill.addKey(key);
    synchronized (owner) {
      sequence.noteMiss(prefix, fill);
    }
    owner.settle();
    return fetchFirst(fill.lane(), fill).firstRow;
  }

  /** The prefetch that is under way for a get, or null. Needs the lock. */
  private Prefetch coming(byte[] key, Prefix prefix) {
    var own = comingKeys.get(prefix.length == key.length ? prefix : new Prefix(key, key.length));
    return own != null || rules.standsAlone(prefix) ? own : comingPrefixes.get(prefix);
  }

  /**
   * Whether most gets of this key's member find nothing. A node answers those by its filters, but
   * not a range.
   */
  private boolean expectsAbsence(byte[] key) {
    synchronized (owner) {
      return keyFilter.isWanted(key);
    }
  }

  /** Waits for the result of the first query. An answer may have only that of another. */
  private CacheFill fetchFirst(Lane lane, CacheFill fill) {
    while (!trips.ask(lane, fill.toWire(), fill::learn)) {
      fill.dropReadAhead();
    }
    return fill;
  }

  /** Null if that needs a node. Needs the lock. */
  public Row knownRow(byte[] key) {
    // Where most keys are absent, the filter spares the cache's search.
    boolean filtersFirst = rules.isFamily && keyFilter.isWhole() && keyFilter.isWanted(key);
    if (filtersFirst && isFilteredOut(key)) {
      return Row.ABSENT;
    }
    var row = cache.get(key);
    if (row == null && !filtersFirst && isFilteredOut(key)) {
      return Row.ABSENT;
    }
    if (row == null && (row = overlay.get(key)) != null) {
      cache.learn(row, false);
    }
    return row;
  }

  private boolean isFilteredOut(byte[] key) {
    if (rules.isFamily && keyFilter.isWhole()) {
      return keyFilter.excludes(new Prefix(key, key.length), dead(key));
    }
    var prefix = prefixFilter.isWhole() ? rules.prefix(key) : null;
    return (prefix != null && !rules.isSingle(prefix) && isFilteredOut(prefix))
        || (keyFilter.isWhole() && keyFilter.excludes(new Prefix(key, key.length), dead(key)));
  }

  private boolean isFilteredOut(Range range) {
    var prefix = prefixFilter.isWhole() ? rules.declaredPrefix(range) : null;
    return prefix != null && isFilteredOut(prefix);
  }

  private boolean isFilteredOut(Prefix declared) {
    boolean isAbsent = prefixFilter.excludes(rules.withoutTag(declared), dead(declared.key));
    // Once it is written it passes the filter. The overlay then knows a key, but not all of a
    // prefix.
    // A family's owner has a cache of its own above this, for the rows that it reads again soon.
    if (isAbsent && !rules.isFamily && owner.mayCacheMore()) {
      cache.learnEmpty(declared);
    }
    return isAbsent;
  }

  /**
   * A scan's first rows, as {@link KnownRanges#read} gives them. Null if that needs a node. Needs
   * the lock.
   */
  public Slice knownRows(Range range, boolean reverse, int limit, long limitBytes) {
    var slice = cache.read(range, reverse, limit, limitBytes, dead(range));
    return slice == null && isFilteredOut(range)
        ? new Slice(range, reverse, new ArrayList<>())
        : slice;
  }

  public RowIterator range(Range range, boolean reverse) {
    var prefix = rules.prefix(range.start());
    return range(range, reverse, rules.isSingle(prefix) ? null : prefix);
  }

  /** {@code prefix} may be null. */
  public RowIterator range(Range range, boolean reverse, Prefix prefix) {
    if (range.isEmpty()) {
      return RowIterator.of(List.of());
    }
    boolean isWithin =
        prefix != null
            && (rules.isSingle(prefix) ? prefix.coversScan(range) : prefix.contains(range));
    return new ScanCursor(this, range, reverse, isWithin ? prefix : null);
  }

  /**
   * What the cache has of a scan's next page, or null. Large rows make it shorter. Needs the lock.
   */
  public Slice cachedPage(Range range, boolean reverse, int limit) {
    return knownRows(range, reverse, limit, (long) limit * PAGE_BYTES_PER_ROW);
  }

  /** The first part of a scan, or null if that needs a node. */
  Slice knownPage(Range range, boolean reverse, int limit, Prefix prefix) {
    Supplier<Slice> lookup = () -> cachedPage(range, reverse, limit);
    if (prefix != null) {
      return known(lookup, () -> comingPrefixes.get(prefix));
    }
    var page = known(lookup, () -> ahead.coming(range));
    Prefetch next;
    synchronized (owner) {
      next = page == null ? null : ahead.next(this, page);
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
    var fill = new CacheFill(this, false);
    int rows = prefix == null ? limit : Math.max(limit, depth.plan().rows());
    synchronized (owner) {
      // Another thread may have filled the gap meanwhile.
      var known = cachedPage(range, reverse, limit);
      if (known != null) {
        return known;
      } else if (hasAskedNode) {
        fill.addRange(range, reverse, rows, prefix);
      } else {
        fill.addGap(range, reverse, rows, prefix);
        if (prefix != null) {
          sequence.noteMiss(prefix, fill);
          depth.noteMiss();
        }
      }
    }
    var lane = prefix != null && !hasAskedNode ? Lane.QUICK : fill.lane();
    return fetchFirst(lane, fill).firstPage;
  }

  /** Saves the old row of {@code key}, which is about to be written, for the open cursors. */
  public void preserve(byte[] key) {
    if (!cursors.isEmpty()) {
      cursors.forEach(cursor -> cursor.preserve(key));
    }
  }

  public long preservedBytes() {
    return cursors.isEmpty() ? 0 : cursors.stream().mapToLong(ScanCursor::preservedBytes).sum();
  }

  /**
   * If the row of {@code key} was written up to this stream time, it has expired for every open
   * cursor too. Needs the lock.
   */
  public long dead(byte[] key) {
    return rules.expired(key, earliestTime());
  }

  /** The same for the rows in {@code range}. */
  public long dead(Range range) {
    return rules.expired(range, earliestTime());
  }

  private long earliestTime() {
    long time = overlay.time;
    if (!cursors.isEmpty()) {
      for (var cursor : cursors) {
        time = Math.min(time, cursor.time);
      }
    }
    return time;
  }

  public long prefetchRoom() {
    double bytesPerKey = prefetchedBytes * Math.max(uncachedShare, MIN_UNCACHED_SHARE);
    return (long) (owner.memory.prefetchBytes() / bytesPerKey);
  }

  /** How many fit one answer, at their recent size. */
  private int keysPerRequest() {
    return (int) Math.max(1, Math.min(MAX_PREFETCH_KEYS, MAX_PREFETCH_BYTES / prefetchedBytes));
  }

  /** Needs the lock. */
  void notePrefetched(int keys, long bytes) {
    double weight = (double) keys / (keys + MAX_PREFETCH_KEYS);
    prefetchedBytes += weight * (Math.max(1, bytes / keys) - prefetchedBytes);
  }

  /** The key, and the rows that follow it within its prefix. */
  public Wanted wantedFrom(byte[] key) {
    var prefix = rules.prefix(key);
    return new Wanted(key, prefix, rules.isSingle(prefix), 0);
  }

  /**
   * Fills in the {@code known} rows, as {@link dev.tidemark.client.Partition#prefetchAll} returns
   * them.
   */
  public void prefetch(List<Wanted> starts, Row[] known) {
    int most = keysPerRequest();
    int cached = 0;
    for (int next = 0, piece = Math.min(FIRST_PREFETCH_KEYS, most); next < starts.size(); ) {
      var prefetch = new Prefetch(this);
      synchronized (owner) {
        for (; next < starts.size() && prefetch.prefixes.size() < piece; next++) {
          var start = starts.get(next).start();
          var prefix = starts.get(next).prefix();
          boolean isKey = starts.get(next).isKey();
          var coming = isKey ? comingKeys : comingPrefixes;
          boolean isNew = RecordPacker.fits(start) && !coming.containsKey(prefix);
          if (isNew
              && (isKey
                  ? addKey(prefetch, start, known, next)
                  : addPrefix(prefetch, starts.get(next), known, next))) {
            coming.put(prefix, prefetch);
            prefetch.prefixes.add(prefix);
          } else if (isNew) {
            cached++;
          }
        }
      }
      if (!prefetch.prefixes.isEmpty()) {
        counters.prefetches.add(prefetch.prefixes.size());
        send(prefetch);
      }
      piece = Math.min(2 * piece, most);
    }
    synchronized (owner) {
      double uncached = uncachedShare * MAX_PREFETCH_KEYS + starts.size() - cached;
      uncachedShare = uncached / (MAX_PREFETCH_KEYS + starts.size());
    }
  }

  /** For ranges within no prefix. A read that comes before the answer asks again. */
  public void prefetchScans(List<CacheFill.Scan> scans) {
    for (int from = 0; from < scans.size(); from += MAX_PREFETCH_KEYS) {
      var prefetch = new Prefetch(this);
      var piece = scans.subList(from, Math.min(scans.size(), from + MAX_PREFETCH_KEYS));
      piece.forEach(prefetch.fill::add);
      counters.prefetches.add(piece.size());
      send(prefetch);
    }
  }

  /** Those that no key names, as for ranges within no prefix, are waited for at once. */
  public Set<Prefetch> prefetchesUnderWay() {
    var all = Set.copyOf(underWay);
    all.stream().filter(prefetch -> prefetch.prefixes.isEmpty()).forEach(this::await);
    return all;
  }

  /** Waits for the prefetch that has {@code key}, if it is one of {@code these}. */
  public void awaitPrefetch(byte[] key, Set<Prefetch> these) {
    var prefix = rules.prefix(key);
    Prefetch prefetch;
    synchronized (owner) {
      prefetch = (rules.isSingle(prefix) ? comingKeys : comingPrefixes).get(prefix);
    }
    if (prefetch != null && these.contains(prefetch)) {
      await(prefetch);
    }
  }

  /** It gives up if the node is silent or slow. */
  private void await(Prefetch prefetch) {
    long started = owner.clock.nanos();
    if (prefetch.await()) {
      abandon(prefetch);
    }
    counters.waitNanos.add(owner.clock.nanos() - started);
  }

  /** Returns false if there is nothing to ask for. The row is then {@code known} at that place. */
  private boolean addKey(Prefetch prefetch, byte[] key, Row[] known, int at) {
    // This also caches a write, which the floor may pass before its key is read.
    if (!rules.isFamily && cache.expect(key)) {
      return false;
    }
    var row = cache.peek(() -> knownRow(key));
    if (row == null) {
      prefetch.fill.addKey(key);
    } else {
      known[at] = rules.isLive(row, overlay.time) ? row : Row.ABSENT;
    }
    return row == null;
  }

  /**
   * Asks for the rows that reads are likely to need. Returns false if all are known. If there are
   * none, it says so in {@code results}.
   */
  private boolean addPrefix(Prefetch prefetch, Wanted wanted, Row[] results, int at) {
    var start = wanted.start();
    var prefix = wanted.prefix();
    var end = prefetchEnd(prefix);
    if (end == null) {
      return false;
    }
    depth.notePrefetch(start, prefix);
    var plan = wanted.rows() == 0 ? depth.plan() : new PrefetchDepth.Plan(false, wanted.rows());
    var known = cache.peek(() -> cache.count(new Range(start, end), plan.reverse(), plan.rows()));
    if (known.rest() == null || cache.peek(() -> isFilteredOut(known.rest()))) {
      results[at] = known.rows() == 0 ? Row.ABSENT : null;
      return false;
    }
    prefetch.fill.addRange(known.rest(), plan.reverse(), plan.rows() - known.rows(), prefix);
    return true;
  }

  /** Where a prefetch of {@code prefix} ends. Null if no key is beyond it. */
  byte[] prefetchEnd(Prefix prefix) {
    // The spans of a declared prefix have no other keys.
    return rules.isSingle(prefix) ? prefix.scanEnd() : prefix.end();
  }

  /** A prefetch is tried once. If it fails, the reads ask for themselves. */
  private void send(Prefetch prefetch) {
    underWay.add(prefetch);
    try {
      prefetch.hedge = trips.hedge(Lane.QUICK, prefetch.fill.toWire());
      prefetch.hedge.reply.whenComplete((reply, thrown) -> finish(prefetch, reply));
    } catch (CallError | Failure e) {
      finish(prefetch, null);
    }
  }

  private void finish(Prefetch prefetch, PackedAnswer answer) {
    synchronized (owner) {
      try {
        // This thread does not evict, and the rows may be far larger than was expected.
        boolean hasRoom = owner.memory.freeBytes() > -MAX_PREFETCH_OVERRUN_BYTES;
        if (answer != null && trips.isCurrent(answer) && hasRoom) {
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
