package dev.tidemark.streams.keyrules;

/**
 * Limits a search by counting its steps, so that it ends alike on any machine. A step is about one
 * byte that is looked at.
 */
public final class WorkBudget {
  /** What trying one thing costs, beside its bytes. */
  private static final int STEPS_PER_TRY = 32;

  /** It pays for all that this does. May be null. */
  private final WorkBudget whole;

  private final long steps;
  private long spent;

  public WorkBudget(long steps) {
    this(null, steps);
  }

  private WorkBudget(WorkBudget whole, long steps) {
    this.whole = whole;
    this.steps = steps;
  }

  /** A part of what is left, of at most {@code most} steps. */
  WorkBudget part(long most) {
    return new WorkBudget(this, Math.min(most, left()));
  }

  /** Half of what is left, so that what comes later has its turn. */
  WorkBudget half() {
    return part(left() / 2);
  }

  /** Something has been tried, on so many bytes. */
  void spend(long bytes) {
    for (var budget = this; budget != null; budget = budget.whole) {
      budget.spent += STEPS_PER_TRY + bytes;
    }
  }

  public long left() {
    return steps - spent;
  }

  public boolean isSpent() {
    return spent >= steps;
  }

  public void refill() {
    spent = 0;
  }
}
