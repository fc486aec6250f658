package dev.tidemark.streams.changelog;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Backoff;
import dev.tidemark.client.Client;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Partition.Marker;
import dev.tidemark.client.PartitionCounters;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import dev.tidemark.streams.changelog.RetentionCheckpoint.Store;
import dev.tidemark.streams.fencing.ProducerIdentity;
import dev.tidemark.streams.fencing.WriterHeader;
import dev.tidemark.streams.rows.StoreSpec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens one store's partition as its owner, and decides whether it can resume its changelog. */
public record StoreOpener(
    ChangelogAccess access,
    StoreSpec spec,
    Wire.Partition id,
    TopicPartition changelog,
    TaskInputs inputs,
    BooleanSupplier isOwner,
    PartitionCounters counters) {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOpener.class);

  public SegmentFeeder run() {
    long deadline = System.nanoTime() + access.client.config().timeout().toNanos();
    for (var backoff = new Backoff(); ; backoff.pause()) {
      var extent = new ConfirmedExtent(access, id, changelog, inputs).find();
      var written = access.transactional ? null : access.log.producerEpochs(changelog);
      var found = access.client.describeFromMemory(id);
      checkOwner();
      try {
        var feeder = attempt(found, extent);
        if (feeder != null) {
          if (written != null) {
            claimIdentity(feeder, written);
          }
          access.verifier.feeders.add(feeder);
          return feeder;
        }
      } catch (Failure failure) {
        // A zombie's open won, or our own did and its reply was lost. The next membership check
        // decides.
        if (failure.kind() != Kind.FENCED || System.nanoTime() - deadline >= 0) {
          throw failure;
        }
      }
    }
  }

  private void checkOwner() {
    if (!isOwner.getAsBoolean()) {
      throw new Failure(Kind.FENCED, "this thread no longer has the task");
    }
  }

  /** A thread that still has the task after its claim knows that each successor will see that. */
  private void claimIdentity(SegmentFeeder feeder, Map<Long, Integer> written) {
    long epoch = feeder.partition.epoch();
    try {
      feeder.identity =
          access.log.claimIdentity(
              changelog,
              last -> ProducerIdentity.of(access.client.cluster(), epoch, written, last));
      checkOwner();
    } catch (RuntimeException e) {
      feeder.partition.close();
      throw e;
    }
  }

  /**
   * Opens on condition that the epoch is still the one that was {@code found} before this thread
   * confirmed its membership. Otherwise a zombie that opens late would win. Returns null if the
   * store had to be dropped.
   */
  private SegmentFeeder attempt(Wire.Description found, Extent extent) {
    if (CloneMark.isOfUnfinishedSplit(access.log, changelog, extent)) {
      throw new Failure(
          Kind.CORRUPT, "its `tidemark split` has not ended: stop this job, and finish that first");
    }
    var topic = ByteBuffer.allocate(2 * Long.BYTES);
    topic.putLong(extent.id().getMostSignificantBits());
    topic.putLong(extent.id().getLeastSignificantBits());
    var changelogId = ByteString.copyFrom(topic.array());
    boolean imported =
        !found.getOwned() && found.getExists() && found.getChangelogId().equals(changelogId);
    // An import's rows are dropped before the open, while that needs no administrator's token.
    if (imported && !canResumeImport(found, extent)) {
      return null;
    }
    new LostStore(access, spec, changelog, inputs.partitions, extent).check(id, found);
    boolean fits = found.getExists() && spec.accepts(found.getSettings());
    var open = Wire.Open.newBuilder().setPartition(id);
    open.setLogStart(extent.start()).setLogEnd(extent.end());
    open.setIsCompacted(extent.forgetsDeletes()).setHasStreamsRows(true);
    open.setTopology(access.topology.get());
    open.setChangelogId(changelogId).setAfterEpoch(found.getEpoch());
    open.setSettings(fits ? found.getSettings() : spec.settings());
    var partition = open(open.build(), found);
    try {
      long applied = partition.offsets().committed();
      var marker = found.getOwned() && access.transactional ? partition.marker() : Marker.NOT_DUE;
      if (marker == Marker.NOT_DUE || !lacksOnlyTheLastOffset(applied, extent)) {
        check(applied, extent);
      } else if (marker == Marker.UNKNOWN) {
        throw unknownMarker(applied);
      }
      if (dropsToKeepRowsLonger(partition)) {
        partition.close();
        return null;
      }
      var store = new Store(partition.incarnation(), partition.storeId());
      var checkpoint =
          findCheckpoint(
              store,
              applied,
              marker == Marker.DUE,
              extent,
              found,
              () -> access.log.checkpoints(changelog));
      boolean lacksOnlyMarker = marker == Marker.DUE && applied + 1 == extent.end();
      if (checkpoint != null
          && (lacksOnlyMarker || !coverage().lacksDelete(applied, extent, checkpoint))) {
        if (wasCompacted(found, applied, extent)) {
          access.log.saveCheckpoint(changelog, checkpoint);
        }
        return newFeeder(partition, extent, checkpoint);
      }
      long epoch = partition.epoch();
      boolean isDoubted = marker == Marker.UNKNOWN && applied + 1 == extent.end();
      String hint = isDoubted ? ". If it lacks only a transaction marker, " + upgrade() : "";
      if (!drop(epoch, hint, start -> access.client.dropAsOwner(id, epoch, start))) {
        return resumeUncovered(partition, store, marker, extent);
      }
    } catch (RuntimeException e) {
      partition.close();
      throw e;
    }
    partition.close();
    return null;
  }

  /**
   * An import or a restore may have made the store since it was {@code found}, with other settings.
   * That raises no epoch, and no description shows it until it is durable.
   */
  private Partition open(Wire.Open request, Wire.Description found) {
    try {
      return access.client.open(request, counters);
    } catch (Failure failure) {
      if (failure.isMismatch()
          && (!found.getExists()
              || access.client.describeFromMemory(id).getEpoch() != found.getEpoch())) {
        throw new Failure(Kind.FENCED, "the store was made anew during this open");
      }
      throw failure;
    }
  }

  /**
   * Whether it has dropped the store because of {@code RemoteTimedStore.checkKept}. One late record
   * is worth neither other rows nor the job, so a store that cannot be replayed goes on as it is.
   */
  private boolean dropsToKeepRowsLonger(Partition partition) {
    int attempts = access.replayAttempts.getOrDefault(changelog, 0);
    if (attempts == 0 || spec.keepsSegment(partition.retentionMs())) {
      return false;
    }
    access.replayAttempts.put(changelog, attempts - 1);
    String refusal = "it has rows that its changelog no longer has";
    try {
      long start = access.log.extent(changelog).start();
      if (isCovered(partition.epoch())) {
        checkUntrimmed(start);
        access.client.dropAsOwner(id, partition.epoch(), start);
        LOG.warn("{} is dropped and replayed, so that it keeps rows for late records", this);
        return true;
      }
    } catch (Failure failure) {
      if (!failure.isFatal()) {
        throw failure;
      }
      refusal = failure.getMessage();
    }
    access.replayAttempts.put(changelog, 0);
    LOG.warn(
        "Late records will be dropped, since {} lacks their windows. It cannot be replayed: {}",
        this,
        refusal);
    return false;
  }

  /** If not, it is dropped, or has changed since it was {@code found}. */
  private boolean canResumeImport(Wire.Description found, Extent extent) {
    // In this order, since an import that is running may save a checkpoint above an earlier offset.
    List<RetentionCheckpoint> saved =
        wasCompacted(found, found.getDurable(), extent)
            ? access.log.checkpoints(changelog)
            : List.of();
    var now = access.client.describeFromMemory(id);
    if (now.getEpoch() != found.getEpoch()) {
      return false;
    }
    var store = new Store(now.getIncarnation(), now.getStoreId());
    var checkpoint = findCheckpoint(store, now.getApplied(), false, extent, found, () -> saved);
    if (checkpoint != null && !coverage().lacksDelete(now.getApplied(), extent, checkpoint)) {
      return true;
    }
    // Only an import of rows that expire may fall behind its changelog's start by itself.
    if (now.getSettings().getRetentionMs() == 0 && !now.getCanBePutBack()) {
      check(now.getApplied(), extent);
    }
    if (!drop(
        now.getEpoch(), "", start -> access.client.dropImport(id, now.getIncarnation(), start))) {
      throw uncovered();
    }
    return false;
  }

  /**
   * A store that has no recent checkpoint and cannot be dropped may still go on, if the offsets
   * that it lacks leave no room for a forgotten delete. That is usual after a job was killed.
   */
  private SegmentFeeder resumeUncovered(
      Partition partition, Store store, Marker marker, Extent extent) {
    long applied = partition.offsets().committed();
    // A whole changelog fails to cover a store only by a zombie's record, which an operator must
    // see.
    if (extent.start() == 0) {
      throw uncovered();
    }
    long end = access.transactional ? readWhole(applied, extent, records -> {}) : extent.end();
    if (access.transactional
        ? !isUncommitted(end, end > applied || marker == Marker.DUE, extent)
        : !isWhole(applied, extent)) {
      boolean isDoubted = marker == Marker.UNKNOWN && isUncommitted(end, true, extent);
      throw isDoubted ? unknownMarker(applied) : uncovered();
    }
    var checkpoint = extent.checkpoint(store, end);
    var feeder = newFeeder(partition, extent, checkpoint);
    // A later read may find a delete gone, so the records that are applied are checked too.
    if (readWhole(applied, extent, feeder.replay::replayInOpen) < end) {
      throw uncovered();
    }
    access.log.saveCheckpoint(changelog, checkpoint);
    return feeder;
  }

  /**
   * Passes the committed records on, and returns the offset after the last. Throws before one that
   * follows a gap, unless that can only be a transaction marker. With transactions the first must
   * begin one, so that a marker is known to follow the last.
   */
  private long readWhole(
      long applied, Extent extent, Consumer<List<ConsumerRecord<byte[], byte[]>>> each) {
    long next = applied;
    for (long from = applied; from < extent.end(); ) {
      var batch = access.log.read(changelog, from, extent.end());
      for (var record : batch.records()) {
        boolean begins = WriterHeader.followsMarker(record, extent.id().hashCode());
        if (record.offset() > next + (begins ? 1 : 0)
            || (access.transactional && next == applied && !begins)) {
          throw uncovered();
        }
        next = record.offset() + 1;
      }
      each.accept(batch.records());
      from = batch.end();
    }
    return next;
  }

  private boolean isWhole(long from, Extent extent) {
    return access.log.countWritten(changelog, from, extent.end()) == extent.end() - from;
  }

  /**
   * Whether nothing was ever committed from {@code end} on, where no committed record is now. Only
   * two offsets may lack a record: the marker of the records before, if that is due, and the marker
   * of aborted ones. A forgotten delete would be one more.
   */
  private boolean isUncommitted(long end, boolean isMarkerDue, Extent extent) {
    long aborted = access.log.countWritten(changelog, end, extent.end());
    int markers = (isMarkerDue ? 1 : 0) + (aborted > 0 ? 1 : 0);
    return extent.end() - end - aborted <= markers
        && access.log.writtenEnd(changelog) == extent.end();
  }

  private Failure uncovered() {
    return new Failure(
        Kind.CORRUPT,
        "it has been behind for so long that it may lack deletes which %s has forgotten, and it has rows that the changelog no longer has. To keep it, with any row whose delete is gone, run `tidemark rebuild %s --keep-rows`. To give those rows up, drop the store"
            .formatted(changelog, this));
  }

  private Failure unknownMarker(long applied) {
    return new Failure(
        Kind.CORRUPT,
        "it may lack one record: %s has none at offset %d, and an earlier version has not noted whether that was a transaction marker. It was one if the job has always had exactly_once_v2. Then %s"
            .formatted(changelog, applied, upgrade()));
  }

  private String upgrade() {
    return "run `tidemark upgrade %s` to list all such partitions, and `tidemark upgrade %<s --accept` to let them go on with every row"
        .formatted(id.getJob());
  }

  /**
   * A job that stops leaves its last transaction marker unsent, and retention may then empty a
   * window changelog.
   */
  private boolean lacksOnlyTheLastOffset(long applied, Extent extent) {
    return applied > 0
        && applied + 1 == extent.start()
        && (extent.start() == access.log.writtenEnd(changelog) || beginsWithAnExport(extent));
  }

  /** {@code tidemark export} writes only after the last marker, and only rows of the store. */
  private boolean beginsWithAnExport(Extent extent) {
    for (long from = extent.start(); from == extent.start() && from < extent.end(); ) {
      var batch = access.log.read(changelog, from, from + 1);
      if (!batch.records().isEmpty()) {
        return batch.records().get(0).headers().lastHeader("tidemark-export") != null;
      }
      from = batch.end();
    }
    // One that was interrupted has left a record that is not committed.
    return access.log.countWritten(changelog, extent.start(), extent.start() + 1) == 1;
  }

  private void check(long applied, Extent extent) {
    String problem;
    if (applied > 0 && applied < extent.start()) {
      problem = "starts at " + extent.start();
    } else if (applied > extent.end() && applied > access.log.writtenEnd(changelog)) {
      retryIfTheLogReaches(applied);
      problem = "ends before that, unless its leader is cut off from Kafka's controller";
    } else {
      return;
    }
    throw new Failure(
        Kind.CORRUPT,
        "it is at offset %d, but %s %s: the changelog has lost records. If they cannot be brought back, drop the store to replay what is left. That loses every row that the changelog no longer has"
            .formatted(applied, changelog, problem));
  }

  /**
   * A leader that was deposed while it was paused answers with its old end, until it hears of that.
   * The open must then start again, since its extent is as old.
   */
  private void retryIfTheLogReaches(long applied) {
    long deadline = System.nanoTime() + Constants.DEPOSED_LEADER_NANOS;
    for (var backoff = new Backoff(); System.nanoTime() - deadline < 0; backoff.pause()) {
      if (access.log.writtenEnd(changelog) >= applied) {
        throw new Failure(Kind.RETRY, "a broker gave an old end of " + changelog);
      }
      access.log.forgetLeaders();
    }
  }

  /**
   * A checkpoint that lets the store resume its changelog at {@code applied}, or null. Log
   * compaction removes a tombstone without a trace, but not before {@code delete.retention.ms}.
   */
  private RetentionCheckpoint findCheckpoint(
      Store store,
      long applied,
      boolean isMarkerDue,
      Extent extent,
      Wire.Description found,
      Supplier<List<RetentionCheckpoint>> load) {
    if (applied == 0 || !wasCompacted(found, applied, extent)) {
      return extent.checkpoint(store, applied);
    }
    // The last stable offset would not do: a new leader may find a hanging transaction far below.
    long written = access.log.writtenEnd(changelog);
    var saved = applied >= written ? null : findSaved(store, applied, extent, load.get());
    if (saved != null) {
      return saved;
    }
    // A forgotten delete looks like a marker, so only one that the last segment announced counts.
    if (applied >= written || (isMarkerDue && applied + 1 == written && applied < extent.end())) {
      return extent.checkpoint(store, applied);
    }
    if (applied + 1 >= extent.end() && extent.end() < written) {
      access.log.abortReopenedTransactions(changelog);
      throw new Failure(Kind.RETRY, Changelogs.openTransaction(changelog, extent.end()));
    }
    return null;
  }

  private SegmentFeeder newFeeder(
      Partition partition, Extent extent, RetentionCheckpoint checkpoint) {
    var owned =
        new OwnedLog(
            access.log,
            access.transactional,
            access.timeLimit,
            spec,
            changelog,
            isOwner,
            partition,
            extent);
    var feeder =
        new SegmentFeeder(
            owned, spec, checkpoint, () -> noteLogCompaction(partition.epoch(), extent));
    feeder.replay.deadline = access.openDeadline.get();
    return feeder;
  }

  private RetentionCheckpoint findSaved(
      Store store, long applied, Extent extent, List<RetentionCheckpoint> kept) {
    var last = kept.isEmpty() ? null : kept.get(kept.size() - 1);
    if (last != null && extent.keepsDeletesMs() < last.keepsDeletesMs()) {
      // This lowers all that are kept. If the open stops, an operator may change the setting back.
      access.log.saveCheckpoint(changelog, last.limitedBy(extent.keepsDeletesMs()));
    }
    return kept.stream()
        .map(saved -> saved.limitedBy(extent.keepsDeletesMs()))
        .filter(saved -> saved.allowsResuming(store, applied, System.currentTimeMillis()))
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  /**
   * Tells a store whose replay has stopped that log compaction was turned on after its open.
   * Otherwise the next open would take it for safe once that is turned off again.
   */
  private void noteLogCompaction(long epoch, Extent opened) {
    var store = access.client.describeFromMemory(id);
    if (store.getEpoch() == epoch) {
      var open = Wire.Open.newBuilder().setPartition(id).setAfterEpoch(epoch);
      open.setLogStart(opened.start()).setLogEnd(opened.end()).setIsCompacted(true);
      open.setChangelogId(store.getChangelogId()).setSettings(store.getSettings());
      access.client.open(open.build(), new PartitionCounters()).close();
    }
  }

  /** To turn log compaction off brings back no tombstone that it has removed above the offset. */
  private static boolean wasCompacted(Wire.Description store, long offset, Extent extent) {
    return extent.forgetsDeletes() || offset < store.getCompactedUntil();
  }

  /**
   * Sends {@code request} with the log's start, if the store is still at {@code epoch} and a replay
   * from there gives it back. Should the log be trimmed first, the next open undoes the drop.
   * Returns false if the log does not cover the store. The {@code hint} ends what is said of it.
   */
  private boolean drop(long epoch, String hint, LongConsumer request) {
    long start = access.log.extent(changelog).start();
    if (!isCovered(epoch)) {
      return false;
    }
    checkUntrimmed(start);
    LOG.warn(
        "{} has been behind for so long that log compaction may have removed deletes that it needs."
            + " It is dropped, and replayed from the start of its changelog{}",
        this,
        hint);
    try {
      request.accept(start);
    } catch (Failure failure) {
      var why = "it may lack deletes that its changelog has forgotten, and cannot be dropped: ";
      throw new Failure(failure.kind(), why + failure.getMessage() + hint);
    }
    return true;
  }

  /** Throws unless the store is still at {@code epoch}, and this thread still has its task. */
  private boolean isCovered(long epoch) {
    var store = access.client.describeFromMemory(id);
    boolean covered =
        store.getEpoch() == epoch
            && !CloneMark.begins(access.log, changelog)
            && coverage().covers(store);
    // A newer owner's checkpoint would explain it all.
    if (access.client.describeFromMemory(id).getEpoch() != epoch || !isOwner.getAsBoolean()) {
      throw new Failure(Kind.FENCED, "another owner has taken it during this open");
    }
    return covered;
  }

  private LogCoverage coverage() {
    return new LogCoverage(access, spec, id, changelog);
  }

  private void checkUntrimmed(long start) {
    if (access.log.extent(changelog).start() != start) {
      throw new Failure(Kind.RETRY, changelog + " was trimmed while it was read");
    }
  }

  @Override
  public String toString() {
    return Client.show(id);
  }
}
