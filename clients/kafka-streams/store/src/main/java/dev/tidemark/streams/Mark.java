package dev.tidemark.streams;

import dev.tidemark.streams.Log.Extent;

/**
 * At {@code timeMs} of the wall clock the changelog was decided up to {@code offset}, or the store
 * was empty and {@code offset} is 0. So compaction keeps every delete that a store at that offset
 * or later needs, for {@code keepsDeletesMs} from then. An import keeps the same marks.
 *
 * <p>Nothing else tells how long a store has been behind. Records' timestamps are the user's data.
 *
 * @param keepsDeletesMs the lowest {@code delete.retention.ms} that was seen since. Raising the
 *     setting brings no delete back.
 */
record Mark(long incarnation, long offset, long timeMs, long keepsDeletesMs) {
  /** Under the topic's present setting, if that is lower. */
  Mark limitedBy(Extent extent) {
    return new Mark(incarnation, offset, timeMs, Math.min(keepsDeletesMs, extent.keepsDeletesMs()));
  }

  /**
   * Whether a store may take up its changelog at {@code applied}. Half of the time is left for the
   * replay, and for clocks that differ. A mark from the future tells only that some clock is wrong.
   */
  boolean vouchesFor(long storeIncarnation, long applied, long nowMs) {
    return incarnation == storeIncarnation
        && offset <= applied
        && Math.abs(nowMs - timeMs) < keepsDeletesMs / 2;
  }
}
