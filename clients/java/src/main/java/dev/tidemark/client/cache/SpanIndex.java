package dev.tidemark.client.cache;

import static dev.tidemark.client.cache.Constants.MAX_SPAN_BYTES;
import static dev.tidemark.client.cache.Constants.MIN_DROPPED_ROWS;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Spans that do not overlap, in key order. It joins small neighbours, and splits a large span. */
public final class SpanIndex {
  private final KnownRanges cache;

  /** The declared prefix that has all its spans, or null if they may lie anywhere. */
  final Prefix prefix;

  final SpanMap spans;

  SpanIndex(KnownRanges cache, SpanDirectory directory, Prefix prefix) {
    this.cache = cache;
    this.prefix = prefix;
    spans = new SpanMap(directory, this);
  }

  /** The span that has {@code key}, or null. */
  Span spanOf(byte[] key) {
    return spans.containing(key);
  }

  boolean isEmpty() {
    return spans.lower(null) == null;
  }

  /** Removes a declared prefix's one span, if that says only that the prefix has no rows. */
  void forgetIfAllEmpty() {
    var span = spans.lower(null);
    if (span != null
        && span.rows.count == 0
        && span.range.start().length == prefix.length
        && span.range.endsAt(prefix.end())) {
      remove(span);
    }
  }

  /** See {@link KnownRanges#read}. */
  Slice read(Range range, boolean reverse, int limit, long limitBytes, long dead) {
    var span = first(range, reverse);
    if (span == null) {
      return null;
    }
    var found = new ArrayList<Row>();
    for (var unread = range; ; ) {
      int before = found.size();
      if (!copy(span, unread, reverse, limit, dead, found)) {
        return new Slice(range, reverse, found).first(limit);
      }
      unread = unread.rest(span.range, reverse);
      for (int at = before; unread != null && at < found.size(); at++) {
        limitBytes -= found.get(at).sizeBytes();
      }
      var next =
          unread == null || found.size() == limit || limitBytes <= 0
              ? null
              : first(unread, reverse);
      if (next == null) {
        return new Slice(range.before(unread, reverse), reverse, found);
      }
      // So that the next read of a queue's head steps over one span, and not all that were emptied.
      span = span.rows.count > 0 ? next : reverse ? join(next, span) : join(span, next);
    }
  }

