package dev.tidemark.flink.cache;

import dev.tidemark.client.Partition;
import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.client.Row;
import dev.tidemark.client.Wanted;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.LargeValues;
import dev.tidemark.flink.rows.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * One partition's rows, read and written through the cache. Any thread may call it. Arrays that go
 * in or out are shared, and must not be changed. Keys must have been checked for their size.
 *
 * <p>A read that must not wait gives null if it needs a node. Its caller then asks the partition.
 * That answer is not cached, since it may be out of date by the time it arrives.
 */
public final class CachedRows {
  /** A list with more stored rows is not loaded into the cache. */
  private static final int MAX_LOADED_CHUNKS = 4096;

  /** The most rows that are prefetched of all a key's namespaces. */
  private static final int MAX_KEY_ROWS = 64;

  /** A larger value takes longer to send than a round trip does. */
  private static final int MAX_PREFETCHED_PIECES = 32;

  /** Pieces are prefetched without their head while one loaded value in this many has them. */
  private static final int VALUES_PER_CUT_VALUE = 16;

  final RemoteRows remote;
  final Payoff payoff;
  private final WriteBackCache cache;
  private final LongAdder hits;
  private final Map<CacheKey, Slot> slots = new HashMap<>();

  /** How many whole values have been loaded since one in pieces, of states that have had those. */
  private long wholeValues;

  public CachedRows(Partition partition, WriteBackCache cache, Consumer<Throwable> failSubtask) {
    remote = new RemoteRows(partition, cache.statesWithPieces, failSubtask);
    this.cache = cache;
    payoff = cache.payoff;
    hits = partition.counters().hits;
  }

  @SuppressWarnings("unchecked")
  private <S extends Slot> S slot(CacheKey key, BiFunction<CachedRows, CacheKey, S> create) {
    var slot = (S) slots.get(key);
    if (slot == null) {
      slot = create.apply(this, key);
      slots.put(slot, slot);
      cache.add(slot);
    } else {
      slot.noteAccess();
    }
    return slot;
  }

  /** Null if there is none. It throws if the ownership has ended, as a partition's reads do. */
  private Slot slotToRead(CacheKey key) {
    remote.check();
    var slot = slots.get(key);
    if (slot != null) {
      slot.earnCredit();
      slot.noteAccess();
    }
    return slot;
  }

  void remove(Slot slot) {
    slots.remove(slot);
  }

  private Row fetch(byte[] key, boolean mayWait) {
    return mayWait ? remote.get(key) : remote.readKnown(key);
  }

  private ReadBatch.Page fetch(Range range, int limit, boolean mayWait) {
    return mayWait
        ? remote.page(range, limit)
        : remote.whole(remote.partition.readKnown(range, limit), range);
  }

  /**
   * The row of a state that has one for each key and namespace. It has no value if it is absent.
   */
  public Row value(CacheKey key, boolean mayWait) {
    synchronized (cache) {
      if (slotToRead(key) instanceof ValueSlot slot && slot.isWhole()) {
        hits.increment();
        return Row.of(key.bytes, slot.value);
      }
      var row = fetch(key.bytes, mayWait);
      if (row != null) {
        var slot = slot(key, ValueSlot::new);
        slot.learn(row.value);
        if (mayHavePieces(key.bytes)) {
          wholeValues = LargeValues.piecesFor(key.bytes, row.value) > 0 ? 0 : wholeValues + 1;
        }
        cache.settle(slot);
      }
      return row;
    }
  }

  /** A null value deletes. */
  public void putValue(CacheKey key, byte[] value, boolean hasTtl, long timestamp) {
    synchronized (cache) {
      var slot = slot(key, ValueSlot::new);
      slot.write(value, hasTtl);
      cache.settleWritten(slot, timestamp);
    }
  }

  /** One row of a map. It has no value if it is absent. */
  public Row entry(CacheKey prefix, byte[] key, boolean mayWait) {
    var wanted = new CacheKey(key);
    synchronized (cache) {
      var map = (MapSlot) slotToRead(prefix);
      var entry = map == null ? null : map.find(wanted);
      if (entry != null || (map != null && map.isWhole())) {
        hits.increment();
        return entry == null ? Row.ABSENT : Row.of(key, entry.value);
      }
      // Many maps of a join are looked into only once, so only a second lookup probes one.
      if (map != null && !map.wasProbed && learnIfEmpty(map)) {
        return Row.ABSENT;
      }
      var row = fetch(key, mayWait);
      if (row != null) {
        map = slot(prefix, MapSlot::new);
        map.learn(wanted, row.value);
        cache.settle(map);
      }
      return row;
    }
  }

  /** A new map is mostly known to be empty. None of its later reads then needs the partition. */
  private boolean learnIfEmpty(MapSlot map) {
    map.wasProbed = true;
    var page = fetch(Range.prefix(map.bytes), 1, false);
    if (page == null || !page.rows().isEmpty() || page.rest() != null) {
      return false;
    }
    map.learnAll(List.of());
    cache.settle(map);
    return true;
  }

