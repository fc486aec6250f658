package dev.tidemark.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The rows that an owner has in memory: its own writes above the floor, which are pinned, and its
 * cache, which is evictable. Both are in the same {@link CachedRange}s, so a write that becomes
 * durable stays cached. No I/O.
 */
final class Overlay {
  /** The ranges that one transaction wrote, and the bytes that it pinned. */
  record Sealed(long transaction, List<CachedRange> spans, long pinnedBytes) {}

  private final boolean escaped;
  private final long retentionMs;
  private final Map<Prefix, CachedRange> spans = new HashMap<>();

  /** The ranges that are a {@link CachedRange#isSecondary}. */
  private final Map<Prefix, CachedRange> secondaries = new HashMap<>();

  /** A bitmap of the prefix lengths that those have had. */
  private long secondaryLengths;

  /** Every range, in CLOCK order. */
  private final ArrayDeque<CachedRange> clock = new ArrayDeque<>();

  /** The ranges with writes above the floor, sorted. Null until a scan needs it. */
  private TreeSet<Prefix> written;

  private List<CachedRange> open = new ArrayList<>();
  private long openBytes;
  private long transaction = 1;

  /** Transactions up to this are below the floor. */
  private long durable;

  final PageCache pages;
  long time;
  private long sizeBytes;

  Overlay(Wire.Settings settings, long time, PageCache pages) {
    escaped = settings.getEscapedPrefix();
    retentionMs = settings.getRetentionMs();
    this.time = time;
    this.pages = pages;
  }

  long sizeBytes() {
    return sizeBytes + pages.sizeBytes;
  }

  Prefix prefix(byte[] key) {
    return escaped ? Prefix.escaped(key) : new Prefix(key, key.length);
  }

  boolean isSingle(Prefix prefix) {
    return !escaped || !prefix.isClosed();
  }

  /** The cached range of {@code prefix}, or null. */
  CachedRange find(Prefix prefix) {
    return spans.get(prefix);
  }

  /** The cached range of {@code prefix}, created if absent. It keeps the prefix's array. */
  CachedRange span(Prefix prefix, boolean isSecondary) {
    var map = isSecondary ? secondaries : spans;
    var span = map.get(prefix);
    if (span == null) {
      span = new CachedRange(prefix, !isSecondary && isSingle(prefix), isSecondary);
      map.put(span, span);
      secondaryLengths |= isSecondary ? 1L << prefix.length : 0;
      clock.add(span);
      sizeBytes += span.sizeBytes;
    }
    return span;
  }

  static boolean canCopy(byte[] prefix) {
    return prefix.length > 0 && prefix.length < Long.SIZE;
  }

  /** Rows written up to this stream time are gone. */
  long expired() {
    // The retention is unsigned, so a negative one is longer than any stream time.
    return retentionMs <= 0 ? -1 : time - retentionMs;
  }

  void put(byte[] key, byte[] value, long timestamp) {
    time = Math.max(time, timestamp);
    var span = span(prefix(key), false);
    long before = span.sizeBytes;
    var row = new Row(span.single ? span.key : key, value, time, transaction);
    span.put(row);
    sizeBytes += span.sizeBytes - before;
    boolean wasDurable = span.transaction <= durable;
    openBytes +=
        wasDurable
            ? CachedRange.OVERHEAD_BYTES + row.sizeBytes()
            : Math.max(0, span.sizeBytes - before);
    if (wasDurable && written != null) {
      written.add(span);
    }
    if (span.transaction != transaction) {
      span.transaction = transaction;
      open.add(span);
    }
    updateSecondaries(row);
    pages.put(row);
  }

  private void updateSecondaries(Row row) {
    for (long left = secondaryLengths; left != 0; left &= left - 1) {
      int length = Long.numberOfTrailingZeros(left);
      var isSecondary =
          length > row.key.length ? null : secondaries.get(new Prefix(row.key, length));
      if (isSecondary != null && isSecondary.knownFrom != null) {
        sizeBytes -= isSecondary.sizeBytes;
        isSecondary.put(row);
        sizeBytes += isSecondary.sizeBytes;
      }
    }
  }

  void learn(CachedRange span, byte[] from, Row[] stored) {
    sizeBytes -= span.sizeBytes;
    span.learn(from, stored);
    sizeBytes += span.sizeBytes;
  }

  /** Ends the open transaction. */
  Sealed seal() {
    var sealed = new Sealed(transaction++, open, openBytes);
    open = new ArrayList<>();
    openBytes = 0;
    return sealed;
  }

  /** The floor has passed {@code sealed}, and all transactions up to {@code last}. */
  void release(Sealed sealed, long last) {
    durable = last;
    for (var span : sealed.spans) {
      if (span.evicted) {
        continue;
      }
      if (span.transaction <= durable && written != null) {
        written.remove(span);
      }
      // A hot range is in many transactions, and is pruned once for all that are released together.
      if (!span.single && span.pruned < durable) {
        prune(span);
      }
    }
  }

  private void prune(CachedRange span) {
    sizeBytes -= span.sizeBytes;
    span.prune(durable, expired());
    sizeBytes += span.sizeBytes;
  }

  /**
   * CLOCK eviction: visits 1/{@code share} of the ranges, and evicts those not read since the last
   * visit.
   */
  void evict(int share) {
    pages.evict(share, !open.isEmpty());
    for (int count = Math.min(clock.size() / share + 1, clock.size()); count > 0; count--) {
      var span = clock.remove();
      boolean stays = span.referenced || span.fetch != null;
      span.referenced = false;
      if (!stays && span.transaction <= durable) {
        (span.isSecondary ? secondaries : spans).remove(span);
        span.evicted = true;
        sizeBytes -= span.sizeBytes;
        if (written != null && !span.isSecondary) {
          written.remove(span);
        }
        continue;
      }
      if (!stays && !span.single && span.knownFrom != null) {
        shrink(span);
      }
      clock.add(span);
    }
  }

  /** A range that is written continuously never becomes durable as a whole. */
  private void shrink(CachedRange span) {
    span.shrinking = span.erased > durable;
    if (!span.shrinking) {
      span.knownFrom = null;
      prune(span);
    }
  }

  /**
   * Applies the owner's writes to the rows that a node returned for {@code range} at or above the
   * floor.
   */
  List<Row> layOver(Range range, Row[] stored) {
    if (written == null) {
      written = new TreeSet<>();
      clock.stream().filter(span -> span.transaction > durable).forEach(written::add);
    }
    var own = new ArrayList<Row>();
    for (var prefix : written.tailSet(prefix(range.start()))) {
      var span = (CachedRange) prefix;
      var end = range.end();
      if (end != null
          && Arrays.compareUnsigned(span.key, 0, span.length, end, 0, end.length) >= 0) {
        break;
      }
      int to = end == null ? span.count : span.position(end);
      own.addAll(Arrays.asList(span.rows).subList(span.position(range.start()), to));
    }
    var rows = new ArrayList<Row>(own.size() + stored.length);
    int next = 0;
    for (var row : stored) {
      while (next < own.size() && Range.compare(own.get(next).key, row.key) < 0) {
        rows.add(own.get(next++));
      }
      var span = spans.get(prefix(row.key));
      if (span == null || !written.contains(span) || !span.knows(row.key)) {
        rows.add(row);
      }
    }
    rows.addAll(own.subList(next, own.size()));
    return rows;
  }
}
