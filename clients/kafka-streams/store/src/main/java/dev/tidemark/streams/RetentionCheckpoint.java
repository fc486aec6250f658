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
record RetentionCheckpoint(long incarnation, long offset, long timeMs, long keepsDeletesMs) {
  /** Under the topic's present setting, if that is lower. */
  RetentionCheckpoint limitedBy(Extent extent) {
    return new RetentionCheckpoint(
        incarnation, offset, timeMs, Math.min(keepsDeletesMs, extent.keepsDeletesMs()));
  }

  /**
   * Whether a store may resume its changelog at {@code applied}. Half of the retention is reserved
   * for the replay and for clock skew. A checkpoint from the future shows only that some clock is
   * wrong.
   */
  boolean allowsResuming(long storeIncarnation, long applied, long nowMs) {
    return incarnation == storeIncarnation
        && offset <= applied
        && Math.abs(nowMs - timeMs) < keepsDeletesMs / 2;
  }
}
