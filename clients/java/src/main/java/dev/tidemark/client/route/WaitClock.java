package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.UNANSWERED_AFTER_NANOS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tidemark.client.transport.PackedAnswer.NodeTimes;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * What one task has waited for since the last report. No I/O.
 *
 * <p>Its reads may overlap, and yet each moment counts once: for full tails, or else for reads. The
 * time of reads is shared out when one is answered, in the proportions of that round trip.
 */
final class WaitClock {
  /**
   * The columns of the protocol's TaskWaits. The stream processor commits, so none is seen here.
   */
  enum Cause {
    TRANSIT,
    NODE,
    DISK,
    STORAGE,
    UNANSWERED,
    COMMIT,
    FULL_TAIL
  }

  private static final int CAUSES = Cause.values().length;

  private final long[] nanos = new long[CAUSES];
  private int readsUnderWay;
  private long countedUntil;

  /** The time with reads under way since one last ended. */
  private long readingNanos;

  /** Null unless the tails were full at the last look. It says whether they still are. */
  private BooleanSupplier areTailsFull;

  /** The job's next report will look at it. */
  private boolean isListed;

  WaitClock(long now) {
    countedUntil = now;
  }

  /** Returns whether it must now be listed for the next report. */
  synchronized boolean beginRead(long now) {
    countUntil(now);
    readsUnderWay++;
    return list();
  }

  /** {@code times} is null if the read had no answer. */
  synchronized void endRead(long now, long tookNanos, NodeTimes times) {
    countUntil(now);
    readsUnderWay--;
    if (times == null) {
      nanos[Cause.UNANSWERED.ordinal()] += readingNanos;
    } else {
      long node = MICROSECONDS.toNanos(times.nodeMicros());
      long disk = MICROSECONDS.toNanos(times.diskMicros());
      long storage = MICROSECONDS.toNanos(times.storageMicros());
      long transit = Math.max(0, tookNanos - node);
      long inNode = Math.max(0, node - disk - storage);
      double share = Math.min(1, readingNanos / Math.max(1.0, transit + inNode + disk + storage));
      nanos[Cause.TRANSIT.ordinal()] += (long) (share * transit);
      nanos[Cause.NODE.ordinal()] += (long) (share * inNode);
      nanos[Cause.DISK.ordinal()] += (long) (share * disk);
      nanos[Cause.STORAGE.ordinal()] += (long) (share * storage);
    }
    readingNanos = 0;
  }

  /** Looks whether the tails are full, and at each report while they are. Returns as beginRead. */
  synchronized boolean watchTails(long now, BooleanSupplier areFull) {
    countUntil(now);
    areTailsFull = areFull.getAsBoolean() ? areFull : null;
    return areTailsFull != null && list();
  }

  /** In microseconds, by {@link Cause}. With {@code isWaiting}, it stays listed. */
  record Report(long[] micros, boolean isWaiting) {
    long totalMicros() {
      return Arrays.stream(micros).sum();
    }
  }

  synchronized Report report(long now) {
    watchTails(now, areTailsFull == null ? () -> false : areTailsFull);
    if (readingNanos >= UNANSWERED_AFTER_NANOS) {
      nanos[Cause.UNANSWERED.ordinal()] += readingNanos;
      readingNanos = 0;
    }
    isListed = readsUnderWay > 0 || areTailsFull != null;
    var report = new Report(Arrays.stream(nanos).map(NANOSECONDS::toMicros).toArray(), isListed);
    Arrays.fill(nanos, 0);
    return report;
  }

  private boolean list() {
    boolean wasListed = isListed;
    isListed = true;
    return !wasListed;
  }

  private void countUntil(long now) {
    // Threads read the time before they take the lock, so it may be a little behind.
    long passed = Math.max(0, now - countedUntil);
    countedUntil += passed;
    if (areTailsFull != null) {
      nanos[Cause.FULL_TAIL.ordinal()] += passed;
    } else if (readsUnderWay > 0) {
      readingNanos += passed;
    }
  }
}
