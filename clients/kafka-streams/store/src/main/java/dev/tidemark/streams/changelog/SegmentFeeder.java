package dev.tidemark.streams.changelog;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Partition;
import dev.tidemark.streams.changelog.Changelogs.Extent;
import dev.tidemark.streams.fencing.ProducerIdentity;
import dev.tidemark.streams.fencing.WriterHeader;
import dev.tidemark.streams.fencing.ZombieRecords;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;

/**
 * Turns one changelog partition's committed records into an owned partition's segments, for one
 * open. It has five parts: the owner's {@link #commits}, the {@link #replay} of earlier records,
 * the {@link GapCheck} for other writers' records, the {@link #repair} after a zombie, and the
 * {@link #index} by time.
 */
public final class SegmentFeeder {
  public final Partition partition;
  public final TopicPartition changelog;
  public final Extent opened;
  public final SegmentCommitter commits;
  public final Replay replay;
  public final ZombieRepair repair;
  public final TimeIndex index;

  /** Null but for the buffer of a {@code suppress()}. */
  public final BufferIndex buffer;

  /** Set as its task starts. */
  public volatile DroppedRows dropped = new DroppedRows(0, Set.of());

  /** Null with transactions, and if the brokers are too old for it. The open sets it. */
  public volatile ProducerIdentity identity;

  /** The producer with that identity. Null if the changelog is written through Streams' own. */
  public volatile Producer<byte[], byte[]> fenced;

  private final OwnedLog owned;
  private final HeldSegments held;
  private final GapCheck gaps;
  private final DeleteRetention retention;

  /**
   * @param onLogCompaction tells the store that log compaction was turned on after its open
   */
  SegmentFeeder(
      OwnedLog owned, StoreSpec spec, RetentionCheckpoint checkpoint, Runnable onLogCompaction) {
    this.owned = owned;
    partition = owned.partition;
    changelog = owned.changelog;
    opened = owned.opened;
    var own = new WriterHeader(opened.id().hashCode(), opened.end(), partition.epoch(), 0);
    var zombies = new ZombieRecords(own, owned.committed());
    held = new HeldSegments(partition);
    var logEnd = new LogEnd();
    retention = new DeleteRetention(owned, logEnd, checkpoint, onLogCompaction);
    index = new TimeIndex(owned, spec);
    buffer = owned.layout == RowLayout.BUFFER ? new BufferIndex(owned) : null;
    commits = new SegmentCommitter(owned, zombies, held, logEnd, index, buffer);
    repair = new ZombieRepair(owned, zombies, held, commits);
    replay = new Replay(owned, zombies, repair, held, retention, logEnd, index, buffer);
    gaps = new GapCheck(owned, zombies, held, logEnd, commits, repair, replay, retention);
  }

  /** The offset at which a replay resumes. */
  public long next() {
    return owned.next();
  }

  /** Whether the partition's segments are known to have every record that was committed. */
  public boolean hasAllCommits() {
    synchronized (owned) {
      return partition.failure() == null && replay.isComplete() && held.isEmpty();
    }
  }

  /** The changelog's producer, on a thread that has {@code streams}. */
  public Producer<byte[], byte[]> producer(Producer<byte[], byte[]> streams) {
    return fenced == null ? streams : fenced;
  }

  /** Returns this, once it has all that the log had at the open. */
  public SegmentFeeder complete() {
    replay.complete();
    return this;
  }

  /** See {@link GapCheck#checkFirstCommit}. */
  public void checkFirstCommit() {
    gaps.checkFirstCommit();
  }

  /**
   * Fails the partition if it does not go with the input {@code offsets} that its task starts from.
   */
  public void checkStart(Map<TopicPartition, OffsetAndMetadata> offsets) {
    try {
      var own = new HashMap<>(offsets);
      own.values().removeIf(it -> !CommittedEnds.names(it, this));
      CommittedEnds.find(own.values(), this).ifPresent(new StartCheck(owned, own)::run);
    } catch (Failure failure) {
      partition.fail(failure);
    }
  }

  /** See {@link Replay#restoreEnded}. */
  public void restoreEnded(long polledEnd, long position) {
    replay.restoreEnded(polledEnd, position, gaps::passMarkers);
  }

  /**
   * Verifies gaps, skips transaction markers and renews the checkpoint. One thread calls this,
   * often.
   */
  public void verify() {
    gaps.step();
    if (opened.forgetsDeletes()) {
      retention.renewCheckpoint();
    }
  }
}
