package dev.tidemark.streams;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Backoff;
import dev.tidemark.client.Client;
import dev.tidemark.client.Counters;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Partition;
import dev.tidemark.client.Wire;
import dev.tidemark.streams.Log.Extent;
import dev.tidemark.streams.Log.Mark;
import java.nio.ByteBuffer;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Becoming the owner of one store's partition, and deciding whether it can take up its log. */
record Opening(
    Worker worker,
    Spec spec,
    Wire.Partition id,
    TopicPartition changelog,
    String member,
    Counters counters) {
  private static final Logger LOG = LoggerFactory.getLogger(Opening.class);
  private static final long NEVER = Long.MIN_VALUE;

  Feed run() {
    while (true) {
      var extent = worker.log.extent(changelog);
      var partition = claim(extent);
      try {
        long applied = partition.offsets().committed();
        check(applied, extent);
        long inStepMs = inStepAt(partition, applied, extent);
        if (inStepMs != NEVER) {
          var feed = new Feed(this, partition, extent, inStepMs);
          worker.feeds.add(feed);
          return feed;
        }
        LOG.warn(
            "{} has been behind for so long that compaction may have removed deletes that it needs."
                + " It is dropped, and replayed from the start of its changelog",
            partition);
        partition.close();
        drop(partition);
      } catch (RuntimeException e) {
        partition.close();
        throw e;
      }
    }
  }

  /**
   * The store issues its next epoch on condition that it has issued none since a moment at which
   * this thread was the owner. Otherwise a zombie that opens late would win.
   */
  private Partition claim(Extent extent) {
    var topic = ByteBuffer.allocate(2 * Long.BYTES);
    topic.putLong(extent.id().getMostSignificantBits());
    topic.putLong(extent.id().getLeastSignificantBits());
    var open = Wire.Open.newBuilder().setPartition(id).setLogEnd(extent.end());
    open.setChangelogId(ByteString.copyFrom(topic.array()));
    long deadline = System.nanoTime() + worker.client.config().patience().toNanos();
    for (var backoff = new Backoff(); ; backoff.pause()) {
      var found = worker.client.describe(id);
      confirm();
      boolean fits = found.getExists() && spec.accepts(found.getSettings());
      open.setSettings(fits ? found.getSettings() : spec.settings());
      try {
        return worker.client.open(open.setAfterEpoch(found.getEpoch()).build(), counters);
      } catch (Failure failure) {
        // It may be a zombie's open or our own, with its reply lost. The group will tell.
        if (failure.kind() != Kind.FENCED || System.nanoTime() - deadline >= 0) {
          throw failure;
        }
      }
    }
  }

  /** A task leaves a member only on the member's own thread, or when it is thrown out. */
  private void confirm() {
    if (!worker.log.hasMember(member)) {
      throw new Failure(Kind.FENCED, "this thread is no longer in the job's group");
    }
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
        "it is at offset %d, but %s %s: the changelog has lost records. To go on with what it has, drop the store"
            .formatted(applied, changelog, problem));
  }

  /**
   * A time before which no delete was logged that the store lacks, or {@link #NEVER} if there is no
   * recent one. Compaction forgets a delete without a trace, but not before it is old.
   */
  private long inStepAt(Partition partition, long applied, Extent extent) {
    long now = System.currentTimeMillis();
    if (extent.keepsDeletesMs() == Long.MAX_VALUE || applied >= extent.end()) {
      return now;
    }
    if (applied == 0) {
      worker.log.setMark(changelog, new Mark(partition.incarnation(), now));
      return now;
    }
    // The other half is for the replay, and for clocks that differ.
    long recently = now - extent.keepsDeletesMs() / 2;
    // Records bear any time, but a transaction's marker bears the broker's.
    long recent = worker.log.firstSince(changelog, recently);
    if (isWhole(applied, recent < 0 ? extent.end() : Math.min(recent, extent.end()))) {
      return recently;
    }
    var mark = worker.log.mark(changelog);
    boolean fresh =
        mark != null && mark.incarnation() == partition.incarnation() && mark.timeMs() >= recently;
    return fresh ? mark.timeMs() : NEVER;
  }

  /** A delete that is gone leaves two offsets without a record: its own, and its marker's. */
  private boolean isWhole(long from, long until) {
    long missing = 0;
    while (from < until && missing < 2) {
      var batch = worker.log.read(changelog, from, until);
      missing += batch.end() - from - batch.records().size();
      from = batch.end();
    }
    return missing < 2;
  }

  private void drop(Partition partition) {
    confirm();
    try {
      worker.client.drop(id, partition.incarnation());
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
