package dev.tidemark.streams.changelog;

import dev.tidemark.client.Partition;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps segments from being sent while they may lack a committed record: until a gap is verified,
 * or the keys of a zombie's records are logged again. Under the {@link OwnedLog}'s lock.
 */
final class HeldSegments {
  /** Offsets that the segment which starts at {@code segment} covers, but has no records for. */
  record Gap(long segment, long from, long until) {}

  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final Partition partition;
  private final Deque<Gap> unverifiedGaps = new ArrayDeque<>();

  /** Segments above this wait until the keys of a zombie's records are logged again. */
  private long heldFrom = NO_LIMIT;

  /** When they began to wait, or when some of those keys were last logged. */
  private long lastRelog;

  HeldSegments(Partition partition) {
    this.partition = partition;
  }

  boolean isEmpty() {
    return unverifiedGaps.isEmpty() && heldFrom == NO_LIMIT;
  }

  void addGap(Gap gap) {
    unverifiedGaps.add(gap);
    limitSending();
  }

  /** Null if all are verified. */
  Gap firstGap() {
    return unverifiedGaps.peek();
  }

  void removeFirstGap() {
    unverifiedGaps.remove();
    limitSending();
  }

  /** Segments above {@code start} leave out a zombie's records. */
  void holdForRelog(long start) {
    if (start < heldFrom) {
      heldFrom = start;
      noteRelog();
      limitSending();
    }
  }

  void noteRelog() {
    lastRelog = System.nanoTime();
  }

  /** All keys are logged again, so what was held goes as one segment. */
  void releaseJoined() {
    if (heldFrom != NO_LIMIT) {
      partition.joinSegments(heldFrom);
      release();
    }
  }

  /** A replay, or the stream thread itself, may be waiting for the room that held segments take. */
  void releaseIfInTheWay(long afterNanos) {
    if (heldFrom != NO_LIMIT
        && System.nanoTime() - lastRelog >= afterNanos
        && partition.client().memory().holdsUpReplays()) {
      release();
    }
  }

  private void release() {
    heldFrom = NO_LIMIT;
    limitSending();
  }

  private void limitSending() {
    var gap = unverifiedGaps.peek();
    partition.limitSending(Math.min(heldFrom, gap == null ? NO_LIMIT : gap.segment));
  }
}
