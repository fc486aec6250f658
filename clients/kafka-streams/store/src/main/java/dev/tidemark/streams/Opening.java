package dev.tidemark.streams;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Backoff;
import dev.tidemark.client.Client;
import dev.tidemark.client.Counters;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.Log.Extent;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Becoming the owner of one store's partition, and deciding whether it can take up its log. */
record Opening(
    Worker worker,
    Spec spec,
    Wire.Partition id,
    TopicPartition changelog,
    BooleanSupplier isOwner,
    Counters counters) {
  private static final Logger LOG = LoggerFactory.getLogger(Opening.class);

  Feed run() {
    long deadline = System.nanoTime() + worker.client.config().timeout().toNanos();
    for (var backoff = new Backoff(); ; backoff.pause()) {
      var extent = worker.log.extent(changelog);
      var found = worker.client.describe(id);
      if (!isOwner.getAsBoolean()) {
        throw new Failure(Kind.FENCED, "this thread no longer has the task");
      }
      try {
        var feed = attempt(found, extent);
        if (feed != null) {
          worker.feeds.add(feed);
          return feed;
        }
      } catch (Failure failure) {
        // It may be a zombie's open or our own, with its reply lost. The group will tell.
        if (failure.kind() != Kind.FENCED || System.nanoTime() - deadline >= 0) {
          throw failure;
        }
      }
    }
  }

  /**
   * The store issues its next epoch on condition that it has issued none since it was {@code
   * found}, and this thread was the owner after that. Otherwise a zombie that opens late would win.
   * Gives null if the store had to be dropped.
   */
  private Feed attempt(Wire.Description found, Extent extent) {
    var topic = ByteBuffer.allocate(2 * Long.BYTES);
    topic.putLong(extent.id().getMostSignificantBits());
    topic.putLong(extent.id().getLeastSignificantBits());
    var changelogId = ByteString.copyFrom(topic.array());
    boolean imported =
        !found.getOwned() && found.getExists() && found.getChangelogId().equals(changelogId);
    // An import's rows are dropped before the open, while that needs no administrator's token.
    if (imported && findMark(found.getIncarnation(), found.getApplied(), extent, false) == null) {
      drop(found.getIncarnation(), true);
      return null;
    }
    boolean fits = found.getExists() && spec.accepts(found.getSettings());
    var open = Wire.Open.newBuilder().setPartition(id).setLogEnd(extent.end());
    open.setChangelogId(changelogId).setAfterEpoch(found.getEpoch());
    open.setSettings(fits ? found.getSettings() : spec.settings());
    var partition = worker.client.open(open.build(), counters);
    try {
      long applied = partition.offsets().committed();
      if (!found.getOwned() || !lacksOnlyAMarker(applied, extent)) {
        check(applied, extent);
      }
      var mark = findMark(partition.incarnation(), applied, extent, found.getOwned());
      if (mark != null) {
        if (extent.forgetsDeletes()) {
          worker.log.setMark(changelog, mark);
        }
        return new Feed(this, partition, extent, mark);
      }
      drop(partition.incarnation(), false);
    } catch (RuntimeException e) {
      partition.close();
      throw e;
    }
    partition.close();
    return null;
  }

  /**
   * A job that stops leaves its last marker unsent, and retention may then empty a window
   * changelog. The last offset of a log of transactions, all decided, can only have been a marker.
   */
  private boolean lacksOnlyAMarker(long applied, Extent extent) {
    return applied + 1 == extent.start() && extent.start() == worker.log.writtenEnd(changelog);
  }

  private void check(long applied, Extent extent) {
    String problem;
    if (applied > 0 && applied < extent.start()) {
      problem = "starts at " + extent.start();
    } else if (applied > extent.end() && applied > worker.log.writtenEnd(changelog)) {
      problem = "ends before that";
    } else {
      return;
    }
    throw new Failure(
        Kind.CORRUPT,
        "it is at offset %d, but %s %s: the changelog has lost records. If they cannot be brought back, drop the store to replay what is left. That loses every row that the changelog no longer has"
            .formatted(applied, changelog, problem));
  }

  /**
   * A mark by which the store may take up its changelog at {@code applied}, or null. Compaction
   * forgets a delete without a trace, but not before it is old.
   */
  private Mark findMark(long incarnation, long applied, Extent extent, boolean owned) {
    // An owner's last segment may end just before its marker.
    boolean inStep = applied + (owned ? 1 : 0) >= extent.end();
    if (applied == 0 || inStep || !extent.forgetsDeletes()) {
      return extent.mark(incarnation, applied);
    }
    var saved = worker.log.mark(changelog);
    var mark = saved == null ? null : saved.limitedBy(extent);
    return mark != null && mark.vouchesFor(incarnation, applied, System.currentTimeMillis())
        ? mark
        : null;
  }

  private void drop(long incarnation, boolean unlessOwned) {
    LOG.warn(
        "{} has been behind for so long that compaction may have removed deletes that it needs."
            + " It is dropped, and replayed from the start of its changelog",
        this);
    try {
      worker.client.drop(id, incarnation, unlessOwned);
    } catch (Failure failure) {
      var why = "it may lack deletes that its changelog has forgotten, and cannot be dropped: ";
      throw new Failure(failure.kind(), why + failure.getMessage());
    }
  }

  @Override
  public String toString() {
    return Client.show(id);
  }
}
