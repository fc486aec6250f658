package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MIN_DROPPED_ROWS;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Spans that do not overlap, in key order. It joins small neighbours, and splits a large span. */
public final class SpanIndex {
  private final KnownRanges cache;

  /** The declared prefix that has all its spans, or null if they may lie anywhere. */
  final Prefix prefix;

  /** By their starts. */
  private final TreeMap<byte[], Span> spans = new TreeMap<>(Range::compare);

  SpanIndex(KnownRanges cache, Prefix prefix) {
    this.cache = cache;
    this.prefix = prefix;
  }

  boolean isEmpty() {
    return spans.isEmpty();
  }

  /** The span that has {@code key}, or null. */
  Span spanOf(byte[] key) {
    var span = value(spans.floorEntry(key));
    return span != null && span.range.contains(key) ? span : null;
  }

  /** A scan's first rows, up to {@code limit} or a gap. Null if it starts in a gap. */
  Slice read(Range range, boolean reverse, int limit, long dead) {
    var span = first(range, reverse);
    if (span == null) {
      return null;
    }
    var found = new ArrayList<Row>();
    for (var unread = range; ; ) {
      if (!copy(span, unread, reverse, limit, dead, found)) {
        return new Slice(range, reverse, found).first(limit);
      }
      unread = unread.rest(span.range, reverse);
      var next = unread == null || found.size() == limit ? null : first(unread, reverse);
      if (next == null) {
        return new Slice(range.before(unread, reverse), reverse, found);
      }
      // So that the next read of a queue's head steps over one span, and not all that were emptied.
      span = span.rows.count() > 0 ? next : reverse ? join(next, span) : join(span, next);
    }
  }

  /** Fills {@code found} up to {@code limit}. Returns whether that took all of {@code range}. */
  private boolean copy(
      Span span, Range range, boolean reverse, int limit, long dead, List<Row> found) {
    int from = span.rows.position(range.start());
    int to = span.rows.position(range.end());
    long returnedBytes = 0;
    boolean hasDeadRows = false;
    while (from < to && found.size() < limit) {
      var row = span.rows.at(reverse ? --to : from++);
      if (row.written <= dead) {
        hasDeadRows = true;
      } else {
        found.add(row);
        returnedBytes += row.sizeBytes();
      }
    }
    if (hasDeadRows) {
      removeDeadRows(span, dead);
    }
    cache.noteHit(span, returnedBytes);
    return from == to;
  }

  /** What a scan of {@code range} has left when it comes to its first gap. Null if it has none. */
  Range skipKnown(Range range, boolean reverse) {
    for (Span span; range != null && (span = first(range, reverse)) != null; ) {
      range = range.rest(span.range, reverse);
    }
    return range;
  }

  /** The part of {@code range} before the next span, for a scan that starts in a gap. */
  public Range gap(Range range, boolean reverse) {
    if (reverse) {
      var below = lastBelow(range.end());
      return below == null ? range : range.intersection(new Range(below.range.end(), null));
    }
    return range.intersection(new Range(range.start(), spans.higherKey(range.start())));
  }

  /** The spans that start in {@code range}. */
  List<Span> within(Range range) {
    var from = spans.tailMap(range.start(), true);
    return List.copyOf((range.end() == null ? from : from.headMap(range.end())).values());
  }

  /** The span that ends at {@code bound}, or null. */
  public Span endingAt(byte[] bound) {
    var span = bound == null ? null : lastBelow(bound);
    return span != null && span.range.endsAt(bound) ? span : null;
  }

  /** The span that starts at {@code bound}, or null. */
  public Span startingAt(byte[] bound) {
    return bound == null ? null : spans.get(bound);
  }

