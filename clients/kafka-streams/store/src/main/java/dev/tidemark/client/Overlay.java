package dev.tidemark.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The rows that an owner has in memory: its own writes above the floor, which must stay, and its
 * cache, which may go. They are the same spans, so a write that becomes durable is cached. No I/O.
 */
final class Overlay {
  /** The spans that one transaction wrote, and the memory that it made them keep. */
  record Sealed(long transaction, List<Span> spans, long pinnedBytes) {}

  private final boolean escaped;
  private final long retentionMs;
  private final Map<Prefix, Span> spans = new HashMap<>();

  /** The spans that are a {@link Span#copy}. */
  private final Map<Prefix, Span> copies = new HashMap<>();

  /** A bit for each length that a copy's prefix has had. */
  private long copyLengths;

  /** Every span, in the order in which they come up for eviction. */
  private final ArrayDeque<Span> clock = new ArrayDeque<>();

  /** The spans with writes above the floor, in order. Null until a scan needs it. */
  private TreeSet<Prefix> written;

  private List<Span> open = new ArrayList<>();
  private long openBytes;
  private long transaction = 1;

  /** Transactions up to this are below the floor. */
  private long durable;

  final Pages pages;
  long time;
  private long sizeBytes;

  Overlay(Wire.Settings settings, long time, Pages pages) {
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

  /** The span of {@code prefix}, or null. */
  Span find(Prefix prefix) {
    return spans.get(prefix);
  }

  /** The span of {@code prefix}, made if need be. It keeps the prefix's array. */
  Span span(Prefix prefix, boolean copy) {
    var map = copy ? copies : spans;
    var span = map.get(prefix);
    if (span == null) {
      span = new Span(prefix, !copy && isSingle(prefix), copy);
      map.put(span, span);
      copyLengths |= copy ? 1L << prefix.length : 0;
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
        wasDurable ? Span.OVERHEAD_BYTES + row.sizeBytes() : Math.max(0, span.sizeBytes - before);
    if (wasDurable && written != null) {
      written.add(span);
    }
    if (span.transaction != transaction) {
      span.transaction = transaction;
      open.add(span);
    }
    updateCopies(row);
    pages.put(row);
  }

  private void updateCopies(Row row) {
    for (long left = copyLengths; left != 0; left &= left - 1) {
      int length = Long.numberOfTrailingZeros(left);
      var copy = length > row.key.length ? null : copies.get(new Prefix(row.key, length));
      if (copy != null && copy.knownFrom != null) {
        sizeBytes -= copy.sizeBytes;
        copy.put(row);
        sizeBytes += copy.sizeBytes;
      }
    }
  }

  void learn(Span span, byte[] from, Row[] stored) {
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
      // A busy span is in many transactions, and is pruned once for all that leave together.
      if (!span.single && span.pruned < durable) {
        prune(span);
      }
    }
  }

  private void prune(Span span) {
    sizeBytes -= span.sizeBytes;
    span.prune(durable, expired());
    sizeBytes += span.sizeBytes;
  }

  /**
   * Looks at one {@code share} of the spans, and forgets those that were not read since last time.
   */
  void evict(int share) {
    pages.evict(share, !open.isEmpty());
    for (int count = Math.min(clock.size() / share + 1, clock.size()); count > 0; count--) {
      var span = clock.remove();
      boolean stays = span.referenced || span.fetch != null;
      span.referenced = false;
      if (!stays && span.transaction <= durable) {
        (span.copy ? copies : spans).remove(span);
        span.evicted = true;
        sizeBytes -= span.sizeBytes;
        if (written != null && !span.copy) {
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

  /** A span that is always being written never becomes durable as a whole. */
  private void shrink(Span span) {
    span.shrinking = span.erased > durable;
    if (!span.shrinking) {
      span.knownFrom = null;
      prune(span);
    }
  }

  /** The rows of {@code range} now, given those that a node has at the floor or above. */
  List<Row> layOver(Range range, Row[] stored) {
    if (written == null) {
      written = new TreeSet<>();
      clock.stream().filter(span -> span.transaction > durable).forEach(written::add);
    }
    var own = new ArrayList<Row>();
    for (var prefix : written.tailSet(prefix(range.start()))) {
      var span = (Span) prefix;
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
