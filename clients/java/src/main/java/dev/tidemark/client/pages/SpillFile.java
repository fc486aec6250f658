package dev.tidemark.client.pages;

import static dev.tidemark.client.pages.Constants.BLOCK_BYTES;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's temporary file, in blocks of one size. It exists only while it has a block, only its
 * user may open it, and it loses its name before anything is written.
 *
 * <p>It is not mapped, since the JVM reports a failed access to a mapping only some time after it
 * has used the bytes. It has no {@code FileChannel}, which any user's interrupt would close for
 * all. And each block has a checksum in memory, since after a failed write-back Linux returns what
 * the disk had before, with no error.
 */
public final class SpillFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);

  private final Path folder;
  private final long keptBlocks;
  private final Executor background;

  /** Guards {@link #writer} and the file's length. No other lock is taken before a write waits. */
  private final Object writing = new Object();

  /** Its monitor is never held during I/O. */
  private final BitSet used = new BitSet();

  private RandomAccessFile writer;

  /** Has a position of its own, so that no read waits for a write. Its monitor guards that. */
  private volatile RandomAccessFile reader;

  private volatile int fileBlocks;
  private volatile int usedBlocks;
  private volatile boolean hasLostBlock;
  private boolean hasWarned;
  private boolean isShrinkDue;

  /** What is free beyond {@code keptBytes} is given back to the disk, in the {@code background}. */
  public SpillFile(Path folder, long keptBytes, Executor background) {
    this.folder = folder;
    this.background = background;
    keptBlocks = keptBytes / BLOCK_BYTES;
  }

  /** Of the blocks in use. */
  public long sizeBytes() {
    return (long) usedBlocks * BLOCK_BYTES;
  }

  /** What the disk has free. */
  public long usableBytes() {
    folder.toFile().mkdirs();
    return folder.toFile().getUsableSpace();
  }

  /** Whether the disk has ever failed to give a block back. */
  public boolean hasLostBlock() {
    return hasLostBlock;
  }

  /** Returns a handle for each of the {@code blocks}, or null if the disk does not take them. */
  long[] write(byte[] blocks) {
    synchronized (writing) {
      int[] places = allocate(blocks.length / BLOCK_BYTES);
      try {
        if (writer == null) {
          open();
        }
        for (int from = 0, until = 1; from < places.length; until++) {
          if (until == places.length || places[until] != places[until - 1] + 1) {
            writer.seek((long) places[from] * BLOCK_BYTES);
            writer.write(blocks, from * BLOCK_BYTES, (until - from) * BLOCK_BYTES);
            from = until;
          }
        }
      } catch (IOException e) {
        if (!hasWarned) {
          hasWarned = true;
          LOG.warn(
              "Cannot write a temporary file in {}, so writes stay in memory: {}",
              folder,
              e.toString());
        }
        for (int place : places) {
          free(handle(place, 0));
        }
        return null;
      }
      var handles = new long[places.length];
      for (int at = 0; at < places.length; at++) {
        handles[at] = handle(places[at], checksum(blocks, at * BLOCK_BYTES));
      }
      return handles;
    }
  }

  /** The lowest free places, so that the file is never longer than its most blocks at one time. */
  private int[] allocate(int count) {
    var places = new int[count];
    synchronized (used) {
      for (int at = 0, place = 0; at < count; at++) {
        places[at] = place = used.nextClearBit(place);
        used.set(place);
      }
      usedBlocks += count;
      fileBlocks = Math.max(fileBlocks, used.length());
    }
    return places;
  }

  private void open() throws IOException {
    var file = Files.createTempFile(Files.createDirectories(folder), "tidemark-writes-", null);
    try {
      reader = new RandomAccessFile(file.toFile(), "r");
      writer = new RandomAccessFile(file.toFile(), "rw");
    } finally {
      // Only Windows refuses this.
      if (!file.toFile().delete()) {
        file.toFile().deleteOnExit();
      }
    }
  }

  /** Throws unless it can give the very bytes that were written. */
  void read(long handle, byte[] block) throws IOException {
    try {
      var file = reader;
      synchronized (file) {
        file.seek((long) place(handle) * BLOCK_BYTES);
        file.readFully(block);
      }
      if (checksum(block, 0) != (int) handle) {
        throw new IOException("a block has the wrong checksum");
      }
    } catch (IOException e) {
      throw lost(e);
    }
  }

  /** Changes a block in its place, which needs no more room. Returns its new handle. */
  long rewrite(long handle, byte[] block) throws IOException {
    synchronized (writing) {
      try {
        writer.seek((long) place(handle) * BLOCK_BYTES);
        writer.write(block);
      } catch (IOException e) {
        throw lost(e);
      }
    }
    return handle(place(handle), checksum(block, 0));
  }

  private IOException lost(IOException cause) {
    hasLostBlock = true;
    return new IOException("the disk of " + folder + " has lost a temporary file: " + cause, cause);
  }

  void free(long handle) {
    synchronized (used) {
      used.clear(place(handle));
      usedBlocks--;
      if (!isShrinkDue && (usedBlocks == 0 || fileBlocks > Math.max(keptBlocks, used.length()))) {
        isShrinkDue = true;
        background.execute(this::shrink);
      }
    }
  }

  private void shrink() {
    synchronized (writing) {
      synchronized (used) {
        isShrinkDue = false;
        fileBlocks = used.length();
      }
      try {
        if (fileBlocks > 0) {
          writer.setLength((long) fileBlocks * BLOCK_BYTES);
        } else {
          close();
        }
      } catch (IOException e) {
        LOG.debug("A temporary file keeps its length", e);
      }
    }
  }

  @SuppressWarnings("try")
  private void close() throws IOException {
    try (var oldReader = reader;
        var oldWriter = writer) {
      reader = null;
      writer = null;
    }
  }

  private static long handle(int place, int checksum) {
    return (long) place << Integer.SIZE | Integer.toUnsignedLong(checksum);
  }

  private static int place(long handle) {
    return (int) (handle >>> Integer.SIZE);
  }

  private static int checksum(byte[] blocks, int from) {
    var crc = new CRC32C();
    crc.update(blocks, from, BLOCK_BYTES);
    return (int) crc.getValue();
  }
}
