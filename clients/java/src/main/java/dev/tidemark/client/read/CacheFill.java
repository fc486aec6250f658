package dev.tidemark.client.read;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;
import static dev.tidemark.client.Constants.MAX_READ_AHEAD_BYTES;
import static dev.tidemark.client.read.Constants.FIRST_SCAN_ROWS;
import static dev.tidemark.client.read.Constants.MAX_QUICK_ROWS;
import static dev.tidemark.client.read.Constants.MAX_READ_AHEAD_ROWS;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.Slice;
import dev.tidemark.client.cache.KnownRanges;
import dev.tidemark.client.cache.SpanIndex;
import dev.tidemark.client.state.PartitionState;
import dev.tidemark.client.transport.Node.Lane;
import dev.tidemark.client.transport.PackedAnswer;
import dev.tidemark.client.transport.QueryList;
import java.util.ArrayList;
import java.util.List;

/** One request for keys and ranges that are not known. It needs the partition's lock. */
public final class CacheFill {
  /** It {@code continues} a page that a limit cut, and that has been read to its end. */
  public record Scan(Range range, boolean reverse, int limit, Prefix prefix, boolean continues) {}

  private final PartitionReader reader;
  private final PartitionState owner;
  private final KnownRanges cache;
  private final boolean isPrefetch;
  private final List<byte[]> keys = new ArrayList<>();
  private final List<Scan> scans = new ArrayList<>();

  /**
   * The answer to a first query that is a get, once there is one. It has no value if the key is
   * absent.
   */
  Row firstRow;

  /** The same for a range. */
  Slice firstPage;

  CacheFill(PartitionReader reader, boolean isPrefetch) {
    this.reader = reader;
    owner = reader.owner;
    this.isPrefetch = isPrefetch;
    cache = owner.cache;
  }

  void addKey(byte[] key) {
    keys.add(key);
  }

  /** {@code prefix} is null unless it has all of {@code range}. */
  void addRange(Range range, boolean reverse, int limit, Prefix prefix) {
    add(new Scan(range, reverse, limit, prefix, false));
  }

  void add(Scan scan) {
    scans.add(scan);
  }

  /** Asks for the gap that a scan starts in, and a little more, so that the next read is known. */
  void addGap(Range range, boolean reverse, int limit, Prefix prefix) {
    var spans = cache.spansFor(prefix);
    var gap = spans.gap(range, reverse);
    var lower = spans.endingAt(gap.start());
    var upper = spans.startingAt(gap.end());
    int rowsAbove = lower == null ? 0 : lower.rowsAhead(false);
    int rowsBelow = upper == null ? 0 : upper.rowsAhead(true);
    int rowsAhead = reverse ? rowsBelow : rowsAbove;
    add(new Scan(gap, reverse, limit + rowsAhead, prefix, rowsAhead > 0));
    // Where time follows the key, a read's end keeps rising, and beyond it lie only the owner's
    // next writes. With no prefix, only an end that has been seen to move is worth a second range.
    // In reverse, the span below may be any that was ever read, and far beyond a small limit.
    boolean mayBeFar = prefix == null && reverse;
    boolean hasMoved = lower != null && !(mayBeFar && range.start().length == 0);
    if (gap.endsAt(range.end()) && upper == null && (prefix != null || hasMoved)) {
      int rows = mayBeFar && limit <= MAX_QUICK_ROWS ? 0 : rowsAbove;
      var beyond = new Range(range.end(), prefix == null ? null : prefix.end());
      if (!beyond.isEmpty()) {
        add(new Scan(beyond, false, rows + 1, prefix, rows > 0));
      }
    }
  }

  Lane lane() {
    return scans.stream().anyMatch(scan -> scan.limit > MAX_QUICK_ROWS) ? Lane.BULK : Lane.QUICK;
  }

  /** Keeps only the first query. */
  void dropReadAhead() {
    scans.subList(keys.isEmpty() ? 1 : 0, scans.size()).clear();
  }

