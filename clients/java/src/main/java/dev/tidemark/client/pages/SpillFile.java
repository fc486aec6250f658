package dev.tidemark.client.pages;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.client.pages.PagePool.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pages that are mapped from a temporary file, for one partition's transaction that outgrows the
 * memory. The file lasts while any of them is in use. Calls need the partition's lock.
 */
public final class SpillFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);

  /** The file grows by this much. A process may have only some 65,000 mappings. */
  private static final int MAPPING_BYTES = 16 << 20;

  private static final byte[] ZEROS = new byte[64 << 10];

  private final int pageBytes;
  private final Set<ByteBuffer> mappings = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Page> free = new ArrayDeque<>();
  private long usedPages;

  /** Null unless new pages are to come from here. */
  private Path folder;

  /** The file could not grow, since the last {@link #stop}. */
  private boolean hasFailed;

  private FileChannel file;

  public SpillFile(PagePool pool) {
    pageBytes = pool.pageBytes;
  }

  /** New pages come from a file in {@code folder}. Returns false if that has no room. */
  public boolean start(Path folder) {
    this.folder = folder;
    return hasFreePage();
  }

  /** New pages come from the pool again. */
  public void stop() {
    folder = null;
    hasFailed = false;
    deleteIfUnused();
  }

  /** Of the pages in use. */
  public long sizeBytes() {
    return usedPages * pageBytes;
  }

  /** Null if the pool must give it. */
  Page take() {
    if (folder == null || !hasFreePage()) {
      return null;
    }
    usedPages++;
    return free.pop();
  }

  private boolean hasFreePage() {
    if (free.isEmpty() && !hasFailed) {
      try {
        grow();
      } catch (IOException e) {
        hasFailed = true;
        LOG.warn("Cannot spill a large transaction to {}, so it stays in memory", folder, e);
      }
    }
    return !free.isEmpty();
  }

  private void grow() throws IOException {
    if (file == null) {
      var path = Files.createTempFile(Files.createDirectories(folder), "tidemark-writes-", null);
      // Except on Windows this unlinks it at once, so not even a crash leaves it behind.
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    long start = (long) mappings.size() * MAPPING_BYTES;
    // A full disk must fail here, and not at a write to the mapping.
    for (long at = start; at < start + MAPPING_BYTES; ) {
      at += file.write(ByteBuffer.wrap(ZEROS), at);
    }
    var mapping = file.map(FileChannel.MapMode.READ_WRITE, start, MAPPING_BYTES);
    mappings.add(mapping.order(ByteOrder.LITTLE_ENDIAN));
    for (int at = 0; at < MAPPING_BYTES; at += pageBytes) {
      free.add(new Page(mapping, at));
    }
  }

  /** Returns false if it is the pool's. */
  boolean give(Page page) {
    if (usedPages == 0 || !mappings.contains(page.buffer())) {
      return false;
    }
    free.push(page);
    usedPages--;
    deleteIfUnused();
    return true;
  }

  private void deleteIfUnused() {
    if (file == null || usedPages > 0 || folder != null) {
      return;
    }
    mappings.clear();
    free.clear();
    try (var unused = file) {
      // The mappings would keep its blocks until they are collected.
      unused.truncate(0);
    } catch (IOException e) {
      LOG.debug("A spill file stays until the next garbage collection", e);
    }
    file = null;
  }
}
