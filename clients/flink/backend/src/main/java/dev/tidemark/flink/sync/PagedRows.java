package dev.tidemark.flink.sync;

import dev.tidemark.client.Range;
import dev.tidemark.client.Row;
import dev.tidemark.client.RowIterator;
import dev.tidemark.flink.store.Shard;
import java.util.Collections;
import java.util.Iterator;

/** The rows of a list or a map. It holds nothing open, since Flink's iterators are never closed. */
final class PagedRows implements RowIterator {
  private static final int PAGE_ROWS = 128;
  private static final int MAX_PAGE_ROWS = 4096;

  private final Shard shard;
  private Range unread;
  private Iterator<Row> page = Collections.emptyIterator();
  private int pageRows = PAGE_ROWS;

  PagedRows(Shard shard, byte[] prefix) {
    this.shard = shard;
    unread = Range.prefix(prefix);
  }

  @Override
  public boolean hasNext() {
    if (!page.hasNext() && unread != null) {
      var next = shard.page(unread, pageRows);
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
