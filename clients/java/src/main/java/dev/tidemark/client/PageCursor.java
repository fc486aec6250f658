package dev.tidemark.client;

import static dev.tidemark.client.Constants.MAX_PAGE_ROWS;

import dev.tidemark.client.read.PageAhead;
import dev.tidemark.client.read.PartitionReader;
import dev.tidemark.client.state.PartitionState;
import java.util.List;

/**
 * Goes through a range without caching it, and costs writes nothing meanwhile. It is no snapshot:
 * each page has the rows as they are when it is taken.
 */
public final class PageCursor {
  private final PartitionReader reader;
  private final PartitionState owner;

  /** Null at the end. */
  private Range unread;

  private PageAhead ahead;

  PageCursor(PartitionReader reader, Range range) {
    this.reader = reader;
    owner = reader.owner;
    unread = range;
  }

  /** The next rows, which may be none. Null at the end. */
  public List<Row> next() {
    if (unread == null) {
      return null;
    }
    Slice page = null;
    long time;
    synchronized (owner) {
      owner.check();
      time = owner.overlay.time;
      // Between small spans, each gap would cost a round trip.
      if (ahead == null && owner.cache.skipKnown(unread, false) == null) {
        page = reader.cachedPage(unread, false, MAX_PAGE_ROWS);
      }
    }
    if (page == null) {
      ahead = ahead == null ? new PageAhead(reader, unread, false) : ahead;
      page = ahead.take(none -> {});
    }
    unread = unread.rest(page.range(), false);
    return page.rows().stream().filter(row -> owner.rules.isLive(row, time)).toList();
  }
}
