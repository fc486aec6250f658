package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MAX_EXPECTED_WRITE_BYTES;
import static dev.tidemark.client.cache.Constants.PREFETCH_CREDIT_PASSES;

import dev.tidemark.client.KeyRules;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import dev.tidemark.client.pages.PagePool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The cache: what the owner has read lately, and can answer without a node. No I/O.
 *
 * <p>A partition has one writer, so all the live rows between two bounds stay known once they are,
 * as long as each write is applied to them. They answer any read inside those bounds, and a delete
 * leaves nothing to step over. Nothing here is pinned, since the {@link Overlay} has the writes
 * too.
 *
 * <p>Single keys are in a hash table, the spans of each declared prefix in another, and all other
 * spans in one tree. A key may be in all three, and a write goes to each. All rows are off the
 * heap, in one {@link EntryLog}, and reads return copies.
 *
 * <p>A family's rows are read by their prefixes, so it needs no tree to know that it began empty.
 * Until its first eviction it takes in every write, and what it lacks does not exist.
 *
 * <p>Where a method takes {@code dead}, no reader needs the rows written up to that stream time.
 */
public final class KnownRanges {

  /** Some known rows. {@code rest} is what their scan has left at a gap, or null for no gap. */
  public record Count(int rows, Range rest) {}

  final KeyRules rules;
  private final PartitionCounters counters;
  final EntryLog log;
  private final KnownKeys keys;
  private final SpanDirectory spans;

  /** The room that a new span of a prefix leaves, since a write mostly follows a read. */
  int expectedWriteBytes;

  /** See {@link #keepLast}. */
  int keptRows = Integer.MAX_VALUE;

  /** See {@link #peek}. */
  private boolean isPeeking;

  /** It has each of a family's rows, unless that lies in a gap beside its prefix's spans. */
  private boolean isComplete;

  public KnownRanges(KeyRules rules, PartitionCounters counters, PagePool pool) {
    this.rules = rules;
    this.counters = counters;
    log = new EntryLog(pool, new Entries());
    keys = new KnownKeys(pool, log);
    spans = new SpanDirectory(this, pool);
  }

  /** The partition is empty, and so is wholly known until something is evicted. */
  public void learnAllEmpty() {
    if (rules.isFamily) {
      isComplete = true;
    } else {
      learn(new Slice(Range.ALL, false, List.of()), null, false);
    }
  }

  /** The memory that it holds. */
  public long sizeBytes() {
    return log.bytes.sizeBytes() + keys.table.sizeBytes() + spans.sizeBytes();
  }

  /** The part of that which its entries take. */
  public long entryBytes() {
    return log.liveBytes() + spans.heapBytes;
  }

  /** The row of {@code key}, which has no value if it is absent. Null if that is not known. */
  public Row get(byte[] key) {
    long entry = keys.find(key);
    if (entry != EntryTable.NONE) {
      var row = keys.row(entry, key);
      noteHit(entry, row.sizeBytes());
      return row;
    }
    var own = spansOfPrefix(key);
    var span = spanOf(own, key);
    if (span == null) {
      return isComplete && (own == null || own.isEmpty()) ? Row.ABSENT : null;
    }
    int at = span.rows.search(key);
    var row = at < 0 ? Row.ABSENT : span.rows.rowAt(at, key);
    noteHit(span.rows.address, at < 0 ? 0 : row.sizeBytes());
    return row;
  }

  /** Whether {@code key} is known. If so it waits for its read, as if it had been prefetched. */
  public boolean expect(byte[] key) {
    long entry = keys.find(key);
    if (entry == EntryTable.NONE) {
      var span = spanOf(spansOfPrefix(key), key);
      if (span == null) {
        return false;
      }
      entry = span.rows.address;
    }
    keepForRead(entry);
    return true;
  }

  /**
   * Runs a {@code lookup} that only foretells a read. What it finds waits for that read as if it
   * had been prefetched.
   */
  public <T> T peek(Supplier<T> lookup) {
    isPeeking = true;
    try {
      return lookup.get();
    } finally {
      isPeeking = false;
    }
  }

