package dev.tidemark.flink.table;

import dev.tidemark.flink.cache.CacheKey;
import dev.tidemark.flink.rows.LongKeys;
import dev.tidemark.flink.rows.Shape;

/** A value's key, or the prefix of a list's or a map's rows, as it is stored. */
public final class RowPrefix extends CacheKey {
  /** As it would be if keys had no limit. See {@link LongKeys}. */
  public final byte[] whole;

  public RowPrefix(byte[] whole, Shape shape) {
    super(LongKeys.storedKey(whole, shape));
    this.whole = whole;
  }
}
