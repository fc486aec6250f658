package dev.tidemark.client.pages;

import static dev.tidemark.client.pages.Constants.MAX_PAGE_BYTES;
import static dev.tidemark.client.pages.Constants.MIN_PAGES;
import static dev.tidemark.client.pages.Constants.MIN_PAGE_BYTES;
import static dev.tidemark.client.pages.Constants.SLAB_BYTES;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.DirectMemory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's pages. All have one size, so a page that a cache frees can hold any partition's
 * tail, and nothing fragments.
 *
 * <p>It takes direct memory as that is needed, up to the budget. Pages beyond the budget, as for a
 * transaction that cannot be split, are on the heap and are not kept.
 */
public final class PagePool {
  private static final Logger LOG = LoggerFactory.getLogger(PagePool.class);

  /** The bytes of {@code buffer} from {@code start} on. */
  record Page(ByteBuffer buffer, int start) {}

  /** A power of two. */
  final int pageBytes;

  private final Deque<Page> free = new ArrayDeque<>();

  /** How many more direct pages it may take from the JVM. */
  private long pagesLeft;

  private final DirectMemory reserved;

  /** The clients that have yet to close it. */
  private int users = 1;

  public PagePool(long budgetBytes) {
    reserved = new DirectMemory(budgetBytes);
    long fittingBytes = Long.highestOneBit(budgetBytes / MIN_PAGES);
    pageBytes = (int) Math.max(MIN_PAGE_BYTES, Math.min(fittingBytes, MAX_PAGE_BYTES));
    pagesLeft = budgetBytes / pageBytes;
  }

  /** Returns itself, for one more client. */
  public synchronized PagePool share() {
    users++;
    return this;
  }

  /** Throws unless the JVM has room for it. */
  public synchronized void grow(long moreBytes) {
    reserved.add(moreBytes);
    pagesLeft += moreBytes / pageBytes;
  }

  /** A page with any contents. */
  synchronized Page take() {
    if (free.isEmpty() && pagesLeft > 0) {
      addSlab();
    }
    return free.isEmpty()
        ? new Page(ByteBuffer.allocate(pageBytes).order(ByteOrder.LITTLE_ENDIAN), 0)
        : free.pop();
  }

  private void addSlab() {
    int pages = (int) Math.min(pagesLeft, SLAB_BYTES / pageBytes);
    ByteBuffer slab;
    try {
      slab = ByteBuffer.allocateDirect(pages * pageBytes).order(ByteOrder.LITTLE_ENDIAN);
    } catch (OutOfMemoryError e) {
      // The caller is in the middle of a write, which must not be left half done.
      LOG.warn(
          "Others have used up the JVM's direct memory, so the rest of {} is on the heap. Raise -XX:MaxDirectMemorySize: {}",
          ClientConfig.MEMORY_BYTES,
          e.getMessage());
      pagesLeft = 0;
      return;
    }
    pagesLeft -= pages;
    for (int page = 0; page < pages; page++) {
      free.add(new Page(slab, page * pageBytes));
    }
  }

  synchronized void give(Page page) {
    if (page.buffer.isDirect() && users > 0) {
      free.push(page);
    }
  }

  /**
   * The last user lets go of all pages. The JVM frees them when it next collects, or needs direct
   * memory.
   */
  public synchronized void close() {
    if (--users == 0) {
      pagesLeft = 0;
      free.clear();
      reserved.close();
    }
  }
}
