package dev.tidemark.client.pages;

import static dev.tidemark.client.pages.Constants.FIRST_RETRY_NANOS;
import static dev.tidemark.client.pages.Constants.HEAP_BYTES;
import static dev.tidemark.client.pages.Constants.MAX_PAGE_BYTES;
import static dev.tidemark.client.pages.Constants.MAX_RETRY_NANOS;
import static dev.tidemark.client.pages.Constants.MIN_PAGES;
import static dev.tidemark.client.pages.Constants.MIN_PAGE_BYTES;
import static dev.tidemark.client.pages.Constants.SLAB_BYTES;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Clock;
import dev.tidemark.client.DirectMemory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's pages. All have one size, so a page that a cache frees can hold any partition's
 * tail, and nothing fragments.
 *
 * <p>It takes direct memory as that is needed, up to the budget. Pages beyond the budget, as for a
 * transaction that cannot be split, are on the heap and are not kept. While the JVM has no more to
 * give, the budget is lower.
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

  private long budgetBytes;
  private long directBytes;
  private boolean hasWarned;
  private long retryAtNanos = Clock.SYSTEM.nanos();
  private long retryNanos = FIRST_RETRY_NANOS;
  private final DirectMemory taken = new DirectMemory();
  private final LongConsumer setBudget;

  /** The clients that have yet to close it. */
  private int users = 1;

  public PagePool(long budgetBytes) {
    this(budgetBytes, bytes -> {});
  }

  /** {@code setBudget} is told what its users are to keep to from then on. It must take no lock. */
  public PagePool(long budgetBytes, LongConsumer setBudget) {
    DirectMemory.check(budgetBytes);
    this.budgetBytes = budgetBytes;
    this.setBudget = setBudget;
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
    DirectMemory.check(budgetBytes + moreBytes);
    budgetBytes += moreBytes;
    setBudget.accept(budgetBytes);
    pagesLeft += moreBytes / pageBytes;
  }

  /** A page with any contents. */
  synchronized Page take() {
    if (free.isEmpty() && pagesLeft > 0 && Clock.SYSTEM.nanos() - retryAtNanos >= 0) {
      addSlab();
    }
    return free.isEmpty()
        ? new Page(ByteBuffer.allocate(pageBytes).order(ByteOrder.LITTLE_ENDIAN), 0)
        : free.pop();
  }

  private void addSlab() {
    int pages = (int) Math.min(pagesLeft, SLAB_BYTES / pageBytes);
    if (!taken.tryTake(pages * pageBytes)) {
      lowerBudget("other instances have the rest");
      return;
    }
    ByteBuffer slab;
    try {
      slab = ByteBuffer.allocateDirect(pages * pageBytes).order(ByteOrder.LITTLE_ENDIAN);
    } catch (OutOfMemoryError e) {
      // The caller is in the middle of a write, which must not be left half done.
      lowerBudget(e.getMessage());
      taken.giveBack(pages * pageBytes);
      retryAtNanos = Clock.SYSTEM.nanos() + retryNanos;
      retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
      return;
    }
    pagesLeft -= pages;
    directBytes += slab.capacity();
    setBudget.accept(budgetBytes);
    for (int page = 0; page < pages; page++) {
      free.add(new Page(slab, page * pageBytes));
    }
  }

  private void lowerBudget(String why) {
    setBudget.accept(Math.min(budgetBytes, directBytes + HEAP_BYTES));
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "The JVM has direct memory for only {} MiB of {}, so caches and tails are smaller. Raise -XX:MaxDirectMemorySize: {}",
          directBytes >> 20,
          ClientConfig.MEMORY_BYTES,
          why);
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
      taken.close();
    }
  }
}
