package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;
import static dev.tidemark.client.Constants.MIN_PAGES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;

/**
 * An LRU cache of the pages that scans have read. A partition has one writer, so write-through
 * keeps a page valid. Its rows are copies, so any page may be evicted. No I/O.
 */
final class PageCache {

  /** All the rows of a range, in rising order. Some may have expired. */
  record Slice(Range range, List<Row> rows) {
    /** A copy of the part that a scan meets first, with at most {@code limit} rows. */
    Slice first(int limit, boolean reverse) {
      int from = reverse ? Math.max(0, rows.size() - limit) : 0;
      int to = reverse ? rows.size() : Math.min(limit, rows.size());
      var start = from > 0 ? rows.get(from).key : range.start();
      var end = to < rows.size() ? rows.get(to).key : range.end();
      return new Slice(new Range(start, end), new ArrayList<>(rows.subList(from, to)));
    }
  }

  private static final class Page {
    final Range range;
    final CachedRange rows;
    boolean referenced;

    Page(Range range, List<Row> rows) {
      this.range = range;
      this.rows = new CachedRange(new Prefix(range.start(), range.start().length), false, true);
      this.rows.learn(CachedRange.EVERYTHING, rows.toArray(Row[]::new));
    }
  }

  private final long limitBytes;

  /** No two overlap. */
  private final TreeMap<byte[], Page> byStart = new TreeMap<>(Range::compare);

  /** The least recently used comes first. */
  private final LinkedHashSet<Page> byUse = new LinkedHashSet<>();

  /** How much of a turn the eviction clock has made since pages were last evicted. */
  private double turned;

  long sizeBytes;

  PageCache(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Replaces the pages that it overlaps. */
  void add(Slice slice) {
    var start = slice.range.start();
    var end = slice.range.end();
    remove(pageContaining(start));
    var within = end == null ? byStart.tailMap(start) : byStart.subMap(start, end);
    List.copyOf(within.values()).forEach(this::remove);
    // A queue leaves empty pages behind, which each of its scans would step through.
    var below = before(start);
    if (below != null && below.rows.count == 0) {
      start = below.range.start();
      remove(below);
    }
    var above = end == null ? null : pageContaining(end);
    if (above != null && above.rows.count == 0) {
      end = above.range.end();
      remove(above);
    }
    var page = new Page(new Range(start, end), slice.rows);
    byStart.put(start, page);
    byUse.add(page);
    sizeBytes += page.rows.sizeBytes;
    while (sizeBytes > limitBytes && byUse.size() > MIN_PAGES) {
      remove(byUse.iterator().next());
    }
  }

  /** The first part of {@code range} in the order of a scan, or null if no page has it. */
  Slice read(Range range, boolean reverse, int limit) {
    var page = reverse ? before(range.end()) : pageContaining(range.start());
    if (page == null) {
      return null;
    }
    page.referenced = true;
    byUse.remove(page);
    byUse.add(page);
    var span = page.rows;
    var part = range.intersection(page.range);
    int from = span.position(part.start());
    int to = part.end() == null ? span.count : span.position(part.end());
    return new Slice(part, Arrays.asList(span.rows).subList(from, to)).first(limit, reverse);
  }

  void put(Row row) {
    var page = pageContaining(row.key);
    if (page != null) {
      sizeBytes -= page.rows.sizeBytes;
      page.rows.put(row);
      sizeBytes += page.rows.sizeBytes;
      if (page.rows.count > 2 * MAX_PAGE_ROWS) {
        remove(page);
      }
    }
  }

  /**
   * Advances the eviction clock by 1/{@code share} of a turn, and evicts pages that were not read
   * for a whole turn. A transaction that {@code isWriting} keeps its last few, or its own writes
   * would evict the page that it is deleting from.
   */
  void evict(int share, boolean isWriting) {
    turned += 1.0 / share;
    if (turned < 1) {
      return;
    }
    turned = 0;
    var pages = List.copyOf(byUse);
    for (var page : pages.subList(0, Math.max(0, pages.size() - (isWriting ? MIN_PAGES : 0)))) {
      if (!page.referenced) {
        remove(page);
      }
      page.referenced = false;
    }
  }

  private Page pageContaining(byte[] key) {
    var entry = byStart.floorEntry(key);
    return entry != null && entry.getValue().range.contains(key) ? entry.getValue() : null;
  }

  /** The page that has the keys just below {@code end}, which is null for no end. */
  private Page before(byte[] end) {
    var entry = end == null ? byStart.lastEntry() : byStart.lowerEntry(end);
    if (entry == null) {
      return null;
    }
    var reach = entry.getValue().range.end();
    return reach == null || (end != null && Range.compare(end, reach) <= 0)
        ? entry.getValue()
        : null;
  }

  private void remove(Page page) {
    if (page != null) {
      byStart.remove(page.range.start());
      byUse.remove(page);
      sizeBytes -= page.rows.sizeBytes;
    }
  }
}