  /** A null value deletes. The caller may know that the key {@code isNew}, and so has no row. */
  public void putEntry(CacheKey prefix, byte[] key, byte[] value, boolean isNew, long timestamp) {
    var written = new CacheKey(key);
    synchronized (cache) {
      var map = slot(prefix, MapSlot::new);
      map.write(written, value, isNew);
      cache.settleWritten(map, timestamp);
    }
  }

  /** Whether the map has no row. */
  public boolean isEmpty(CacheKey prefix) {
    synchronized (cache) {
      return !(slotToRead(prefix) instanceof MapSlot map && map.hasRows())
          && entries(prefix, Range.prefix(prefix.bytes), 1, true).rows().isEmpty();
    }
  }

  /** The first rows of a range that ends with the map, up to {@code limit} or a page's bytes. */
  public ReadBatch.Page entries(CacheKey prefix, Range range, int limit, boolean mayWait) {
    synchronized (cache) {
      var map = (MapSlot) slotToRead(prefix);
      if (map != null && map.isWhole()) {
        hits.increment();
        return cachedPage(map, range, limit);
      }
      boolean isFirst = Arrays.equals(range.start(), prefix.bytes);
      if (map != null && (map.isLong || !isFirst)) {
        cache.flush(map);
      }
      var page = fetch(range, limit, mayWait);
      if (page == null) {
        return null;
      } else if (isFirst && page.rest() == null) {
        // Most maps of a large state are not read again soon, so only a second use loads one.
        boolean isInUse = map != null;
        map = slot(prefix, MapSlot::new);
        if (isInUse || page.rows().isEmpty()) {
          map.learnAll(page.rows());
          return cachedPage(map, range, limit);
        }
        cache.settle(map);
      } else if (map != null && map.flushCost() > 0) {
        map.isLong = true;
        cache.flush(map);
        return fetch(range, limit, mayWait);
      }
      return page;
    }
  }

  private ReadBatch.Page cachedPage(MapSlot map, Range range, int limit) {
    var page = map.page(range, limit);
    cache.settle(map);
    return page;
  }

  /**
   * A list's elements, which are valid until it is next written. Null also if it is too long to be
   * loaded, and must be read by {@link #chunks}.
   */
  public Elements list(CacheKey prefix, boolean mayWait) {
    synchronized (cache) {
      var list = (ListSlot) slotToRead(prefix);
      if (list != null && list.isWhole()) {
        hits.increment();
        return list.elements;
      }
      if (list != null && list.isLong) {
        return null;
      }
      list = load(prefix, mayWait);
      var elements = list.isWhole() ? list.elements : null;
      cache.settle(list);
      return elements;
    }
  }

  /** Makes the list's slot whole, if it can. */
  private ListSlot load(CacheKey prefix, boolean mayWait) {
    var list = slot(prefix, ListSlot::new);
    if (!list.isWhole()) {
      var page = fetch(Range.prefix(prefix.bytes), MAX_LOADED_CHUNKS, mayWait);
      if (page != null && page.rest() == null) {
        list.learn(page.rows());
      } else if (page != null) {
        list.isLong = true;
      }
    }
    return list;
  }

  /** The first chunks of a range within the list, up to {@code limit} or a page's bytes. */
  public ReadBatch.Page chunks(CacheKey prefix, Range range, int limit, boolean mayWait) {
    synchronized (cache) {
      flushed(prefix);
      return fetch(range, limit, mayWait);
    }
  }

  /** Adds elements at the end of a list, without reading it. */
  public void append(CacheKey prefix, Elements added, long timestamp) {
    synchronized (cache) {
      var list = slot(prefix, ListSlot::new);
      list.elements.addAll(added);
      cache.settleWritten(list, timestamp);
    }
  }

  /**
   * Replaces a list, and keeps {@code next}. Returns false, and changes nothing, if the list cannot
   * be loaded.
   */
  public boolean tryReplace(CacheKey prefix, Elements next, boolean mayWait, long timestamp) {
    synchronized (cache) {
      remote.check();
      var list = load(prefix, mayWait);
      boolean isWhole = list.isWhole();
      if (isWhole) {
        list.replace(next);
      }
      cache.settleWritten(list, timestamp);
      return isWhole;
    }
  }

  /** Writes past the cache, as for rows that are not read again soon. A null value deletes. */
  public void writeThrough(byte[] key, byte[] value, long timestamp) {
    synchronized (cache) {
      forgetSlotOf(key);
      remote.put(key, value, null, timestamp);
    }
  }

  private void forgetSlotOf(byte[] key) {
    if (!slots.isEmpty()) {
      var slot = slots.get(new CacheKey(RowKeys.prefixOf(key)));
      if (slot != null) {
        cache.forget(slot);
      }
    }
  }

