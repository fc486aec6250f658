package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.IDLE_CHECK_NANOS;
import static dev.tidemark.streams.changelog.Constants.QUIET_NANOS;

/** What an owner knows of the offsets after its last segment. Under the {@link OwnedLog}'s lock. */
final class LogEnd {
  /**
   * The last segment ends with a record of ours, so one of the next offsets is its transaction
   * marker.
   */
  boolean markerDue;

  private boolean isReached;
  private long lastActive = System.nanoTime();

  /** The store has taken records. */
  void noteActive() {
    noteLook(false);
  }

  /** The log's end was looked for, and the store {@code hasReached} it or not. */
  void noteLook(boolean hasReached) {
    isReached = hasReached;
    lastActive = System.nanoTime();
  }

  /** The store has passed a zombie's records, and more may follow. */
  void notePassedRecords() {
    markerDue = false;
    isReached = false;
  }

  /** Whether the owner has been idle for long enough to look for markers and zombies' records. */
  boolean isLookDue() {
    return System.nanoTime() - lastActive > (isReached ? IDLE_CHECK_NANOS : QUIET_NANOS);
  }
}
