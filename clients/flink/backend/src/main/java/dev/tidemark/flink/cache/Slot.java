package dev.tidemark.flink.cache;

import java.util.stream.Stream;

/** What the cache has of one state's rows for one key and namespace. It is evicted as a whole. */
abstract class Slot extends CacheKey {
  /** The slot itself, its node in a hash table, and its places in that and in the clock. */
  private static final int OVERHEAD_BYTES = 128;

  /** Handing a row over takes about as long as copying this many bytes of it. */
  static final int ROW_COST = 1024;

  private static final int MAX_CREDIT = 3;

  final CachedRows home;

  /** How many passes of the clock it survives without another use. */
  byte credit;

  /** When it was last used, in the time of {@link Payoff}. */
  short usedAt;

  /** Whether it has been written again while it was dirty. */
  boolean isRewritten;

  /**
   * That of its last write, or 0 without a TTL. All its dirty rows are flushed with it, so a node
   * may drop an expired one a little later, but never earlier.
   */
  long timestamp;

  /** What the {@link WriteBackCache} has last counted of {@link #sizeBytes}. */
  long countedBytes;

  /** The same of {@link #flushCost}. */
  long countedCost;

  /** Its neighbours in the {@link DirtyQueue}. */
  Slot older;

  Slot newer;

  Slot(CachedRows home, CacheKey key) {
    super(key);
    this.home = home;
    usedAt = home.payoff.now();
  }

  final void earnCredit() {
    if (credit < MAX_CREDIT) {
      credit++;
    }
  }

  final void keepForRead() {
    credit = (byte) Math.max(credit, 1);
  }

  /** For each read and write. */
  void noteAccess() {
    usedAt = home.payoff.noteUse(usedAt, countedBytes);
  }

  final long sizeBytes() {
    return OVERHEAD_BYTES + heapBytes(bytes) + contentBytes();
  }

  abstract long contentBytes();

  /** The bytes that {@link #flush} would write, and {@link #ROW_COST} a row. 0 if it is clean. */
  abstract long flushCost();

  /** The keys that {@link #flush} would write without knowing whether they have pieces. */
  Stream<byte[]> blindWrites() {
    return Stream.empty();
  }

  /** Writes its dirty rows, in the order of their keys. */
  abstract void flush(RemoteRows remote);

  /** Drops all that it knows. It must be clean. */
  abstract void forget();

  /** Whether it answers every read without the partition. */
  abstract boolean isWhole();
}
