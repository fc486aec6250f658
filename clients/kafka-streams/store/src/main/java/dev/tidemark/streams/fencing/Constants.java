package dev.tidemark.streams.fencing;

/** This package's tunable choices. */
public final class Constants {
  /** Brokers count their producer ids up from 0, and never come near this. */
  static final long FIRST_PRODUCER_ID = 1L << 62;

  /** A producer raises its own epoch if a broker has lost its place in the sequence. */
  static final int PRODUCER_EPOCHS_PER_OWNER = 16;

  /**
   * How often a flush that has left records unanswered is repeated before the tasks are given up.
   */
  public static final int REFLUSHES = 500;

  /** The pause before each of those flushes. */
  public static final long REFLUSH_PAUSE_NANOS = 2_000_000;

  /** The pause before the group is asked again whether it still has a thread. */
  static final long MEMBERSHIP_RETRY_NANOS = 1_000_000_000;

  private Constants() {}
}
