package dev.tidemark.streams.changelog;

import static dev.tidemark.streams.changelog.Constants.RELOG_WAIT_NANOS;
import static dev.tidemark.streams.changelog.Constants.WARN_EVERY_NANOS;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.streams.changelog.HeldSegments.Gap;
import dev.tidemark.streams.fencing.ZombieRecords;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A segment must contain all the committed records of its offsets, and Kafka lets a zombie's
 * producer write between ours. So this reads each gap in our offsets, and what follows the last.
 */
public final class GapCheck {
  private static final Logger LOG = LoggerFactory.getLogger(GapCheck.class);

  private final OwnedLog owned;
  private final Partition partition;
  private final ZombieRecords zombies;
  private final HeldSegments held;
  private final LogEnd logEnd;
  private final SegmentCommitter commits;
  private final ZombieRepair repair;
  private final Replay replay;
  private final DeleteRetention retention;

  /** Where the last look for markers met an open transaction. These two serve only a warning. */
  private volatile long lastDecided = -1;

  private volatile long quietUntil = System.nanoTime();

  GapCheck(
      OwnedLog owned,
      ZombieRecords zombies,
      HeldSegments held,
      LogEnd logEnd,
      SegmentCommitter commits,
      ZombieRepair repair,
      Replay replay,
      DeleteRetention retention) {
    this.owned = owned;
    partition = owned.partition;
    this.zombies = zombies;
    this.held = held;
    this.logEnd = logEnd;
    this.commits = commits;
    this.repair = repair;
    this.replay = replay;
    this.retention = retention;
  }

  /** Verifies the gaps, or if there are none and the owner is idle, skips transaction markers. */
  void step() {
    Gap gap;
    boolean quiet;
    synchronized (owned) {
      gap = held.firstGap();
      quiet = logEnd.isLookDue();
      held.releaseIfInTheWay(RELOG_WAIT_NANOS);
    }
    if (gap != null) {
      resolve(gap, owned.log.decidedEnd(owned.changelog));
    } else if (quiet) {
      passMarkers();
    }
  }

  /**
   * Before the owner's first transaction commits, throws unless its task has seen all that was
   * committed before. A deposed leader may have given the open an old end of the log, but only the
   * true leader can acknowledge a record.
   */
  void checkFirstCommit() {
    long from = Math.max(owned.next(), owned.opened.end());
    long until = commits.firstOffset();
    if (from < until && owned.log.decidedEnd(owned.changelog) < until) {
      throw new Failure(Kind.REOPEN, owned.changelog + " has records that its open did not see");
    }
    while (from < until) {
      var batch = owned.log.read(owned.changelog, from, until);
      checkSuperseded(batch.records());
      from = batch.end();
    }
  }

  private void resolve(Gap gap, long decided) {
    while (gap != null && gap.until() <= decided) {
      long from = owned.emptyUntil(gap.from(), gap.until());
      // It may have held a later owner's deletes, which Kafka has forgotten.
      if (from == gap.until()
          && gap.until() > owned.opened.end()
          && !owned.isOwner.getAsBoolean()) {
        throw new Failure(Kind.REOPEN, "another owner may have committed to " + owned.changelog);
      }
      while (from < gap.until()) {
        var batch = owned.log.read(owned.changelog, from, gap.until());
        checkSuperseded(batch.records());
        synchronized (owned) {
          repair.leaveOut(batch.records());
          repair.holdIfOverwritten(gap.segment());
        }
        from = batch.end();
      }
      synchronized (owned) {
        held.removeFirstGap();
        gap = held.firstGap();
      }
    }
  }

  /** Throws unless these records of another writer are a zombie's. This owner may be the zombie. */
  private void checkSuperseded(List<ConsumerRecord<byte[], byte[]>> records) {
    if (records.isEmpty()) {
      return;
    }
    var writers = records.stream().map(zombies::writer).filter(Objects::nonNull);
    if ((owned.transactional && !areUnfenced(records))
        || records.get(0).offset() < owned.opened.end()
        || writers.anyMatch(zombies.own::isBefore)
        || !owned.isOwner.getAsBoolean()) {
      throw foreignRecords();
    }
  }

  private boolean areUnfenced(List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream().map(zombies::writer).allMatch(Objects::nonNull);
  }

  /**
   * Skips trailing transaction markers, so that an external read at the log's end gets an answer.
   * For the same reason, it skips a zombie's records even if the owner writes nothing.
   */
  void passMarkers() {
    long start = owned.committed();
    long now = System.currentTimeMillis();
    boolean wasWriting = commits.hasOpenWrites();
    long decided = owned.log.decidedEnd(owned.changelog);
    boolean isAllDecided = owned.log.writtenEnd(owned.changelog) <= decided;
    // The owner's own transaction may begin or commit while Kafka is asked.
    boolean isAnothers = !isAllDecided && !wasWriting && !commits.hasOpenWrites();
    if (isAnothers && decided == lastDecided) {
      noteOpenTransaction(decided);
    }
    lastDecided = isAnothers ? decided : -1;
    long end = owned.emptyUntil(Math.max(start, owned.opened.start()), decided);
    if (end > start && end >= decided && !replay.isComplete()) {
      retention.checkPaceAfterRead();
    }
    if (end >= decided) {
      if (end > start) {
        retention.checkPauseBefore(end);
      }
      if (isAllDecided) {
        retention.noteInStep(now);
      }
    }
    if (end < decided && isForeign(start, decided)) {
      var batch = owned.log.read(owned.changelog, end, decided);
      if (!owned.transactional || areUnfenced(batch.records())) {
        passZombie(start, batch);
        return;
      }
    }
    synchronized (owned) {
      if (owned.committed() == start) {
        // A store that stops just before a record would suggest that it has another owner's.
        if (end > start && end >= decided && (owned.transactional || !commits.hasOpenWrites())) {
          partition.skip(end);
          logEnd.markerDue = false;
        }
        logEnd.noteLook(end >= decided && !logEnd.markerDue && end >= owned.opened.end());
      }
    }
  }

  private void noteOpenTransaction(long offset) {
    if (System.nanoTime() - quietUntil >= 0) {
      quietUntil = System.nanoTime() + WARN_EVERY_NANOS;
      LOG.warn(
          "No task of {} can start yet: {}",
          partition,
          Changelogs.openTransaction(owned.changelog, offset));
      if (!commits.hasLogged()) {
        owned.log.abortReopenedTransactions(owned.changelog);
      }
    }
  }

  /** Whether records between these offsets are neither this owner's nor for Streams to restore. */
  private boolean isForeign(long start, long decided) {
    synchronized (owned) {
      boolean streamsWillRestore = !replay.hasRestoreEnded() && decided <= owned.opened.end();
      return !commits.hasOpenWrites() && !streamsWillRestore && owned.committed() == start;
    }
  }

  private void passZombie(long start, Changelogs.Batch batch) {
    checkSuperseded(batch.records());
    synchronized (owned) {
      // No record shows yet that this owner came first, so a replay would take the zombie's.
      if (!commits.hasLogged()) {
        throw foreignRecords();
      }
      if (!commits.hasOpenWrites() && owned.committed() == start) {
        repair.leaveOut(batch.records());
        repair.holdIfOverwritten(start);
        partition.skip(batch.end());
        logEnd.notePassedRecords();
      }
    }
  }

  private Failure foreignRecords() {
    return new Failure(Kind.REOPEN, "another producer has committed to " + owned.changelog);
  }
}
