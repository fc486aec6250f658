package dev.tidemark.client;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.StoreRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One request for what some spans lack. All but {@link #await} need the partition's lock. */
final class Fetch {
  /** A span is read from its newest row back, so that a page that is cut short still counts. */
  private static final int PAGE_ROWS = 1024;

  /** What was known of a span began at {@code upTo}, which is null if nothing was. */
  private record Gap(Span span, byte[] from, byte[] upTo) {
    Range range() {
      return new Range(from, upTo != null ? upTo : Range.beyond(span.key, span.length));
    }
  }

  private final List<Span> keys = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  /** Set on a prefetch, once it has been sent. */
  volatile Hedge hedge;

  void add(Span span, byte[] from) {
    if (span.single) {
      keys.add(span);
    } else {
      gaps.add(new Gap(span, span.copy ? span.key : from, span.knownFrom));
    }
  }

  int size() {
    return keys.size() + gaps.size();
  }

  StoreRead.Builder toWire() {
    var read = StoreRead.newBuilder();
    keys.forEach(span -> read.addKeys(UnsafeByteOperations.unsafeWrap(span.key)));
    gaps.forEach(gap -> read.addRanges(gap.range().toWire(true, PAGE_ROWS)));
    return read;
  }

  /** Takes in an answer that is at or above the floor. It may cover only the first spans. */
  void learn(Overlay overlay, Answer answer) {
    int results = answer.getLookupsCount() + answer.getPagesCount();
    if (answer.getLookupsCount() > keys.size()
        || answer.getPagesCount() > gaps.size()
        || results == 0) {
      throw Failure.malformed("it does not answer what was asked");
    }
    for (int at = 0; at < answer.getLookupsCount(); at++) {
      var lookup = answer.getLookups(at);
      var span = overlay.span(keys.get(at), false);
      var rows = new Row[lookup.hasValue() ? 1 : 0];
      if (lookup.hasValue()) {
        rows[0] = new Row(span.key, lookup.getValue().toByteArray(), lookup.getWrittenMs(), 0);
      }
      overlay.learn(span, Span.EVERYTHING, rows);
    }
    for (int at = 0; at < answer.getPagesCount(); at++) {
      var gap = gaps.get(at);
      var span = overlay.span(gap.span, gap.span.copy);
      var page = answer.getPages(at);
      if (span.copy) {
        copy(overlay, span, gap.range(), page);
      } else if (gap.upTo == null || span.covers(gap.upTo)) {
        // Otherwise the span was evicted meanwhile, and the page would leave a hole.
        var rows = gap.range().rows(page, true);
        overlay.learn(span, page.getMore() ? rows[0].key : gap.from, rows);
      }
    }
  }

  private static void copy(Overlay overlay, Span span, Range range, Wire.Page page) {
    span.tooLong = page.getMore();
    if (!span.tooLong) {
      var rows = overlay.layOver(range, range.rows(page, true));
      overlay.learn(span, Span.EVERYTHING, rows.toArray(Row[]::new));
    }
  }

  /** Lets another prefetch ask for the spans. This one's answer still counts, if it comes. */
  void finish() {
    if (!done.isDone()) {
      keys.forEach(span -> span.fetch = null);
      gaps.forEach(gap -> gap.span.fetch = null);
      done.complete(null);
    }
  }

  /**
   * Waits for a prefetch, unless its node is silent or slow. Says whether to give it up: a node
   * that is merely slow would be no faster with another.
   */
  boolean await() {
    var sent = hedge;
    if (sent == null) {
      return false;
    }
    if (sent.isOverdue()) {
      return sent.isAstray();
    }
    CallError.await(done, Router.DOUBT_AFTER_NANOS);
    return false;
  }
}
