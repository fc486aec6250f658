package dev.tidemark.streams.fencing;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Whether a stream thread is still the group member that has opened its stores. That is taken for
 * granted while it keeps polling. After a stall only the group can tell.
 */
public final class Membership {
  /** By both clocks, since the monotonic one may stand still while a machine is suspended. */
  private record Moment(long nanos, long wallMs) {
    static Moment now() {
      return new Moment(System.nanoTime(), System.currentTimeMillis());
    }

    boolean isOlderThan(Duration age) {
      return System.nanoTime() - nanos > age.toNanos()
          || System.currentTimeMillis() - wallMs > age.toMillis();
    }
  }

  private final Duration harmlessStall;
  private final BooleanSupplier isInGroup;

  /** From the last confirmation up to here, the thread has never stalled. Null before the first. */
  private volatile Moment vouchedAt;

  public Membership(Duration harmlessStall, BooleanSupplier isInGroup) {
    this.harmlessStall = harmlessStall;
    this.isInGroup = isInGroup;
  }

  /** A poll ends no doubt: it can return records before the consumer has heard from the group. */
  void notePoll() {
    var now = Moment.now();
    if (isVouched()) {
      vouchedAt = now;
    }
  }

  private boolean isVouched() {
    return vouchedAt != null && !vouchedAt.isOlderThan(harmlessStall);
  }

  /** May ask the group, and throw {@code Failure}. */
  boolean holds() {
    if (isVouched()) {
      return true;
    }
    var asked = Moment.now();
    if (!isInGroup.getAsBoolean()) {
      return false;
    }
    vouchedAt = asked;
    return true;
  }
}
