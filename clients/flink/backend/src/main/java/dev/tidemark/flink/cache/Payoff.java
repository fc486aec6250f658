package dev.tidemark.flink.cache;

/**
 * Keeps a cache small while a large one does not pay, as for a join's rows, which are used only
 * briefly. Rows that stay long enough to survive a garbage collection cost CPU, lengthen the
 * barrier's flush, and take memory from the partitions' own caches. See
 * journal/flink-write-back.md.
 *
 * <p>Each time that a full cache turns over, it adds up the rows that were used again after a small
 * one would have dropped them. If they are too few it shrinks, and tries again after a pause. Time
 * is counted in the bytes that have entered it.
 */
final class Payoff {
  /** Enough for the hottest rows, and so little that the others die young. */
  private static final long SMALL_BYTES = 2 << 20;

  /** Ages are coarse, so that they fit a {@code short}. */
  private static final int TICKS_WHILE_SMALL = 4;

  /** It pays if so many bytes are used late for each that enters. Windows give 1 or more. */
  private static final double MIN_LATE_USE = 0.8;

  /** A pause lasts as long as it would take to fill the large cache this many times. */
  private static final int FIRST_PAUSE_FILLS = 8;

  /** It doubles up to this. */
  private static final int MAX_PAUSE_FILLS = 64;

  private static final long NOT_FULL = -1;

  private long enteredBytes;
  private long pauseEnd;
  private int pauseFills = FIRST_PAUSE_FILLS;

  /** When the present turnover began. */
  private long fullSince = NOT_FULL;

  private long lateBytes;

  /** The most that the cache should ask for now. */
  long limitBytes() {
    return enteredBytes < pauseEnd ? SMALL_BYTES : Long.MAX_VALUE;
  }

  short now() {
    return (short) (enteredBytes / (SMALL_BYTES / TICKS_WHILE_SMALL));
  }

  void noteEntered(long bytes) {
    enteredBytes += bytes;
  }

  /** Takes the time of the use before, and returns that of this one. */
  short noteUse(short usedAt, long bytes) {
    short now = now();
    if (Short.toUnsignedInt((short) (now - usedAt)) > TICKS_WHILE_SMALL) {
      lateBytes += bytes;
    }
    return now;
  }

  /** Call it whenever the cache has no room to grow beyond {@code sizeBytes}. */
  void noteFull(long sizeBytes) {
    if (sizeBytes < 2 * SMALL_BYTES) {
      fullSince = NOT_FULL;
    } else if (fullSince == NOT_FULL) {
      startTurnover();
    } else if (enteredBytes - fullSince >= sizeBytes) {
      if (lateBytes >= MIN_LATE_USE * (enteredBytes - fullSince)) {
        pauseFills = FIRST_PAUSE_FILLS;
        startTurnover();
      } else {
        pauseEnd = enteredBytes + pauseFills * sizeBytes;
        pauseFills = Math.min(2 * pauseFills, MAX_PAUSE_FILLS);
        fullSince = NOT_FULL;
      }
    }
  }

  private void startTurnover() {
    fullSince = enteredBytes;
    lateBytes = 0;
  }
}
