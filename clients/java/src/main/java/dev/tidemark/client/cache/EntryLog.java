package dev.tidemark.client.cache;

import static dev.tidemark.client.Constants.MAX_CREDIT_PASSES;
import static dev.tidemark.client.cache.Constants.HIT_CREDIT_BYTES;
import static dev.tidemark.client.cache.Constants.MAX_FREED_SHARE;

import dev.tidemark.client.pages.PagePool;
import dev.tidemark.client.pages.PagedBytes;

/**
 * A cache's entries, in a log that is also their CLOCK. The hand is at the log's start. It evicts
 * the entry there, or copies it to the end if that has credit. So whole pages become free, whatever
 * the entries' sizes.
 *
 * <p>A hit earns credit, and each pass costs an entry its size. So an entry stays by the round
 * trips that it saves for each of its bytes.
 *
 * <p>An entry is known by its address, which holds until {@link #advance} or {@link #compact}.
 */
final class EntryLog {
  enum Kind {
    FREED,
    KEY,
    PREFIX_SPAN,
    ORDERED_SPAN
  }

  /** Whoever finds the entries. */
  interface Index {
    void moved(long from, long to);

    /** Must {@link #free} it. */
    void evict(long entry);
  }

  private static final Kind[] KINDS = Kind.values();

  private static final int SIZE = 0;
  private static final int HASH = 4;
  private static final int CREDIT = 8;

  /** The kind, times two, plus one if it is prefetched. */
  private static final int FLAGS = 12;

  /** What follows is laid out by the entry's kind. */
  static final int HEADER_BYTES = 16;

  final PagedBytes bytes;

  private final Index index;

  /** Of the entries that are freed, and that the hand has yet to pass. */
  private long freedBytes;

  /** How far the hand is due to move, to evict and to compact. Less than its entry's size. */
  private long evictionDueBytes;

  private long compactionDueBytes;

  EntryLog(PagePool pool, Index index) {
    bytes = new PagedBytes(pool);
    this.index = index;
  }

  long liveBytes() {
    return lengthBytes() - freedBytes;
  }

  private long lengthBytes() {
    return bytes.end() - bytes.first();
  }

  /** A new entry of at least {@code size} bytes with its header. It has no credit. */
  long add(Kind kind, int hash, int size) {
    long entry = append(size);
    bytes.putInt(entry + HASH, hash);
    bytes.putInt(entry + FLAGS, kind.ordinal() << 1);
    setCredit(entry, 0);
    return entry;
  }

  private long append(int size) {
    int aligned = (size + Long.BYTES - 1) & -Long.BYTES;
    long entry = bytes.append(aligned);
    bytes.putInt(entry + SIZE, aligned);
    return entry;
  }

  /** Frees {@code entry}, and returns one of another size. Only the header is carried over. */
  long resize(long entry, int size) {
    long resized = append(size);
    bytes.copy(entry + HASH, resized + HASH, HEADER_BYTES - HASH);
    free(entry);
    return resized;
  }

  /** Its contents can still be read until the hand moves. */
  void free(long entry) {
    bytes.putInt(entry + FLAGS, bytes.getInt(entry + FLAGS) & 1);
    freedBytes += size(entry);
    if (entry != bytes.first() && isSparse()) {
      compactionDueBytes += (long) MAX_FREED_SHARE * size(entry);
    }
  }

  private boolean isSparse() {
    return freedBytes > lengthBytes() / MAX_FREED_SHARE;
  }

  int size(long entry) {
    return bytes.getInt(entry + SIZE);
  }

  int hash(long entry) {
    return bytes.getInt(entry + HASH);
  }

  Kind kind(long entry) {
    return KINDS[bytes.getInt(entry + FLAGS) >> 1];
  }

  /** A prefetch brought it, and no read has used it yet. */
  boolean isPrefetched(long entry) {
    return (bytes.getInt(entry + FLAGS) & 1) != 0;
  }

  void setPrefetched(long entry, boolean isPrefetched) {
    bytes.putInt(entry + FLAGS, bytes.getInt(entry + FLAGS) & ~1 | (isPrefetched ? 1 : 0));
  }

  /** How many passes it can pay for. */
  float credit(long entry) {
    return Float.intBitsToFloat(bytes.getInt(entry + CREDIT));
  }

  void setCredit(long entry, float passes) {
    bytes.putInt(entry + CREDIT, Float.floatToRawIntBits(passes));
  }

  void earn(long entry, long returnedBytes) {
    float passes = (float) (HIT_CREDIT_BYTES + returnedBytes) / size(entry);
    setCredit(entry, Math.min(credit(entry) + passes, MAX_CREDIT_PASSES));
  }

  /** Moves the hand by 1/{@code share} of the passes that the highest credit pays for. */
  void advance(int share) {
    evictionDueBytes =
        sweep(evictionDueBytes + lengthBytes() * MAX_CREDIT_PASSES / share + 1, true);
  }

  /** While too much of the log is freed, moves the hand in step with that, and evicts nothing. */
  void compact() {
    if (compactionDueBytes > 0) {
      compactionDueBytes =
          isSparse() ? sweep(Math.min(compactionDueBytes, lengthBytes()), false) : 0;
    }
  }

  /** Passes whole entries of up to {@code dueBytes} in all, and returns what is still due. */
  private long sweep(long dueBytes, boolean evicts) {
    while (lengthBytes() > 0) {
      long entry = bytes.first();
      int size = size(entry);
      if (size > dueBytes) {
        return dueBytes;
      }
      if (evicts && kind(entry) != Kind.FREED) {
        charge(entry);
      }
      if (kind(entry) == Kind.FREED) {
        freedBytes -= size;
      } else {
        long copy = bytes.append(size);
        bytes.copy(entry, copy, size);
        index.moved(entry, copy);
      }
      bytes.release(entry + size);
      dueBytes -= size;
    }
    return 0;
  }

  private void charge(long entry) {
    if (credit(entry) < 1) {
      index.evict(entry);
    } else {
      setCredit(entry, credit(entry) - 1);
    }
  }

  void clear() {
    bytes.clear();
    freedBytes = 0;
  }
}
