package dev.tidemark.client;

import static dev.tidemark.client.Constants.FILL_PAGE_ROWS;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidemark.client.Wire.Answer;
import dev.tidemark.client.Wire.StoreRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One request to fill some cached ranges. All but {@link #await} need the partition's lock. */
final class CacheFill {

  /**
   * The part of a range to fetch. The cached part starts at {@code upTo}, or is empty if that is
   * null.
   */
  private record Gap(CachedRange span, byte[] from, byte[] upTo) {
    Range range() {
      return new Range(from, upTo != null ? upTo : Range.beyond(span.key, span.length));
    }
  }

  private final List<CachedRange> keys = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  /** Set on a prefetch, once it has been sent. */
  volatile HedgedRead hedge;

  void add(CachedRange span, byte[] from) {
    if (span.single) {
      keys.add(span);
    } else {
      gaps.add(new Gap(span, span.isSecondary ? span.key : from, span.knownFrom));
    }
  }

  int size() {
    return keys.size() + gaps.size();
  }

  StoreRead.Builder toWire() {
    var read = StoreRead.newBuilder();
    keys.forEach(span -> read.addKeys(UnsafeByteOperations.unsafeWrap(span.key)));
    gaps.forEach(gap -> read.addRanges(gap.range().toWire(true, FILL_PAGE_ROWS)));
    return read;
  }

  /** Caches an answer that is at or above the floor. It may cover only the first ranges. */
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
      overlay.learn(span, CachedRange.EVERYTHING, rows);
    }
    for (int at = 0; at < answer.getPagesCount(); at++) {
      var gap = gaps.get(at);
      var span = overlay.span(gap.span, gap.span.isSecondary);
      var page = answer.getPages(at);
      if (span.isSecondary) {
        copy(overlay, span, gap.range(), page);
      } else if (gap.upTo == null || span.covers(gap.upTo)) {
        // Otherwise the range was evicted meanwhile, and the page would leave a hole.
        var rows = gap.range().rows(page, true);
        overlay.learn(span, page.getMore() ? rows[0].key : gap.from, rows);
      }
    }
  }

  private static void copy(Overlay overlay, CachedRange span, Range range, Wire.Page page) {
    span.tooLong = page.getMore();
    if (!span.tooLong) {
      var rows = overlay.layOver(range, range.rows(page, true));
      overlay.learn(span, CachedRange.EVERYTHING, rows.toArray(Row[]::new));
    }
  }

  /** Lets another prefetch ask for the ranges. This one's answer is still cached if it arrives. */
  void finish() {
    if (!done.isDone()) {
      keys.forEach(span -> span.fetch = null);
      gaps.forEach(gap -> gap.span.fetch = null);
      done.complete(null);
    }
  }

  /**
   * Waits for a prefetch, unless its node is silent or slow. Returns whether to abandon it, which
   * helps only if the node is silent.
   */
  boolean await() {
    var sent = hedge;
    if (sent == null) {
      return false;
    }
    if (sent.isOverdue()) {
      return sent.isOnWrongNode();
    }
    CallError.await(done, Constants.REFRESH_EVERY_NANOS);
    return false;
  }
}
