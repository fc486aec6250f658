package dev.tidemark.client.filter;

/** This package's tunable choices. */
final class Constants {
  /** With these two, 1 in 90 absent keys passes once the written keys are as many as planned. */
  static final int WRITTEN_KEY_BITS = 12;

  static final int WRITTEN_KEY_PROBES = 5;

  /** There is room for at least this many keys beyond the overlay's. */
  static final int MIN_WRITTEN_KEYS = 512;

  /** The files' filters may take this much of the room. The rest is for keys that are put later. */
  static final int FILE_FILTER_PERCENT = 55;

  /** A step of a load adds this many of the overlay's keys, in about a millisecond. */
  static final int STEP_WRITES = 8192;

  private Constants() {}
}
