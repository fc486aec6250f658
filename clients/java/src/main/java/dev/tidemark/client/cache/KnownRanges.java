package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.PREFETCH_CREDIT_PASSES;

import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import dev.tidemark.client.Wire;
import java.util.HashMap;
import java.util.Map;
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
 * spans in one tree. A key may be in all three, and a write goes to each.
 *
 * <p>Where a method takes {@code dead}, no reader needs the rows written up to that stream time.
 */
public final class KnownRanges {

  /** One key, present or absent. */
  private static final class KnownKey extends EvictionClock.Entry {
    /** This object, its key, and its entry in the hash table. */
    private static final int OVERHEAD_BYTES = 104;

    final Prefix key;
    Row row;

    KnownKey(Prefix key, Row row) {
      this.key = key;
      this.row = row;
    }

    @Override
    public long sizeBytes() {
      // A write brings an array of its own for the same key.
      return OVERHEAD_BYTES + key.length + row.sizeBytes();
    }
  }

  /** Some known rows. {@code rest} is what their scan has left at a gap, or null for no gap. */
  public record Count(int rows, Range rest) {}

  private final boolean escaped;
  private final PartitionCounters counters;
  private final EvictionClock clock = new EvictionClock();
  private final Map<Prefix, KnownKey> keys = new HashMap<>();

  /** None is empty. */
  private final Map<Prefix, SpanIndex> byPrefix = new HashMap<>();

  private final SpanIndex ordered = new SpanIndex(this, null);
  private long sizeBytes;

  /** See {@link #keepLast}. */
  int keptRows = Integer.MAX_VALUE;

  /** See {@link #peek}. */
  private boolean isPeeking;

  public KnownRanges(Wire.Settings settings, PartitionCounters counters) {
    escaped = settings.getEscapedPrefix();
    this.counters = counters;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** The row of {@code key}, which has no value if it is absent. Null if that is not known. */
  public Row get(byte[] key) {
    var known = knownKey(key);
    if (known != null) {
      noteHit(known, known.row.sizeBytes());
      return known.row;
    }
    var span = spanOf(key);
    if (span == null) {
      return null;
    }
    var row = span.rows.get(key);
    noteHit(span, row == null ? 0 : row.sizeBytes());
    return row == null ? Row.ABSENT : row;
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
    var own = spansOfPrefix(range.start());
    var slice = own == null ? null : own.read(range, reverse, limit, dead);
    return slice != null ? slice : ordered.read(range, reverse, limit, dead);
  }

  /** What a scan of {@code range} has left when it comes to a gap. Null if it comes to none. */
  public Range skipKnown(Range range, boolean reverse) {
    var own = spansOfPrefix(range.start());
    return ordered.skipKnown(own == null ? range : own.skipKnown(range, reverse), reverse);
  }

  /**
   * Counts the rows that a scan of {@code range} finds before a gap, a span at a time. It stops at
   * the span that has row number {@code limit}, however many more are known.
   */
  public Count count(Range range, boolean reverse, int limit) {
    var own = spansOfPrefix(range.start());
    int rows = 0;
    while (range != null && rows < limit) {
      var span = own == null ? null : own.first(range, reverse);
      if (span == null && (span = ordered.first(range, reverse)) == null) {
        return new Count(rows, range);
      }
      if (isPeeking) {
        noteHit(span, 0);
      }
      rows += span.rows.position(range.end()) - span.rows.position(range.start());
      range = range.rest(span.range, reverse);
    }
    return new Count(rows, null);
  }

  /** Where the answers to reads within {@code prefix} go. That is null for any other read. */
  public SpanIndex spansFor(Prefix prefix) {
    if (!escaped
        || prefix == null
        || !prefix.isClosed()
        || !prefix.equals(Prefix.escaped(prefix.key))) {
      return ordered;
    }
    var spans = byPrefix.get(prefix);
    return spans != null ? spans : new SpanIndex(this, prefix);
  }

  /**
   * Reads take no more than the last {@code rows} of a declared prefix. As writes add to a span, it
   * then forgets those before, or a busy key's history would push other keys out.
   */
  public void keepLast(int rows) {
    keptRows = rows;
  }

  /** Applies a put or a delete wherever its key is known. */
  public void write(Row row, long dead) {
    var known = knownKey(row.key);
    if (known != null) {
      sizeBytes += row.sizeBytes() - known.row.sizeBytes();
      known.row = row;
    }
    var own = spansOfPrefix(row.key);
    if (own != null) {
      own.write(row, dead);
    }
    ordered.write(row, dead);
  }

  /** Takes in the present row of a key, or its absence. */
  public void learn(Row row, boolean isPrefetched) {
    var known = new KnownKey(new Prefix(row.key, row.key.length), row);
    if (keys.putIfAbsent(known.key, known) == null) {
      known.isPrefetched = isPrefetched;
      added(known);
    }
  }

  /** Takes in the present rows of a range within {@code prefix}, and returns where they went. */
  public SpanIndex learn(Slice slice, Prefix prefix, boolean isPrefetched) {
    var spans = spansFor(prefix);
    spans.learn(slice, isPrefetched);
    if (spans != ordered) {
      byPrefix.put(spans.prefix, spans);
    }
    return spans;
  }

  /** Evicts the spans that start in {@code range}. */
  public void forget(Range range, Prefix prefix) {
    spansFor(prefix).within(range).forEach(this::evict);
  }

  /** See {@link EvictionClock#advance}. */
  public void evict(int share) {
    clock.advance(share, this::evict);
  }

  private void evict(EvictionClock.Entry entry) {
    if (entry instanceof Span span) {
      span.index.remove(span);
      if (span.index.isEmpty()) {
        byPrefix.remove(span.index.prefix);
      }
    } else {
      removed(keys.remove(((KnownKey) entry).key));
    }
  }

  void noteHit(EvictionClock.Entry entry, long returnedBytes) {
    if (isPeeking) {
      entry.credit = Math.max(entry.credit, PREFETCH_CREDIT_PASSES);
    } else if (entry.isPrefetched) {
      entry.isPrefetched = false;
      entry.credit = 1;
      counters.usedPrefetches.increment();
    } else {
      entry.earn(returnedBytes);
    }
  }

  void added(EvictionClock.Entry entry) {
    entry.credit = entry.isPrefetched || isPeeking ? PREFETCH_CREDIT_PASSES : entry.credit;
    clock.add(entry);
    sizeBytes += entry.sizeBytes();
  }

  void resized(EvictionClock.Entry entry, long beforeBytes) {
    sizeBytes += entry.sizeBytes() - beforeBytes;
  }

  void removed(EvictionClock.Entry entry) {
    clock.remove(entry);
    sizeBytes -= entry.sizeBytes();
  }

  private KnownKey knownKey(byte[] key) {
    return keys.isEmpty() ? null : keys.get(new Prefix(key, key.length));
  }

  private SpanIndex spansOfPrefix(byte[] key) {
    return byPrefix.isEmpty() ? null : byPrefix.get(Prefix.escaped(key));
  }

  private Span spanOf(byte[] key) {
    var own = spansOfPrefix(key);
    var span = own == null ? null : own.spanOf(key);
    return span != null ? span : ordered.spanOf(key);
  }
}