  QueryList toWire() {
    var read = new QueryList();
    keys.forEach(read::addKey);
    scans.forEach(scan -> read.addRange(scan.range, scan.reverse, scan.limit));
    return read;
  }

  /** Caches an answer that is at or above the floor. Returns whether it covers the first query. */
  boolean learn(PackedAnswer answer) {
    long bytesBefore = cache.entryBytes();
    for (var result : answer.resultsFor(keys.size() + scans.size())) {
      int at = result.query();
      if (at < keys.size()) {
        var row = learn(owner.overlay.layOver(result.row(keys.get(at))));
        firstRow = at == 0 ? row : firstRow;
      } else {
        var scan = scans.get(at - keys.size());
        var page = learn(scan, result, layOver(scan, result));
        firstPage = at == 0 ? page : firstPage;
      }
    }
    if (isPrefetch && (scans.isEmpty() || !scans.get(0).continues)) {
      reader.notePrefetched(answer.results().size(), cache.entryBytes() - bytesBefore);
    }
    owner.report();
    return firstRow != null || firstPage != null;
  }

  /** Caches a key's present row, and returns it. */
  Row learn(Row row) {
    cache.learn(row, isPrefetch);
    reader.keyFilter.noteAnswer(row.key, row.value == null);
    return row;
  }

  /** A node's page with the owner's later writes. */
  Slice layOver(Scan scan, PackedAnswer.Result page) {
    var stored = scan.range.slice(page.rows(), page.more(), scan.reverse);
    // A busy key may have thousands of writes in the tail, where its read needs a few.
    int ownRows = scan.prefix == null ? MAX_PAGE_ROWS : Math.max(scan.limit, FIRST_SCAN_ROWS);
    return owner.overlay.layOver(stored, ownRows);
  }

  /** Caches what {@link #layOver} has made of {@code page}, and returns it. */
  Slice learn(Scan scan, PackedAnswer.Result page, Slice present) {
    if (owner.rules.declaredPrefix(scan.range) != null) {
      reader.prefixFilter.noteAnswer(scan.range.start(), present.rows().isEmpty());
    }
    boolean isQueue = scan.continues && scan.prefix == null;
    long aheadBytes = isQueue ? owner.memory.queueAheadBytes() : MAX_READ_AHEAD_BYTES;
    var kept = shorten(present, owner.memory.pageRoomBytes(aheadBytes));
    var spans = cache.learn(kept, scan.prefix, isPrefetch);
    if (scan.range.rest(kept.range(), scan.reverse) != null) {
      int rows = noteCut(spans, kept, page.rows(), aheadBytes);
      if (rows > 0 && isQueue) {
        reader.ahead.mark(kept, rows);
      }
    }
    return present;
  }

  /** Its first rows, up to the one that exceeds {@code roomBytes}. */
  static Slice shorten(Slice page, long roomBytes) {
    for (int count = 1; count < page.rows().size(); count++) {
      roomBytes -= page.rows().get(count - 1).sizeBytes();
      if (roomBytes < 0) {
        return page.first(count);
      }
    }
    return page;
  }

  /**
   * A read that runs off {@code kept} will ask for twice as many more rows as the node sent.
   * Returns that number.
   */
  private static int noteCut(SpanIndex spans, Slice kept, List<Row> sent, long aheadBytes) {
    long sentBytes = 1 + sent.stream().mapToLong(row -> row.key.length + row.value.length).sum();
    long fitting = Math.max(1, aheadBytes * sent.size() / sentBytes);
    int rows = (int) Math.min(Math.min(2 * sent.size(), MAX_READ_AHEAD_ROWS), fitting);
    var range = kept.range();
    var span = kept.reverse() ? spans.startingAt(range.start()) : spans.endingAt(range.end());
    if (span != null) {
      span.setRowsAhead(kept.reverse(), rows);
    }
    return rows;
  }
}
