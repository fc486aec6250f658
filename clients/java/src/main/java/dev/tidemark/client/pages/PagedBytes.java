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

  private static final int CACHE_LINE_BYTES = 64;
  private static final byte[] ZEROS = new byte[Constants.MAX_PAGE_BYTES];

  private final PagePool pool;
  private final int pageBytes;
  private final int pageShift;

  /**
   * A ring of the pages from {@link #firstPage} up to {@link #endPage}, by their buffers. Many
   * pages share one, since an object for each would cost an access one more miss of the processor's
   * cache.
   */
  private ByteBuffer[] buffers = new ByteBuffer[1];

  /** Where in its buffer each of those pages starts. */
  private int[] starts = new int[1];

  private long firstPage;
  private long endPage;
  private long first;
  private long end;

  /** What {@link #preload} has read, so that the compiler keeps those loads. */
  private int preloaded;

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
      if (endPage - firstPage == buffers.length) {
        growRing();
      }
      var page = pool.take();
      buffers[slot(endPage)] = page.buffer();
      starts[slot(endPage)] = page.start();
    }
    return address;
  }

  private void growRing() {
    var grownBuffers = new ByteBuffer[2 * buffers.length];
    var grownStarts = new int[grownBuffers.length];
    for (long page = firstPage; page < endPage; page++) {
      int slot = (int) page & (grownBuffers.length - 1);
      grownBuffers[slot] = buffers[slot(page)];
      grownStarts[slot] = starts[slot(page)];
    }
    buffers = grownBuffers;
    starts = grownStarts;
  }

  /** Gives up the bytes before {@code address}. */
  public void release(long address) {
    first = address;
    for (long kept = first == end ? endPage : first >>> pageShift; firstPage < kept; firstPage++) {
      int slot = slot(firstPage);
      pool.give(new PagePool.Page(buffers[slot], starts[slot]));
      buffers[slot] = null;
    }
    if (first == end) {
      firstPage = endPage = end >>> pageShift;
    }
  }

  public void clear() {
    release(end);
  }

  private int slot(long page) {
    return (int) page & (buffers.length - 1);
  }

  private ByteBuffer buffer(long address) {
    return buffers[slot(address >>> pageShift)];
  }

  /** Where {@code address} is in its buffer. */
  private int index(long address) {
    return starts[slot(address >>> pageShift)] + offset(address);
  }

  private int offset(long address) {
    return (int) address & (pageBytes - 1);
  }

  /** How many bytes its page has from {@code address} on. */
  private int room(long address) {
    return pageBytes - offset(address);
  }

  public byte getByte(long address) {
    return buffer(address).get(index(address));
  }

  public int getInt(long address) {
    return buffer(address).getInt(index(address));
  }

  public void putInt(long address, int value) {
    buffer(address).putInt(index(address), value);
  }

  public long getLong(long address) {
    return buffer(address).getLong(index(address));
  }

  public void putLong(long address, long value) {
    buffer(address).putLong(index(address), value);
  }

  /**
   * Loads a byte of each cache line of a stretch that is about to be read. Java has no prefetch
   * instruction, but the processor overlaps these misses, and not those of separate short copies.
   */
  public void preload(long address, int length) {
    int sum = 0;
    for (long at = address; at < address + length; at = (at | CACHE_LINE_BYTES - 1) + 1) {
      sum += getByte(at);
    }
    preloaded = sum;
  }

  public byte[] read(long address, int length) {
    var bytes = new byte[length];
    read(address, bytes, 0, length);
    return bytes;
  }

  public void read(long address, byte[] target, int from, int length) {
    for (int part; length > 0; address += part, from += part, length -= part) {
      part = Math.min(length, room(address));
      buffer(address).get(index(address), target, from, part);
    }
  }

  public void write(long address, byte[] source) {
    write(address, source, 0, source.length);
  }

  public void write(long address, byte[] source, int from, int length) {
    for (int part; length > 0; address += part, from += part, length -= part) {
      part = Math.min(length, room(address));
      buffer(address).put(index(address), source, from, part);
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
      buffer(to + at).put(index(to + at), buffer(from + at), index(from + at), part);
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
      var buffer = buffer(address + at);
      int shift = index(address + at) - at;
      int stop = Math.min(length, at + room(address + at));
      for (; at + Long.BYTES <= stop; at += Long.BYTES) {
        long word = buffer.getLong(at + shift);
        long otherWord = (long) WORDS.get(other, from + at);
        if (word != otherWord) {
          return Long.compareUnsigned(Long.reverseBytes(word), Long.reverseBytes(otherWord));
        }
      }
      for (; at < stop; at++) {
        int order = Byte.compareUnsigned(buffer.get(at + shift), other[from + at]);
        if (order != 0) {
          return order;
        }
      }
    }
    return 0;
  }
}
