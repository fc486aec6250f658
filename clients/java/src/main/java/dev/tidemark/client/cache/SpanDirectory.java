package dev.tidemark.client.cache;

import dev.tidemark.client.Prefix;
import dev.tidemark.client.pages.PagePool;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a cache's spans: by their declared prefix, or by their address.
 *
 * <p>The objects of a prefix with one span are made when it is looked up. They are valid until
 * another prefix is looked up, or the log's hand moves.
 */
final class SpanDirectory {
  /** The objects of a prefix that has several spans. */
  private static final int INDEX_BYTES = 224;

  /** The span of each prefix that has one. */
  final EntryTable single;

  /** The prefixes that have more. */
  final Map<Prefix, SpanIndex> several = new HashMap<>();

  /** The spans that may lie anywhere. */
  SpanIndex ordered;

  /** Of the spans that are in trees. */
  long heapBytes;

  private final KnownRanges cache;
  private final EntryLog log;

  /** Of the prefix that was looked up last, since a write mostly follows a read. May be null. */
  private SpanIndex last;

  SpanDirectory(KnownRanges cache, PagePool pool) {
    this.cache = cache;
    log = cache.log;
    single = new EntryTable(pool, log, (entry, key) -> SpanEntry.startsWith(log.bytes, entry, key));
    ordered = new SpanIndex(cache, this, null);
  }

  long sizeBytes() {
    return single.sizeBytes() + heapBytes + (long) several.size() * INDEX_BYTES;
  }

  boolean hasPrefixes() {
    return !single.isEmpty() || !several.isEmpty();
  }

  /** The spans of a declared prefix, which may be none. */
  SpanIndex of(Prefix prefix) {
    if (last != null && last.prefix.equals(prefix)) {
      return last;
    }
    long entry = single.find(prefix);
    last = entry == EntryTable.NONE && !several.isEmpty() ? several.get(prefix) : null;
    if (last == null) {
      last = new SpanIndex(cache, this, prefix.copy());
    }
    if (entry != EntryTable.NONE) {
      last.spans.load(new Span(last, log, entry));
    }
    return last;
  }

  void moved(long from, long to) {
    last = null;
    if (!single.move(from, to)) {
      var start = new SpanEntry(log, to).range.start();
      treeOf(to, start).startingAt(start).rows.address = to;
    }
  }

  void evict(long entry) {
    last = null;
    if (single.remove(entry)) {
      log.free(entry);
    } else {
      var start = new SpanEntry(log, entry).range.start();
      var index = treeOf(entry, start);
      index.remove(index.startingAt(start));
    }
  }

  private SpanIndex treeOf(long entry, byte[] start) {
    return log.kind(entry) == EntryLog.Kind.ORDERED_SPAN
        ? ordered
        : several.get(cache.rules.prefix(start));
  }

  void clear() {
    single.clear();
    several.clear();
    ordered = new SpanIndex(cache, this, null);
    heapBytes = 0;
    last = null;
  }
}