  /** A scan's first rows, up to {@code limit} or a gap. Null if it starts in a gap. */
  public Slice read(Range range, boolean reverse, int limit, long dead) {
    return read(range, reverse, limit, Long.MAX_VALUE, dead);
  }

  /** The same, but it goes on to no further span once it has copied {@code limitBytes}. */
  public Slice read(Range range, boolean reverse, int limit, long limitBytes, long dead) {
    var own = spansOfPrefix(range.start());
    if (isKnownEmpty(own, range)) {
      return new Slice(range, reverse, new ArrayList<>());
    }
    var slice = own == null ? null : own.read(range, reverse, limit, limitBytes, dead);
    return slice != null
        ? slice
        : spans.ordered.read(range, reverse, limit, limitBytes, deadAnywhere(dead));
  }

  /** Whether the range lies in a prefix that a complete cache has nothing of. */
  private boolean isKnownEmpty(SpanIndex own, Range range) {
    var prefix = isComplete && (own == null || own.isEmpty()) ? rules.declaredPrefix(range) : null;
    return prefix != null && rowWithoutSuffix(prefix).isEmpty();
  }

  /** That is among the single keys. */
  private List<Row> rowWithoutSuffix(Prefix prefix) {
    var key = Arrays.copyOf(prefix.key, prefix.length);
    long entry = keys.find(key);
    var row = entry == EntryTable.NONE ? Row.ABSENT : keys.row(entry, key);
    return row.value == null ? List.of() : List.of(row);
  }

  /** A family's ordered spans have rows of several members, and {@code dead} is only one's. */
  private long deadAnywhere(long dead) {
    return rules.isFamily ? KeyRules.NEVER : dead;
  }

  /** What a scan of {@code range} has left when it comes to a gap. Null if it comes to none. */
  public Range skipKnown(Range range, boolean reverse) {
    var own = spansOfPrefix(range.start());
    return spans.ordered.skipKnown(own == null ? range : own.skipKnown(range, reverse), reverse);
  }

  /**
   * Counts the rows that a scan of {@code range} finds before a gap, a span at a time. It stops at
   * the span that has row number {@code limit}, however many more are known.
   */
  public Count count(Range range, boolean reverse, int limit) {
    var own = spansOfPrefix(range.start());
    if (isKnownEmpty(own, range)) {
      return new Count(0, null);
    }
    int rows = 0;
    while (range != null && rows < limit) {
      var span = own == null ? null : own.first(range, reverse);
      if (span == null && (span = spans.ordered.first(range, reverse)) == null) {
        return new Count(rows, range);
      }
      if (isPeeking) {
        keepForRead(span.rows.address);
      }
      rows += span.rows.position(range.end()) - span.rows.position(range.start());
      range = range.rest(span.range, reverse);
    }
    return new Count(rows, null);
  }

  /**
   * Where the answers to reads within {@code prefix} go. That is null for any other read. The
   * result is valid until the cache is next called.
   */
  public SpanIndex spansFor(Prefix prefix) {
    if (prefix == null || rules.isSingle(prefix) || !prefix.equals(rules.prefix(prefix.key))) {
      return spans.ordered;
    }
    return spans.of(prefix);
  }

  /**
   * Reads take no more than the last {@code rows} of a declared prefix. As writes add to a span, it
   * then forgets those before, or a busy key's history would push other keys out.
   */
  public void keepLast(int rows) {
    // In a family, other members may be read in another way.
    keptRows = rules.isFamily ? Integer.MAX_VALUE : rows;
  }

  /** Applies a put or a delete wherever its key is known. */
  public void write(Row row, long dead) {
    log.compact();
    var prefix = rules.isFamily ? rules.prefix(row.key) : null;
    boolean standsAlone = prefix != null && rules.standsAlone(prefix);
    writeSingle(row, standsAlone);
    var own = prefix == null ? spansOfPrefix(row.key) : spansOfDeclared(prefix);
    if (isComplete && !standsAlone && row.value != null && (own == null || own.isEmpty())) {
      expectedWriteBytes = SpanEntry.sizeOf(row);
      own = learn(new Slice(whole(prefix), false, rowWithoutSuffix(prefix)), prefix, false);
    }
    if (own != null) {
      own.write(row, dead);
    }
    if (own != null && isComplete && row.value == null) {
      own.forgetIfAllEmpty();
    }
    if (own != null && row.value != null) {
      int size = SpanEntry.sizeOf(row);
      expectedWriteBytes = size <= MAX_EXPECTED_WRITE_BYTES ? size : 0;
    }
    spans.ordered.write(row, deadAnywhere(dead));
  }

