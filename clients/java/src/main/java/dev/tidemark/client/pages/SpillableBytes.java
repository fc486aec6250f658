package dev.tidemark.client.pages;

import static dev.tidemark.client.pages.Constants.BLOCK_BYTES;
import static dev.tidemark.client.pages.Constants.PIECE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Like {@link PagedBytes}, but its oldest bytes can move to the worker's {@link SpillFile}, and
 * keep their addresses. Calls need the partition's lock.
 */
public final class SpillableBytes {
  private static final long NO_BLOCK = -1;

  /** A copy of the oldest whole blocks in memory, on their way to the file. */
  public static final class Piece {
    private final SpillFile file;
    private final long firstBlock;
    private final byte[] blocks;
    private long[] handles;

    private Piece(SpillFile file, long firstBlock, byte[] blocks) {
      this.file = file;
      this.firstBlock = firstBlock;
      this.blocks = blocks;
    }

    public int sizeBytes() {
      return blocks.length;
    }

    /** Needs no lock. If it returns true, {@link #adopt} must follow. */
    public boolean write() {
      handles = file.write(blocks);
      return handles != null;
    }
  }

  private final SpillFile file;
  private final Function<IOException, RuntimeException> onLoss;

  /** Has all from its first address on. The file has what is before that. */
  private final PagedBytes memory;

  /** One for each block in the file, from that of {@link #first} on. */
  private final PagedBytes handles;

  private long first;

  /** The block of the file that was last used. Null while the file has none. */
  private ByteBuffer cached;

  private long cachedBlock = NO_BLOCK;
  private boolean isChanged;

  /** {@code onLoss} gives what to throw if the file has lost bytes. It may clear this. */
  public SpillableBytes(
      PagePool pool, SpillFile file, Function<IOException, RuntimeException> onLoss) {
    this.file = file;
    this.onLoss = onLoss;
    memory = new PagedBytes(pool);
    handles = new PagedBytes(pool);
  }

  public long first() {
    return first;
  }

  public long end() {
    return memory.end();
  }

  /** In memory and in the file. */
  public long sizeBytes() {
    return memory.sizeBytes() + handles.sizeBytes() + spilledBytes();
  }

  /** Of the bytes from {@link #first} on that are in the file. */
  public long spilledBytes() {
    return memory.first() - first;
  }

  /** See {@link PagedBytes#append}. They are to be written before the next piece is taken. */
  public long append(long length) {
    return memory.append(length);
  }

  public void write(long address, byte[] source) {
    memory.write(address, source);
  }

  public void write(long address, byte[] source, int from, int length) {
    memory.write(address, source, from, length);
  }

  /** Null if no whole block before {@code until} is in memory. */
  public Piece nextPiece(long until) {
    long from = memory.first();
    long start = from - offset(from);
    long end = Math.min(until - offset(until), start + PIECE_BYTES);
    if (end <= start) {
      return null;
    }
    var blocks = new byte[(int) (end - start)];
    memory.read(from, blocks, offset(from), (int) (end - from));
    return new Piece(file, block(from), blocks);
  }

  /** Frees the memory of a piece that was written, as far as that has not happened meanwhile. */
  public void adopt(Piece piece) {
    long block = piece.firstBlock;
    for (long handle : piece.handles) {
      if (block++ == block(memory.first())) {
        handles.putLong(handles.append(Long.BYTES), handle);
        memory.release(block * BLOCK_BYTES);
      } else {
        file.free(handle);
      }
    }
  }

  /** Leaves less than a piece in memory. Returns false if the file has no room for that. */
  public boolean spill() {
    while (end() - memory.first() >= PIECE_BYTES) {
      var piece = nextPiece(end());
      if (!piece.write()) {
        return false;
      }
      adopt(piece);
    }
    return true;
  }

  /** Gives up the bytes before {@code address}. */
  public void release(long address) {
    for (long block = block(first); block < block(Math.min(address, memory.first())); block++) {
      file.free(handles.getLong(handles.first()));
      handles.release(handles.first() + Long.BYTES);
    }
    first = address;
    if (address >= memory.first()) {
      memory.release(address);
      cached = null;
    }
    if (cachedBlock < block(first)) {
      cachedBlock = NO_BLOCK;
      isChanged = false;
    }
  }

  public void clear() {
    release(end());
  }

  private static long block(long address) {
    return address / BLOCK_BYTES;
  }

  private static int offset(long address) {
    return (int) address & (BLOCK_BYTES - 1);
  }

  private boolean isInMemory(long address) {
    return address >= memory.first();
  }

  private long handleAddress(long block) {
    return handles.first() + (block - block(first)) * Long.BYTES;
  }

  /** The block of an address in the file. */
  private ByteBuffer load(long address) {
    if (cachedBlock != block(address)) {
      if (cached == null) {
        cached = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      }
      try {
        if (isChanged) {
          long at = handleAddress(cachedBlock);
          handles.putLong(at, file.rewrite(handles.getLong(at), cached.array()));
          isChanged = false;
        }
        cachedBlock = NO_BLOCK;
        file.read(handles.getLong(handleAddress(block(address))), cached.array());
      } catch (IOException e) {
        throw onLoss.apply(e);
      }
      cachedBlock = block(address);
    }
    return cached;
  }

  public int getInt(long address) {
    return isInMemory(address) ? memory.getInt(address) : load(address).getInt(offset(address));
  }

  public long getLong(long address) {
    return isInMemory(address) ? memory.getLong(address) : load(address).getLong(offset(address));
  }

  /** No piece may be on its way meanwhile. */
  public void putInt(long address, int value) {
    if (isInMemory(address)) {
      memory.putInt(address, value);
    } else {
      load(address).putInt(offset(address), value);
      isChanged = true;
    }
  }

  /** No piece may be on its way meanwhile. */
  public void putLong(long address, long value) {
    if (isInMemory(address)) {
      memory.putLong(address, value);
    } else {
      load(address).putLong(offset(address), value);
      isChanged = true;
    }
  }

  public byte[] read(long address, int length) {
    var bytes = new byte[length];
    int done = 0;
    for (int part; done < length && !isInMemory(address + done); done += part) {
      int offset = offset(address + done);
      part = Math.min(length - done, BLOCK_BYTES - offset);
      load(address + done).get(offset, bytes, done, part);
    }
    memory.read(address + done, bytes, done, length - done);
    return bytes;
  }

  /** See {@link PagedBytes#compare}. */
  public int compare(long address, int length, byte[] other) {
    int order = compareStart(address, other, 0, Math.min(length, other.length));
    return order != 0 ? order : length - other.length;
  }

  /** See {@link PagedBytes#compareStart}. */
  public int compareStart(long address, byte[] other, int from, int length) {
    return isInMemory(address)
        ? memory.compareStart(address, other, from, length)
        : Arrays.compareUnsigned(read(address, length), 0, length, other, from, from + length);
  }
}
