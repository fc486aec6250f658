package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.DROPPED_READ_FACTOR;
import static dev.tidemark.client.route.Constants.LONGEST_READ_DECAY;
import static dev.tidemark.client.route.Constants.MAX_EXCUSED_FAILURES;
import static dev.tidemark.client.route.Constants.MAX_LEFT_PRIMARY_FACTOR;
import static dev.tidemark.client.route.Constants.OVERDUE_FACTOR;
import static dev.tidemark.client.route.Constants.READ_TIME_HALF_LIFE_NANOS;
import static dev.tidemark.client.route.Constants.READ_TIME_SAMPLES;
import static dev.tidemark.client.route.Constants.SLOWER_PRIMARY_FACTOR;
import static dev.tidemark.client.route.Constants.STUCK_SLOW_READS;

/**
 * Whether a task reads from its standby, since the primary is much slower or has a queue. It does
 * no I/O, and all its times are in nanoseconds. The Rust client's {@code read_times.rs} has the
 * same rule.
 *
 * <p>Each node has a moving average of its reads' times, which fades once reads have left it. So
 * the node that was left is tried again sooner or later. The first read after a change counts in
 * full, so a trial that fails costs one slow read.
 *
 * <p>The average of the node that is left is capped by the other's. Otherwise one stall of the
 * worker, or of both nodes, would keep reads away from it for a minute.
 *
 * <p>If the standby is preferred, for its zone, the two nodes swap their parts in that choice.
 */
public final class ReadTimes {
  enum Side {
    PRIMARY,
    STANDBY
  }

  /** How a read has ended. */
  enum End {
    ANSWERED,
    FAILED,
    /** The other node has answered it first, or its caller has given up. */
    DROPPED
  }

  private final long slow;
  private final boolean prefersStandby;
  private final Average primary = new Average();
  private final Average standby = new Average();
  private final Overflow overflow;
  private Side chosen = Side.PRIMARY;

  /** Of the standby, since its last answer. */
  private int excusedFailures;

  /** The longest recent read that either node has answered. */
  private double longest;

  /** A primary whose reads take less than {@code slow} gets them all. */
  ReadTimes(long now, long slow, boolean prefersStandby) {
    this.prefersStandby = prefersStandby;
    this.slow = slow;
    standby.leave(now);
    overflow = new Overflow(now);
  }

  /** Where a new read goes. */
  synchronized Side choose(long now) {
    double ofPrimary = primary.at(now);
    boolean isSlow = ofPrimary > slow;
    boolean isSlower = isSlow && ofPrimary > SLOWER_PRIMARY_FACTOR * standby.at(now);
    var side = isSlower ? Side.STANDBY : Side.PRIMARY;
    if (side != chosen) {
      of(chosen).leave(now);
      of(side).tryAgain(now);
      chosen = side;
    }
    return swap(isSlow && overflow.isDue(now) ? Side.STANDBY : side);
  }

  private Side swap(Side side) {
    return prefersStandby == (side == Side.PRIMARY) ? Side.STANDBY : Side.PRIMARY;
  }

  /**
   * Whether a read that has {@code waited} for {@code asked} is more likely stuck than in a queue:
   * it has taken far longer than any lately. A primary that has been answering gets time for object
   * storage too. A standby gets none, even if it is preferred: its files are the first to leave a
   * full disk, and the primary most likely has them.
   */
  synchronized boolean isOverdue(Side asked, long waited) {
    var average = of(swap(asked));
    boolean mayFetch = asked == Side.PRIMARY && !average.isOnTrial && !average.fades;
    long least = mayFetch ? STUCK_SLOW_READS * slow : slow;
    return waited > least && waited > OVERDUE_FACTOR * longest;
  }

  /** A read is sent to {@code asked}. {@link #note} must follow. */
  synchronized void begin(long now, Side asked) {
    overflow.begin(now, swap(asked));
  }

  synchronized void note(long now, Side asked, long took, End end) {
    var side = swap(asked);
    overflow.end(now, side, took, end, primary.at(now));
    if (end == End.ANSWERED) {
      // It at most doubles, since the worker itself may have been paused.
      double most = 2 * Math.max(longest, STUCK_SLOW_READS * slow);
      longest = Math.max(Math.min(took, most), longest * LONGEST_READ_DECAY);
    }
    double counted = took;
    if (side == Side.STANDBY && end == End.ANSWERED) {
      excusedFailures = 0;
    } else if (side == Side.STANDBY && end == End.FAILED) {
      if (excusedFailures < MAX_EXCUSED_FAILURES) {
        excusedFailures++;
        return;
      }
      // The read then goes to the primary after all.
      counted += primary.at(now);
    } else if (side == Side.PRIMARY && end == End.DROPPED) {
      counted *= DROPPED_READ_FACTOR;
    } else if (prefersStandby && end == End.FAILED) {
      // A cold standby refuses at once, and would never seem slow.
      counted += (double) READ_TIME_SAMPLES * slow;
    }
    var average = of(side);
    // A hedge is a trial too, or the next read would repeat it.
    average.isOnTrial |= side == Side.STANDBY && chosen == Side.PRIMARY;
    double after = average.after(now, counted);
    // Without an answer, the read would have taken at least this long.
    average.set(now, end == End.ANSWERED ? after : Math.max(after, average.at(now)));
    average.isOnTrial &= end == End.DROPPED;
    if (end == End.ANSWERED && side == Side.PRIMARY) {
      standby.cap(now, after);
    } else if (end == End.ANSWERED) {
      primary.cap(now, MAX_LEFT_PRIMARY_FACTOR * Math.max(after, slow));
    }
  }

  private Average of(Side side) {
    return side == Side.PRIMARY ? primary : standby;
  }

  private static final class Average {
    private double value;
    private long updated;

    /** Reads go to the other node. */
    private boolean fades;

    /** Reads have turned to its node, which has answered none since. */
    boolean isOnTrial;

    void leave(long now) {
      set(now, value);
      fades = true;
    }

    void tryAgain(long now) {
      set(now, at(now));
      fades = false;
      isOnTrial = true;
    }

    void set(long now, double to) {
      value = to;
      updated = now;
    }

    void cap(long now, double most) {
      if (value > most) {
        set(now, Math.min(at(now), most));
      }
    }

    double at(long now) {
      double halfLives = (double) (now - updated) / READ_TIME_HALF_LIFE_NANOS;
      return fades ? value * Math.pow(0.5, halfLives) : value;
    }

    /** As it would be after a read that {@code took} so long. */
    double after(long now, double took) {
      double before = at(now);
      return isOnTrial ? Math.max(before, took) : before + (took - before) / READ_TIME_SAMPLES;
    }
  }
}
