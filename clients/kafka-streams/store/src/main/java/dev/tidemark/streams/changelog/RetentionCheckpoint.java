package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.KEPT_CHECKPOINTS;
import static dev.tidemark.streams.changelog.Constants.KEPT_CHECKPOINTS_PER_LIFETIME;

import java.util.ArrayList;
import java.util.List;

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
public record RetentionCheckpoint(Store store, long offset, long timeMs, long keepsDeletesMs) {
  /**
   * One incarnation of a partition, in one bucket.
   *
   * @param id random, or 0 if an earlier version, which knew no such id, has told it
   */
  public record Store(long incarnation, long id) {
    /** A store that is put back keeps its random id in a new incarnation. */
    boolean sharesIdWith(Store other) {
      return id == other.id && id != 0;
    }
  }

  /** Under the topic's present setting, if that is lower. */
  RetentionCheckpoint limitedBy(long settingMs) {
    return new RetentionCheckpoint(store, offset, timeMs, Math.min(keepsDeletesMs, settingMs));
  }

  /**
   * Whether a store may resume its changelog at {@code applied}. Half of the retention is reserved
   * for the replay and for clock skew. A checkpoint from the future shows only that some clock is
   * wrong.
   */
  boolean allowsResuming(Store resumed, long applied, long nowMs) {
    // Where the log ended is true for whoever has come that far. That a store was empty is not.
    boolean isForAll = store.incarnation == resumed.incarnation && offset > 0;
    return (store.sharesIdWith(resumed) || isForAll) && offset <= applied && isRecent(nowMs, 1);
  }

  /**
   * What is kept once this is saved after the {@code earlier} ones. Both lists have the latest
   * last. A store that is restored or put back needs an earlier one. Rust has the same rule.
   */
  public List<RetentionCheckpoint> savedAfter(List<RetentionCheckpoint> earlier) {
    var kept = new ArrayList<RetentionCheckpoint>();
    for (var each : earlier) {
      var old = each.limitedBy(keepsDeletesMs);
      var last = kept.isEmpty() ? null : kept.get(kept.size() - 1);
      boolean isReplaced = old.store.equals(store) && (old.timeMs > timeMs || old.offset >= offset);
      boolean isClose =
          last != null
              && last.store.equals(old.store)
              && last.offset <= old.offset
              && last.isRecent(old.timeMs, KEPT_CHECKPOINTS_PER_LIFETIME);
      if (old.isRecent(timeMs, 1) && !isReplaced && !isClose) {
        kept.add(old);
      }
    }
    kept.add(this);
    return kept.subList(Math.max(0, kept.size() - KEPT_CHECKPOINTS), kept.size());
  }

  /** Whether {@code nowMs} is within its validity, divided by {@code divisor}. */
  private boolean isRecent(long nowMs, int divisor) {
    return Math.abs(nowMs - timeMs) < keepsDeletesMs / 2 / divisor;
  }
}
