package dev.tidemark.flink.cache;

import dev.tidemark.client.Row;
import dev.tidemark.flink.rows.Elements;
import dev.tidemark.flink.rows.RowKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * A list, or else the elements that have been added to it since its last flush.
 *
 * <p>A new chunk takes its number from the partition's offset only when it is flushed. A list is
 * flushed in order, so its numbers rise.
 */
final class ListSlot extends Slot {
  /** The fields, and the list of chunks while it is empty. */
  private static final int OVERHEAD_BYTES = 56;

  /** A {@link Chunk}, and its place in that list. */
  private static final int CHUNK_HEAP_BYTES = 32;

  /** A row that the partition has, with so many elements. */
  private record Chunk(long offset, int size) {}

  Elements elements = new Elements();

  /** A read has found more rows than one page has, so later ones do not try to load it. */
  boolean isLong;

  private boolean isWhole;

  /** All that the partition has. None unless it is whole. */
  private List<Chunk> chunks = List.of();

  /** How many elements they have. */
  private int storedElements;

  /** So many of the first elements are the last of those. The others that are stored must go. */
  private int cleanElements;

  ListSlot(CachedRows home, CacheKey prefix) {
    super(home, prefix);
  }

  /** Takes in all the rows that the partition has. They come before what has been added. */
  void learn(List<Row> stored) {
    var added = elements;
    elements = new Elements();
    chunks = new ArrayList<>(stored.size());
    for (var row : stored) {
      var part = Elements.ofChunk(row.value);
      chunks.add(new Chunk(RowKeys.offset(row.key), part.size()));
      elements.addAll(part);
    }
    storedElements = cleanElements = elements.size();
    elements.addAll(added);
    isWhole = true;
  }

  /**
   * It must be whole. Jobs mostly replace a list to drop its oldest elements and add new ones, and
   * the chunks between those stay as they are.
   */
  void replace(Elements next) {
    if (cleanElements > 0) {
      cleanElements -= Math.min(elements.shiftTo(next), cleanElements);
    }
    elements = next;
  }

  @Override
  long contentBytes() {
    return OVERHEAD_BYTES + elements.heapBytes() + (long) CHUNK_HEAP_BYTES * chunks.size();
  }

  @Override
  long flushCost() {
    long newBytes = elements.chunkBytes(cleanElements, elements.size());
    int droppedElements = storedElements - cleanElements;
    long rows =
        Math.min(droppedElements, chunks.size())
            + (newBytes + Elements.CHUNK_BYTES - 1) / Elements.CHUNK_BYTES;
    return rows * (ROW_COST + bytes.length) + newBytes;
  }

  @Override
  void flush(RemoteRows remote) {
    if (cleanElements < storedElements) {
      rewrite(remote);
    } else {
      chunks = chunks.isEmpty() ? new ArrayList<>(1) : chunks;
      write(remote, cleanElements, List.of());
    }
    storedElements = cleanElements = elements.size();
    if (!isWhole) {
      dropElements();
    }
  }

  /** Keeps the chunks that are clean, but for small ones at the end, which it joins. */
  private void rewrite(RemoteRows remote) {
    var old = chunks;
    int first = old.size();
    int keptFrom = cleanElements;
    while (first > 0 && old.get(first - 1).size <= keptFrom) {
      keptFrom -= old.get(--first).size;
    }
    int end = old.size();
    int keptTo = cleanElements;
    while (end > first && fitOneChunk(keptTo - old.get(end - 1).size)) {
      keptTo -= old.get(--end).size;
    }
    chunks = new ArrayList<>();
    if (end == first) {
      write(remote, 0, old);
      return;
    }
    int dropped = keptFrom == 0 ? first : first - 1;
    delete(remote, old.subList(0, dropped));
    if (keptFrom > 0) {
      writeChunk(remote, old.get(dropped), 0, keptFrom);
    }
    chunks.addAll(old.subList(first, end));
    write(remote, keptTo, old.subList(end, old.size()));
  }

  /** Whether the elements from there on do. */
  private boolean fitOneChunk(int from) {
    return elements.chunkBytes(from, elements.size()) <= Elements.CHUNK_BYTES;
  }

  /**
   * Writes the elements from {@code from} on over the {@code outdated} chunks, or deletes those.
   */
  private void write(RemoteRows remote, int from, List<Chunk> outdated) {
    int reused = 0;
    for (int to; from < elements.size(); from = to) {
      to = elements.chunkEnd(from);
      writeChunk(remote, reused < outdated.size() ? outdated.get(reused++) : null, from, to);
    }
    delete(remote, outdated.subList(reused, outdated.size()));
  }

  /** {@code replaced} is null for a new row. */
  private void writeChunk(RemoteRows remote, Chunk replaced, int from, int to) {
    long offset = replaced == null ? remote.nextOffset() : replaced.offset;
    var pieces = replaced == null ? StoredPieces.NONE : null;
    remote.put(RowKeys.withOffset(bytes, offset), elements.chunk(from, to), pieces, timestamp);
    chunks.add(new Chunk(offset, to - from));
  }

  private void delete(RemoteRows remote, List<Chunk> dropped) {
    dropped.forEach(it -> remote.put(RowKeys.withOffset(bytes, it.offset), null, null, timestamp));
  }

  @Override
  void forget() {
    dropElements();
    isWhole = isLong = false;
  }

  private void dropElements() {
    elements = new Elements();
    chunks = List.of();
    storedElements = cleanElements = 0;
  }

  @Override
  boolean isWhole() {
    return isWhole;
  }
}
