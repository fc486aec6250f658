package dev.tidemark.client.route;

import static dev.tidemark.client.route.Constants.BEHIND_AFTER_NANOS;
import static dev.tidemark.client.route.Constants.OVERFLOW_LEAD_READS;
import static dev.tidemark.client.route.Constants.OVERFLOW_PAUSE_FACTOR;
import static dev.tidemark.client.route.Constants.REFUSED_OVERFLOW_PAUSE_NANOS;
import static dev.tidemark.client.route.Constants.SLOWER_PRIMARY_FACTOR;

import dev.tidemark.client.route.ReadTimes.End;
import dev.tidemark.client.route.ReadTimes.Side;

/**
 * When a task that is behind gives some of its reads to its standby. It does no I/O, and all its
 * times are in nanoseconds. The Rust client's {@code overflow.rs} has the same rule, and its
 * reasons.
 */
final class Overflow {
  private int atPrimary;
  private int atStandby;

  /** When those last changed. */
  private long changedAt;

  /** The time with reads under way less the time without, up to twice what counts as behind. */
  private long busy;

  private long pausedUntil;

  Overflow(long now) {
    changedAt = now;
    pausedUntil = now;
  }

  /** Whether the next read should go to the standby, if the primary has a queue. */
  boolean isDue(long now) {
    return atPrimary >= atStandby + OVERFLOW_LEAD_READS
        && busy >= BEHIND_AFTER_NANOS
        && now - pausedUntil >= 0;
  }

  void begin(long now, Side side) {
    count(now, side, 1);
  }

  /**
   * A task needs all its answers, so a standby that is much slower than the primary holds it up.
   */
  void end(long now, Side side, long took, End end, double primaryTakes) {
    count(now, side, -1);
    if (side == Side.STANDBY) {
      long delay = took - (long) (SLOWER_PRIMARY_FACTOR * primaryTakes);
      long pause = end == End.FAILED ? REFUSED_OVERFLOW_PAUSE_NANOS : OVERFLOW_PAUSE_FACTOR * delay;
      pausedUntil = now + Math.max(pause, pausedUntil - now);
    }
  }

  private void count(long now, Side side, int reads) {
    long time = now - changedAt;
    busy += atPrimary + atStandby == 0 ? -time : time;
    busy = Math.max(0, Math.min(busy, 2 * BEHIND_AFTER_NANOS));
    changedAt = now;
    if (side == Side.PRIMARY) {
      atPrimary += reads;
    } else {
      atStandby += reads;
    }
  }
}
