package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.LONGEST_RENEWAL_MS;
import static dev.tidemark.streams.changelog.Constants.RENEWALS_PER_CHECKPOINT;
import static dev.tidemark.streams.changelog.Constants.REPLAY_SETTINGS_MS;
import static dev.tidemark.streams.changelog.Constants.SHORTEST_RENEWAL_MS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;

/**
 * Log compaction forgets a delete after {@code delete.retention.ms}. This fails a store that has
 * been behind for so long that it may have missed one, and renews its {@link RetentionCheckpoint}.
 */
final class DeleteRetention {
  private final OwnedLog owned;
  private final Partition partition;
  private final LogEnd logEnd;

  /** Tells the store that log compaction was turned on after its open. */
  private final Runnable onLogCompaction;

  /** The last one that was saved. */
  private volatile RetentionCheckpoint checkpoint;

  /** The wall clock just before the topic's {@code delete.retention.ms} was last read. */
  private volatile long settingsReadMs;

  /** The checkpoint's time, or for a store that was empty, when its replay began. */
  private volatile long replayBeganMs;

  /**
   * The time of the open's checkpoint, or when the store was last seen to be at the log's end, or
   * when Streams began to fetch records for a store that was empty.
   */
  private volatile long lookedAtMs;

  /** Saved once the store is durable up to its offset. Only the verifier thread uses it. */
  private RetentionCheckpoint nextCheckpoint;

  DeleteRetention(
      OwnedLog owned, LogEnd logEnd, RetentionCheckpoint checkpoint, Runnable onLogCompaction) {
    this.owned = owned;
    partition = owned.partition;
    this.logEnd = logEnd;
    this.checkpoint = checkpoint;
    this.onLogCompaction = onLogCompaction;
    settingsReadMs = owned.opened.timeMs();
    replayBeganMs = checkpoint.timeMs();
    lookedAtMs = checkpoint.timeMs();
  }

  /** At this time the store lacked no delete: it was at the log's end, or empty. */
  void noteInStep(long timeMs) {
    lookedAtMs = timeMs;
  }

  /**
   * If log compaction overtook the replay, a row that was read earlier could outlive its delete.
   */
  void checkPace(long start) {
    long now = System.currentTimeMillis();
    if (start == 0) {
      // A long wait for the first batch is a pause, which the next attempt need not have.
      replayBeganMs = now - lookedAtMs > checkpoint.keepsDeletesMs() / 2 ? now : lookedAtMs;
    } else if (start < owned.opened.end() && now - replayBeganMs > checkpoint.keepsDeletesMs()) {
      throw new Failure(
          Kind.CORRUPT,
          "its replay has taken longer than %s keeps deletes: raise the topic's delete.retention.ms"
              .formatted(owned.changelog));
    }
    checkPause(start);
  }

  /**
   * The first records may have waited long since their fetch. And while this owner stands still,
   * its task may run on RocksDB, which fences no store. The next open decides what is safe.
   */
  private void checkPause(long start) {
    if (start > 0 && System.currentTimeMillis() - lookedAtMs > checkpoint.keepsDeletesMs()) {
      throw new Failure(
          Kind.REOPEN,
          "it has been behind %s for longer than the topic's delete.retention.ms"
              .formatted(owned.changelog));
    }
  }

  /** Before the store passes offsets that the open did not see, unless they are its own marker. */
  void checkPauseBefore(long end) {
    synchronized (owned) {
      long start = owned.committed();
      if (end > Math.max(start + (logEnd.markerDue ? 1 : 0), owned.opened.end())) {
        checkPause(start);
      }
    }
  }

  /**
   * Even if the read has found no record, which is how a forgotten delete looks. An operator may
   * change the topic's settings at any time. Without the lock, since it may ask Kafka.
   */
  void checkPaceAfterRead() {
    long start = owned.committed();
    if (start + (owned.transactional ? 1 : 0) >= owned.opened.end()) {
      return;
    }
    long now = System.currentTimeMillis();
    if (Math.abs(now - settingsReadMs) > REPLAY_SETTINGS_MS) {
      long keepsDeletesMs = owned.log.keepsDeletesMs(owned.changelog);
      if (keepsDeletesMs < checkpoint.keepsDeletesMs()) {
        // It must outlast the raise that the error asks for.
        var limited = checkpoint.limitedBy(keepsDeletesMs);
        owned.log.saveCheckpoint(owned.changelog, limited);
        checkpoint = limited;
      }
      settingsReadMs = now;
    }
    try {
      if (start > 0) {
        checkPace(start);
      }
    } catch (Failure overtaken) {
      if (!owned.opened.forgetsDeletes()) {
        onLogCompaction.run();
      }
      throw overtaken;
    }
  }

  /**
   * After a crash the store is a little behind, and only a recent checkpoint spares it a full
   * replay.
   */
  void renewCheckpoint() {
    long shareMs = checkpoint.keepsDeletesMs() / 2 / RENEWALS_PER_CHECKPOINT;
    long everyMs = Math.max(SHORTEST_RENEWAL_MS, Math.min(shareMs, LONGEST_RENEWAL_MS));
    if (nextCheckpoint == null
        && Math.abs(System.currentTimeMillis() - checkpoint.timeMs()) >= everyMs) {
      var extent = owned.log.extent(owned.changelog);
      // Not the last stable offset: a hanging transaction can take that back below old deletes.
      nextCheckpoint = extent.checkpoint(checkpoint.store(), owned.log.writtenEnd(owned.changelog));
    }
    if (nextCheckpoint != null && nextCheckpoint.offset() <= partition.offsets().durable()) {
      owned.log.saveCheckpoint(owned.changelog, nextCheckpoint);
      checkpoint = nextCheckpoint;
      nextCheckpoint = null;
    }
  }
}