  /** Fills {@code found} up to {@code limit}. Returns whether that took all of {@code range}. */
  private boolean copy(
      Span span, Range range, boolean reverse, int limit, long dead, List<Row> found) {
    int from = span.rows.position(range.start());
    int to = span.rows.position(range.end());
    int wanted = Math.min(to - from, limit - found.size());
    if (wanted > 1) {
      span.rows.preload(reverse ? to - wanted : from, reverse ? to : from + wanted);
    }
    long returnedBytes = 0;
    boolean hasDeadRows = false;
    while (from < to && found.size() < limit) {
      int at = reverse ? --to : from++;
      if (span.rows.writtenAt(at) <= dead) {
        hasDeadRows = true;
      } else {
        var row = span.rows.rowAt(at, span.rows.keyAt(at));
        found.add(row);
        returnedBytes += row.sizeBytes();
      }
    }
    if (hasDeadRows) {
      span.removeDeadRows(dead);
    }
    cache.noteHit(span.rows.address, returnedBytes);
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
      var below = spans.lower(range.end());
      return below == null ? range : range.intersection(new Range(below.range.end(), null));
    }
    var above = spans.higher(range.start());
    return above == null
        ? range
        : range.intersection(new Range(range.start(), above.range.start()));
  }

  /** Removes the spans that start in {@code range}. */
  void forget(Range range) {
    for (Span span;
        (span = spans.lower(range.end())) != null && range.contains(span.range.start()); ) {
      remove(span);
    }
  }

  /** The span that ends at {@code bound}, or null. */
  public Span endingAt(byte[] bound) {
    var span = bound == null ? null : spans.lower(bound);
    return span != null && span.range.endsAt(bound) ? span : null;
  }

  /** The span that starts at {@code bound}, or null. */
  public Span startingAt(byte[] bound) {
    var span = bound == null ? null : spans.floor(bound);
    return span != null && Arrays.equals(span.range.start(), bound) ? span : null;
  }

  /** Applies a put or a delete, if its key is in a span. */
  void write(Row row, long dead) {
    var span = spanOf(row.key);
    if (span == null) {
      return;
    }
    // Windows expire from the bottom, where no read comes any more.
    if (span.rows.count > 0 && span.rows.writtenAt(0) <= dead) {
      span.removeDeadRows(dead);
    }
    if (row.value != null) {
      dropOldRows(span, row);
    }
    span.write(row);
    if (row.value != null) {
      splitIfLarge(span);
    }
  }

  /**
   * See {@link KnownRanges#keepLast}. This moves the other rows, so it waits until a few are over,
   * or until the span would have to grow for {@code put}.
   */
  private void dropOldRows(Span span, Row put) {
    var rows = span.rows;
    if (prefix == null || rows.count <= cache.keptRows) {
      return;
    }
    int at = rows.search(put.key);
    // The span must keep a row, and the put's key.
    int overRows = rows.count - cache.keptRows + (at < 0 ? 1 : 0);
    overRows = Math.min(overRows, at < 0 ? -at - 2 : at);
    int leastRows = rows.hasRoomFor(put) ? Math.max(MIN_DROPPED_ROWS, cache.keptRows / 2) : 1;
    if (overRows >= leastRows) {
      span.dropFirst(overRows);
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
      fill(gap, rows.subList(from, to), slice.reverse(), isPrefetched, isPrefetched);
      rest = skipKnown(rest.rest(gap, false), false);
    }
  }

  /**
   * Makes spans of a gap. Of those that are prefetched, only the one at which a scan starts {@code
   * isCounted} as used when it is read.
   */
  private void fill(
      Range gap, List<Row> rows, boolean reverse, boolean isPrefetched, boolean isCounted) {
    long rowBytes = 0;
    for (var row : rows) {
      rowBytes += SpanEntry.sizeOf(row);
    }
    if (rowBytes > MAX_SPAN_BYTES && rows.size() > 1) {
      int half = rows.size() / 2;
      var middle = rows.get(half).key;
      fill(
          new Range(gap.start(), middle),
          rows.subList(0, half),
          reverse,
          isPrefetched,
          isCounted && !reverse);
      fill(
          new Range(middle, gap.end()),
          rows.subList(half, rows.size()),
          reverse,
          isPrefetched,
          isCounted && reverse);
      return;
    }
    var draft = new SpanEntry.Draft(gap, (int) rowBytes);
    rows.forEach(draft::add);
    var span = new Span(this, cache.log, draft, prefix == null ? 0 : cache.expectedWriteBytes);
    cache.added(span.rows.address, isPrefetched);
    cache.log.setPrefetched(span.rows.address, isCounted);
    var lower = endingAt(gap.start());
    var upper = startingAt(gap.end());
    spans.add(span);
    if (upper != null && span.shouldJoin(upper)) {
      join(span, upper);
    }
    if (lower != null && lower.shouldJoin(span)) {
      join(lower, span);
    }
  }

  /** The span that a scan of {@code range} starts in, or null. */
  Span first(Range range, boolean reverse) {
    if (!reverse) {
      return spanOf(range.start());
    }
    var span = spans.lower(range.end());
    return span != null && span.range.reaches(range.end()) ? span : null;
  }

  /** Returns {@code lower}, which has taken in {@code upper}. */
  private Span join(Span lower, Span upper) {
    if (!lower.range.endsAt(upper.range.start())) {
      throw new IllegalStateException("the gap between two spans would become known");
    }
    remove(upper);
    lower.join(upper);
    return lower;
  }

  /** If it was prefetched, its last part still counts as so, since that is where writes go. */
  private void splitIfLarge(Span span) {
    if (span.isTooLarge()) {
      var upper = span.split();
      cache.log.setPrefetched(upper.rows.address, cache.log.isPrefetched(span.rows.address));
      cache.log.setPrefetched(span.rows.address, false);
      spans.add(upper);
      splitIfLarge(span);
      splitIfLarge(upper);
    }
  }

  void remove(Span span) {
    spans.remove(span);
    cache.log.free(span.rows.address);
  }
}