  /** A family's row that {@code standsAlone} is always taken in, since that costs little. */
  private void writeSingle(Row row, boolean standsAlone) {
    long entry = keys.find(row.key);
    if (entry == EntryTable.NONE) {
      if (standsAlone && row.value != null) {
        keys.add(row);
      }
    } else if (isComplete && standsAlone && row.value == null) {
      keys.table.remove(entry);
      log.free(entry);
    } else {
      keys.replace(entry, row);
    }
  }

  private static Range whole(Prefix prefix) {
    return new Range(Arrays.copyOf(prefix.key, prefix.length), prefix.end());
  }

  /** Takes in the present row of a key, or its absence. */
  public void learn(Row row, boolean isPrefetched) {
    if (keys.find(row.key) == EntryTable.NONE) {
      long entry = keys.add(row);
      added(entry, isPrefetched);
      log.setPrefetched(entry, isPrefetched);
    }
  }

  /** Takes in the present rows of a range within {@code prefix}. Returns {@link #spansFor} that. */
  public SpanIndex learn(Slice slice, Prefix prefix, boolean isPrefetched) {
    log.compact();
    var index = spansFor(prefix);
    index.learn(slice, isPrefetched);
    return index;
  }

  /** Takes in that a declared prefix has no rows. Within a {@link #peek}, that is a prefetch. */
  public void learnEmpty(Prefix prefix) {
    learn(new Slice(whole(prefix), false, List.of()), prefix, isPeeking);
    if (isPeeking) {
      counters.prefetches.increment();
    }
  }

  /** Evicts the spans that start in {@code range}. */
  public void forget(Range range, Prefix prefix) {
    isComplete = false;
    spansFor(prefix).forget(range);
    log.compact();
  }

  /** See {@link EntryLog#advance}. */
  public void evict(int share) {
    log.advance(share);
  }

  /** Forgets all, and gives its memory back. */
  public void clear() {
    isComplete = false;
    keys.table.clear();
    spans.clear();
    log.clear();
  }

  void noteHit(long entry, long returnedBytes) {
    if (isPeeking) {
      keepForRead(entry);
    } else if (log.isPrefetched(entry)) {
      log.setPrefetched(entry, false);
      log.setCredit(entry, 0);
      counters.usedPrefetches.increment();
    } else {
      log.earn(entry, returnedBytes);
    }
  }

  void added(long entry, boolean isPrefetched) {
    if (isPrefetched || isPeeking) {
      keepForRead(entry);
    }
  }

  private void keepForRead(long entry) {
    log.setCredit(entry, Math.max(log.credit(entry), PREFETCH_CREDIT_PASSES));
  }

  /** Null if {@code key} has no declared prefix, or none has spans. */
  private SpanIndex spansOfPrefix(byte[] key) {
    return spans.hasPrefixes() ? spansOfDeclared(rules.prefix(key)) : null;
  }

  private SpanIndex spansOfDeclared(Prefix prefix) {
    return spans.hasPrefixes() && !rules.isSingle(prefix) ? spans.of(prefix) : null;
  }

  private Span spanOf(SpanIndex own, byte[] key) {
    var span = own == null ? null : own.spanOf(key);
    return span != null ? span : spans.ordered.spanOf(key);
  }

  private final class Entries implements EntryLog.Index {
    @Override
    public void moved(long from, long to) {
      if (log.kind(to) == EntryLog.Kind.KEY) {
        keys.table.move(from, to);
      } else {
        spans.moved(from, to);
      }
    }

    @Override
    public void evict(long entry) {
      isComplete = false;
      if (log.kind(entry) == EntryLog.Kind.KEY) {
        keys.table.remove(entry);
        log.free(entry);
      } else {
        spans.evict(entry);
      }
    }
  }
}
