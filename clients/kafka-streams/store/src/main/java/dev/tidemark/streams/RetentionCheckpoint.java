package dev.tidemark.streams;

import dev.tidemark.streams.Changelogs.Extent;

/**
 * Bounds how long a store has been behind its changelog, and so whether log compaction may have
 * removed a tombstone that it needs. Record timestamps cannot tell, since they are the user's data.
 *
 * <p>At wall-clock time {@code timeMs} the last stable offset was {@code offset}, or the store was
 * empty and {@code offset} is 0. So a store at or above that offset is safe for {@code
 * keepsDeletesMs} from then. An import writes the same checkpoints.
 *
 * @param keepsDeletesMs the lowest {@code delete.retention.ms} that was seen since. Raising the
 *     setting brings no tombstone back.
 */
record RetentionCheckpoint(Store store, long offset, long timeMs, long keepsDeletesMs) {
  /**
   * One incarnation of a partition, in one bucket.
   *
   * @param id random, or 0 if an earlier version, which knew no such id, has told it
   */
  record Store(long incarnation, long id) {
    /**
     * As its owner names it. If the node is too old to give an id, that still tells it from any
     * import. Otherwise a crash before the first renewal would need a drop, which that node
     * refuses.
     */
    static Store owned(long incarnation, long id) {
      return new Store(incarnation, id == 0 ? 1 : id);
    }
  }

  /** Under the topic's present setting, if that is lower. */
  RetentionCheckpoint limitedBy(Extent extent) {
    return new RetentionCheckpoint(
        store, offset, timeMs, Math.min(keepsDeletesMs, extent.keepsDeletesMs()));
  }

  /**
   * Whether a store may resume its changelog at {@code applied}. Half of the retention is reserved
   * for the replay and for clock skew. A checkpoint from the future shows only that some clock is
   * wrong.
   */
  boolean allowsResuming(Store resumed, long applied, long nowMs) {
    // Where the log ended is true for whoever has come that far. That a store was empty is not.
    boolean isNamed = resumed.id != 0 && store.id == resumed.id;
    return store.incarnation == resumed.incarnation
        && (isNamed || offset > 0)
        && offset <= applied
        && Math.abs(nowMs - timeMs) < keepsDeletesMs / 2;
  }
}
