package dev.tidemark.streams.keyrules;

/** This package's tunable choices. */
public final class Constants {
  /** A rule other than the record's key is adopted once it would have avoided this many misses. */
  public static final int MISSES_TO_ADOPT_RULE = 8;

  /** The last misses, which rules are tried on; and the examples that a rule must go on fitting. */
  static final int MAX_EXAMPLES = 32;

  /** A rule is looked for from this many misses. More would seldom all be of one kind. */
  static final int EXAMPLES_PER_SEARCH = 3;

  /** A key is looked for this far into a record's key, its value or a row, and near their ends. */
  public static final int EXCERPT_BYTES = 16 << 10;

  /** The {@link WorkBudget} of one search: about 0.1 s. One of small records takes a twentieth. */
  public static final long STEPS_PER_SEARCH = 64L << 20;

  /** And that of all of a thread's searches between two polls. */
  public static final long SEARCH_STEPS_PER_POLL = 4 * STEPS_PER_SEARCH;

  /** While nothing helps, it is tried again after at most this many misses. */
  public static final int MAX_MISSES_PER_SEARCH = 256;

  /** The rules of one store and topic that are in use. */
  static final int MAX_RULES = 8;

  private Constants() {}
}
