package dev.tidemark.flink.sync;

import dev.tidemark.client.Range;
import dev.tidemark.client.ReadBatch;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.cache.CachedRows;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.BiFunction;

/** The rows of a list or a map. It holds nothing open, since Flink's iterators are never closed. */
final class PagedRows implements RowIterator {
  private static final int PAGE_ROWS = 128;
  private static final int MAX_PAGE_ROWS = 4096;

  private final BiFunction<Range, Integer, ReadBatch.Page> pages;
  private Range unread;
  private Iterator<Row> page = Collections.emptyIterator();
  private int pageRows = PAGE_ROWS;

  private PagedRows(CacheKey prefix, BiFunction<Range, Integer, ReadBatch.Page> pages) {
    this.pages = pages;
    unread = Range.prefix(prefix.bytes);
  }

  static PagedRows ofMap(CachedRows rows, CacheKey prefix) {
    return new PagedRows(prefix, (range, limit) -> rows.entries(prefix, range, limit, true));
  }

  static PagedRows ofList(CachedRows rows, CacheKey prefix) {
    return new PagedRows(prefix, (range, limit) -> rows.chunks(prefix, range, limit, true));
  }

  @Override
  public boolean hasNext() {
    if (!page.hasNext() && unread != null) {
      var next = pages.apply(unread, pageRows);
      page = next.rows().iterator();
      unread = next.rest();
      pageRows = Math.min(2 * pageRows, MAX_PAGE_ROWS);
    }
    return page.hasNext();
  }

  @Override
  public Row next() {
    hasNext();
    return page.next();
  }
}