  /** Applies a put or a delete, if its key is in a span. */
  void write(Row row, long dead) {
    var span = spanOf(row.key);
    if (span == null) {
      return;
    }
    // Windows expire from the bottom, where no read comes any more.
    if (span.rows.count() > 0 && span.rows.at(0).written <= dead) {
      removeDeadRows(span, dead);
    }
    long before = span.sizeBytes();
    if (row.value == null) {
      span.rows.remove(row.key);
    } else {
      span.rows.put(row);
      dropOldRows(span);
    }
    cache.resized(span, before);
    splitIfLarge(span, true);
  }

  /** See {@link KnownRanges#keepLast}. It waits for a few to be over, since it moves the others. */
  private void dropOldRows(Span span) {
    int overRows = span.rows.count() - cache.keptRows;
    if (prefix != null && overRows >= Math.max(MIN_DROPPED_ROWS, cache.keptRows / 2)) {
      spans.remove(span.range.start());
      span.range = new Range(span.rows.at(overRows).key, span.range.end());
      span.rows.removeIf(row -> !span.range.contains(row.key));
      spans.put(span.range.start(), span);
    }
  }

  /** Takes in the present rows of a range. They fill its gaps: its spans have the same rows. */
  void learn(Slice slice, boolean isPrefetched) {
    var rows = slice.rows();
    if (slice.reverse()) {
      rows = new ArrayList<>(rows);
      Collections.reverse(rows);
    }
    int to = 0;
    for (var rest = skipKnown(slice.range(), false); rest != null; ) {
      var gap = gap(rest, false);
      while (to < rows.size() && Range.compare(rows.get(to).key, gap.start()) < 0) {
        to++;
      }
      int from = to;
      while (to < rows.size() && gap.contains(rows.get(to).key)) {
        to++;
      }
      var span = new Span(this, gap);
      span.rows.append(rows.subList(from, to));
      span.isPrefetched = isPrefetched;
      fill(span, slice.reverse());
      rest = skipKnown(rest.rest(gap, false), false);
    }
  }

  private void fill(Span span, boolean reverse) {
    var lower = endingAt(span.range.start());
    var upper = startingAt(span.range.end());
    add(span);
    if (upper != null && span.shouldJoin(upper)) {
      join(span, upper);
    }
    splitIfLarge(lower != null && lower.shouldJoin(span) ? join(lower, span) : span, reverse);
  }

  /** The span that a scan of {@code range} starts in, or null. */
  Span first(Range range, boolean reverse) {
    if (!reverse) {
      return spanOf(range.start());
    }
    var span = lastBelow(range.end());
    return span != null && span.range.reaches(range.end()) ? span : null;
  }

  /** The last span that starts below {@code bound}, which is null for no end. */
  private Span lastBelow(byte[] bound) {
    return value(bound == null ? spans.lastEntry() : spans.lowerEntry(bound));
  }

  private static Span value(Map.Entry<byte[], Span> entry) {
    return entry == null ? null : entry.getValue();
  }

  private void removeDeadRows(Span span, long dead) {
    long before = span.sizeBytes();
    span.rows.removeIf(row -> row.written <= dead);
    cache.resized(span, before);
  }

  /** Returns {@code lower}, which has taken in {@code upper}. */
  private Span join(Span lower, Span upper) {
    if (!lower.range.endsAt(upper.range.start())) {
      throw new IllegalStateException("the gap between two spans would become known");
    }
    remove(upper);
    long before = lower.sizeBytes();
    lower.join(upper);
    cache.resized(lower, before);
    return lower;
  }

  /** If it was prefetched, the part at which a scan in that direction starts still counts as so. */
  private void splitIfLarge(Span span, boolean reverse) {
    if (span.isTooLarge()) {
      long before = span.sizeBytes();
      var upper = span.split();
      cache.resized(span, before);
      upper.isPrefetched = reverse && span.isPrefetched;
      span.isPrefetched &= !reverse;
      splitIfLarge(span, reverse);
      add(upper);
      splitIfLarge(upper, reverse);
    }
  }

  private void add(Span span) {
    spans.put(span.range.start(), span);
    cache.added(span);
  }

  void remove(Span span) {
    spans.remove(span.range.start());
    cache.removed(span);
  }
}