  /** The partition, to ask for a row that {@link #value} or {@link #entry} has just lacked. */
  public Partition forUncachedRow() {
    return remote.partition;
  }

  /** Whether the state of this key has had a value in pieces. */
  public boolean mayHavePieces(byte[] key) {
    return remote.mayHavePieces(key);
  }

  /** A row that the partition has given, with its pieces. It may wait, and the row may expire. */
  public Row whole(Row stored) {
    return remote.whole(stored);
  }

  /** The same for a page of {@code range}, which it may shorten. */
  public ReadBatch.Page whole(ReadBatch.Page stored, Range range) {
    return remote.whole(stored, range);
  }

  /** The same for a row whose pieces have been read. */
  public Row join(Row head, Iterator<Row> pieces) {
    return remote.join(head, pieces);
  }

  /** The partition, once it has all writes to this value, list or map. */
  public Partition flushed(CacheKey prefix) {
    synchronized (cache) {
      var slot = slots.get(prefix);
      if (slot != null) {
        cache.flush(slot);
      }
      return remote.partition;
    }
  }

  /** The partition, once it has all writes. */
  public Partition flushed() {
    cache.flush();
    return remote.partition;
  }

  /**
   * Starts to fetch what the cache cannot answer of these. It takes in the single rows and the
   * empty collections that the partition knows, so that their reads need not ask that again.
   */
  public void prefetch(List<Hint> hints) {
    synchronized (cache) {
      var lacking = new ArrayList<Hint>();
      var wanted = new ArrayList<Wanted>();
      for (var hint : hints) {
        if (!isCached(hint)) {
          lacking.add(hint);
          wanted.add(wanted(hint));
        }
      }
      var known = wanted.isEmpty() ? new Row[0] : remote.partition.prefetchAll(wanted);
      var pieces = new ArrayList<Wanted>(0);
      for (int at = 0; at < known.length; at++) {
        if (known[at] != null && LargeValues.piecesOf(known[at].value) == 0) {
          learn(lacking.get(at), known[at].value);
        } else if (isLikelyCut(lacking.get(at), known[at])) {
          var prefix = RowKeys.piecesPrefix(lacking.get(at).prefix().bytes);
          pieces.add(Wanted.firstRows(prefix, MAX_PREFETCHED_PIECES));
        }
      }
      if (!pieces.isEmpty()) {
        remote.partition.prefetchAll(pieces);
      }
      cache.makeRoom();
    }
  }

  /** The {@code head} is null if it has yet to arrive. */
  private boolean isLikelyCut(Hint hint, Row head) {
    return hint.kind() == Hint.Kind.VALUE
        && (head != null
            || (wholeValues < VALUES_PER_CUT_VALUE && mayHavePieces(hint.prefix().bytes)));
  }

  /** What is cached is about to be read, so it must not be the next to go. */
  private boolean isCached(Hint hint) {
    var slot = hint.kind() == Hint.Kind.KEY ? null : slots.get(hint.prefix());
    boolean isCached =
        slot != null
            && (slot.isWhole()
                || (hint.entry() != null && ((MapSlot) slot).keepForRead(hint.entry())));
    if (isCached) {
      slot.keepForRead();
    }
    return isCached;
  }

  private static Wanted wanted(Hint hint) {
    return switch (hint.kind()) {
      case VALUE -> Wanted.key(hint.prefix().bytes);
      case ENTRY -> Wanted.key(hint.entry().bytes);
      case LIST, MAP -> Wanted.prefix(hint.prefix().bytes);
      case KEY -> Wanted.firstRows(hint.prefix().bytes, MAX_KEY_ROWS);
    };
  }

  /** Nothing has been written or evicted since {@link #isCached} said no. */
  private void learn(Hint hint, byte[] stored) {
    switch (hint.kind()) {
      case VALUE -> learn(hint, ValueSlot::new, value -> value.learn(stored));
      case LIST -> learn(hint, ListSlot::new, list -> list.learn(List.of()));
      case MAP -> learn(hint, MapSlot::new, map -> map.learnAll(List.of()));
      case ENTRY -> learn(hint, MapSlot::new, map -> map.learnForRead(hint.entry(), stored));
      case KEY -> {}
    }
  }

  private <S extends Slot> void learn(
      Hint hint, BiFunction<CachedRows, CacheKey, S> create, Consumer<S> learn) {
    var slot = slot(hint.prefix(), create);
    learn.accept(slot);
    cache.count(slot);
  }

  /** See {@link Partition#prefetchRoom}. */
  public long prefetchRoom() {
    return remote.partition.prefetchRoom();
  }

  /** Throws if the ownership has ended. */
  public void check() {
    remote.check();
  }

  /** What has reached the partition since it was opened. */
  public long writtenBytes() {
    return remote.writtenBytes;
  }
}
