package dev.tidemark.flink.prefetch;

import java.util.Arrays;

/**
 * Learns which part of one input's records a map is asked for: a join's row, the value of a
 * distinct count, or an id. It is a majority vote among samples, so a rule that has fitted only by
 * chance soon gives way.
 */
final class MapKeyGuess {
  /** A rule is used from so many more hits than misses on. */
  private static final int TRUSTED_VOTES = 3;

  private static final int MAX_VOTES = 8;

  /** The pause after a search in vain doubles, up to this many samples. */
  private static final int MAX_PAUSE = 1024;

  private RecordPart rule;
  private int votes;
  private int pause = 1;
  private int samplesUntilSearch;

  /** That record has looked that key up. */
  void sample(byte[] record, byte[] key) {
    if (votes > 0) {
      votes = Arrays.equals(rule.of(record), key) ? Math.min(votes + 1, MAX_VOTES) : votes - 1;
      pause = isTrusted() ? 1 : pause;
    } else if (--samplesUntilSearch <= 0) {
      rule = RecordPart.find(record, key, rule);
      votes = rule == null ? 0 : 1;
      samplesUntilSearch = pause;
      pause = Math.min(2 * pause, MAX_PAUSE);
    }
  }

  boolean isTrusted() {
    return votes >= TRUSTED_VOTES;
  }

  /** The serialized key that this record will look up. Null if that is not known. */
  byte[] of(byte[] record) {
    return isTrusted() ? rule.of(record) : null;
  }
}
