package dev.tidemark.flink.cache;

/**
 * A read that is expected soon.
 *
 * @param entry the key of the map's row, or else null
 */
public record Hint(Kind kind, CacheKey prefix, CacheKey entry) {
  public enum Kind {
    VALUE,
    /** As far as reads of lists and maps usually go. */
    LIST,
    MAP,
    /** One row of a map. */
    ENTRY,
    /** The states of one key in all its namespaces. The prefix is only that key. */
    KEY
  }

  public Hint(Kind kind, byte[] prefix) {
    this(kind, new CacheKey(prefix), null);
  }
}
