package dev.tidemark.client.pages;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A stretch of bytes in a pool's pages, which grows at its end and is released from its start. A
 * byte keeps its address, and no address is used twice.
 *
 * <p>An int or a long must be at a multiple of its size. All else may cross pages.
 */
public final class PagedBytes {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final byte[] ZEROS = new byte[Constants.MAX_PAGE_BYTES];

  private final PagePool pool;
  private final int pageBytes;
  private final int pageShift;

  /** A ring of the pages from {@link #firstPage} up to {@link #endPage}. */
  private ByteBuffer[] pages = new ByteBuffer[1];

  private long firstPage;
  private long endPage;
  private long first;
  private long end;

  public PagedBytes(PagePool pool) {
    this.pool = pool;
    pageBytes = pool.pageBytes;
    pageShift = Integer.numberOfTrailingZeros(pageBytes);
  }

  /** So many zeros, from address 0. */
  public static PagedBytes zeros(PagePool pool, long length) {
    var bytes = new PagedBytes(pool);
    for (long at = bytes.append(length); at < length; at += bytes.pageBytes) {
      bytes.write(at, ZEROS, 0, (int) Math.min(bytes.pageBytes, length - at));
    }
    return bytes;
  }

  public long first() {
    return first;
  }

  public long end() {
    return end;
  }

  /** Of its pages. */
  public long sizeBytes() {
    return endPage - firstPage << pageShift;
  }

  /** Adds {@code length} bytes with any contents, and returns their address. */
  public long append(long length) {
    long address = end;
    for (end += length; endPage << pageShift < end; endPage++) {
      if (endPage - firstPage == pages.length) {
        growRing();
      }
      pages[(int) endPage & (pages.length - 1)] = pool.take();
    }
    return address;
  }

  private void growRing() {
    var grown = new ByteBuffer[2 * pages.length];
    for (long page = firstPage; page < endPage; page++) {
      grown[(int) page & (grown.length - 1)] = pages[(int) page & (pages.length - 1)];
    }
    pages = grown;
  }

  /** Gives up the bytes before {@code address}. */
  public void release(long address) {
    first = address;
    for (long kept = first == end ? endPage : first >>> pageShift; firstPage < kept; firstPage++) {
      int slot = (int) firstPage & (pages.length - 1);
      pool.give(pages[slot]);
      pages[slot] = null;
    }
    if (first == end) {
      firstPage = endPage = end >>> pageShift;
    }
  }

  public void clear() {
    release(end);
  }

  private ByteBuffer page(long address) {
    return pages[(int) (address >>> pageShift) & (pages.length - 1)];
  }

  private int offset(long address) {
    return (int) address & (pageBytes - 1);
  }

  /** How many bytes its page has from {@code address} on. */
  private int room(long address) {
    return pageBytes - offset(address);
  }

  public byte getByte(long address) {
    return page(address).get(offset(address));
  }

  public int getInt(long address) {
    return page(address).getInt(offset(address));
  }

  public void putInt(long address, int value) {
    page(address).putInt(offset(address), value);
  }

  public long getLong(long address) {
    return page(address).getLong(offset(address));
  }

  public void putLong(long address, long value) {
    page(address).putLong(offset(address), value);
  }

  public byte[] read(long address, int length) {
    var bytes = new byte[length];
    read(address, bytes, 0, length);
    return bytes;
  }

  public void read(long address, byte[] target, int from, int length) {
    for (int part; length > 0; address += part, from += part, length -= part) {
      part = Math.min(length, room(address));
      page(address).get(offset(address), target, from, part);
    }
  }

  public void write(long address, byte[] source) {
    write(address, source, 0, source.length);
  }

  public void write(long address, byte[] source, int from, int length) {
    for (int part; length > 0; address += part, from += part, length -= part) {
      part = Math.min(length, room(address));
      page(address).put(offset(address), source, from, part);
    }
  }

  /** The two stretches may overlap. */
  public void copy(long from, long to, int length) {
    for (int done = 0, part; done < length; done += part) {
      int left = length - done;
      int at = done;
      if (to < from || to >= from + length) {
        part = Math.min(left, Math.min(room(from + at), room(to + at)));
      } else {
        part = Math.min(left, 1 + Math.min(offset(from + left - 1), offset(to + left - 1)));
        at = left - part;
      }
      page(to + at).put(offset(to + at), page(from + at), offset(from + at), part);
    }
  }

  /** Orders the {@code length} bytes at {@code address} and {@code other}, as keys. */
  public int compare(long address, int length, byte[] other) {
    int order = compareStart(address, other, 0, Math.min(length, other.length));
    return order != 0 ? order : length - other.length;
  }

  /** The same for {@code length} bytes of each, which in {@code other} are at {@code from}. */
  public int compareStart(long address, byte[] other, int from, int length) {
    for (int at = 0; at < length; ) {
      var page = page(address + at);
      int shift = offset(address + at) - at;
      int stop = Math.min(length, pageBytes - shift);
      for (; at + Long.BYTES <= stop; at += Long.BYTES) {
        long word = page.getLong(at + shift);
        long otherWord = (long) WORDS.get(other, from + at);
        if (word != otherWord) {
          return Long.compareUnsigned(Long.reverseBytes(word), Long.reverseBytes(otherWord));
        }
      }
      for (; at < stop; at++) {
        int order = Byte.compareUnsigned(page.get(at + shift), other[from + at]);
        if (order != 0) {
          return order;
        }
      }
    }
    return 0;
  }
}
