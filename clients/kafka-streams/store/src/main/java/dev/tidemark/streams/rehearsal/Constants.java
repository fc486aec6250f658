package dev.tidemark.streams.rehearsal;

/** This package's tunable choices. */
final class Constants {
  /** The longest chain of reads, each with a key from the one before, that is prefetched. */
  static final int MAX_REHEARSAL_ROUNDS = 4;

  /** One poll in this many has all the rounds that it needs, to learn how many that is. */
  static final int POLLS_PER_EXTRA_ROUND = 16;

  /** So has a poll after one in which the task waited this often. */
  static final int WAITS_FOR_EXTRA_ROUND = 8;

  /** In the other polls, this many records have a further round, to see whether all need one. */
  static final int REHEARSAL_SAMPLE = 8;

  /** Requests leave during a round, after this many records have missed something. */
  static final int REHEARSED_PER_PREFETCH = 256;

  /** The copy may make this many calls and read this many rows, together, for one record. */
  static final int MAX_REHEARSED_CALLS = 10_000;

  /** After this many records that needed more, the rest of a poll is not rehearsed. */
  static final int MAX_OVERRUNS_PER_POLL = 8;

  /** A copy that has been told this often to stop, within one record, is stopped for good. */
  static final int MAX_IGNORED_OVERRUNS = 100_000;

  /** Or this often once it is abandoned, since it then runs beside the task. */
  static final int MAX_UNWINDING_CALLS = 100;

  /** A poll is rehearsed for 1/4 of the poll interval or the transaction timeout, at most. */
  static final int REHEARSALS_PER_TIMEOUT = 4;

  private Constants() {}
}
