package dev.tidemark.client.tail;

import static dev.tidemark.client.tail.Constants.CATCH_UP_SLICES;
import static dev.tidemark.client.tail.Constants.MAX_HELD_BYTES;
import static dev.tidemark.client.tail.Constants.MIN_SLICE_BYTES;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Wire.Cut;
import dev.tidemark.client.Wire.Progress;
import dev.tidemark.client.Wire.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** What the owner has committed above its floor, and what to tell the primary next. No I/O. */
public final class Tail {
  /** The overhead charged for each segment, so that the number of empty ones is bounded too. */
  private static final long SEGMENT_BYTES = 192;

  /** The records of one transaction, or of one read from the log. It starts where the last ends. */
  public record Segment(long end, boolean markerFollows, Overlay.Sealed rows) {
    public long packedBytes() {
      return SEGMENT_BYTES + rows.batchBytes();
    }
  }

  /**
   * One or more segments, joined. {@code again} says that some of it has been sent before. {@code
   * snapshot} is to be taken at its end, or is null.
   */
  public record Outgoing(
      long start,
      long end,
      boolean markerFollows,
      List<Batch> batches,
      boolean flush,
      boolean flushNext,
      boolean again,
      PendingSnapshots.Snapshot snapshot) {}

  /** By their ends. */
  private final TreeMap<Long, Segment> segments = new TreeMap<>();

  public final PendingSnapshots snapshots;

  public long committed;
  public long applied;
  public long durable;

  /** Volatile, so that a read can name it without the lock. */
  public volatile long floor;

  /** The sender holds commits back, to send them together. */
  public boolean isHeld;

  /** The owner has waited for the primary to apply all below this. */
  public long awaited;

  /** Nothing above this offset may be sent yet. */
  private long sendLimit = Long.MAX_VALUE;

  /** Nothing at or above this offset has been sent yet. */
  private long sent;

  /** The primary is asked to flush until this is durable. */
  private long flushTo;

  /** And not to wait for the floor, or to ignore that while a flush is under way. */
  private boolean isUrgent;

  /** What has been committed since that was asked. */
  private long unaskedBytes;

  /** The last request was refused, or got no answer. */
  private boolean wasRefused;

  /** What the primary lacks is spread over this many more messages. */
  private int slicesLeft;

  /** For a store that was opened at {@code offset}, after {@code lastSnapshot}. */
  public Tail(long offset, long lastSnapshot) {
    snapshots = new PendingSnapshots(lastSnapshot);
    committed = applied = durable = floor = sent = flushTo = offset;
  }

  public void add(Segment segment) {
    if (segment.end <= committed) {
      throw new Failure(
          Kind.CORRUPT, "the log went back from offset " + committed + " to " + segment.end);
    }
    segments.put(segment.end, segment);
    committed = segment.end;
    unaskedBytes += segment.packedBytes();
  }

  /** Delays sending segments that end above {@code offset}. */
  public void limitSending(long offset) {
    sendLimit = offset;
  }

  /**
   * Makes one of the segments that end above {@code offset}, none of which has been sent. Returns
   * how much less they are charged.
   */
  public long join(long offset) {
    var later = segments.tailMap(offset, false);
    if (later.size() < 2) {
      return 0;
    }
    var parts = later.values().stream().map(Segment::rows).toList();
    boolean markerFollows = segments.get(committed).markerFollows;
    later.clear();
    segments.put(committed, new Segment(committed, markerFollows, Overlay.Sealed.join(parts)));
    return (parts.size() - 1) * SEGMENT_BYTES;
  }

  /** Asks for a snapshot of all that is committed. */
  public PendingSnapshots.Snapshot takeSnapshot(long id, Cut cut) {
    return snapshots.add(id, committed, sent >= committed, cut);
  }

  /** Asks for all that is committed to be made durable. */
  public void flush() {
    flushTo = committed;
    unaskedBytes = 0;
    isUrgent = false;
  }

  /**
   * As {@link #flush}. While an earlier request is not yet durable, only if {@code nextBytes} have
   * been committed since. Returns whether it asked.
   */
  public boolean askForFlush(long nextBytes) {
    boolean due = flushTo <= durable ? durable < committed : unaskedBytes >= nextBytes;
    if (due) {
      flush();
      isUrgent = nextBytes != Long.MAX_VALUE;
    }
    return due;
  }

  /**
   * The primary is busy, silent or has no lease. Until it accepts one, retry with a single segment.
   * If it {@code mayBeReplaced}, the rest then goes in slices.
   */
  public void noteRefused(boolean mayBeReplaced) {
    wasRefused = true;
    if (mayBeReplaced) {
      slicesLeft = CATCH_UP_SLICES;
    }
  }

  /** Whether to pause before the next slice. Nothing holds up a flush or a snapshot. */
  public boolean isPaced() {
    return slicesLeft > 0 && durable >= flushTo && snapshots.isEmpty();
  }

  public boolean hasUnsent() {
    var next = segments.higherKey(applied);
    return next != null && next <= sendLimit;
  }

  /**
   * Whether the primary lacks only a few new commits, for which nobody waits. While the owner waits
   * for the floor nothing is held, since only replies bring that.
   */
  public boolean mayHold() {
    if (!hasUnsent()
        || applied < Math.max(sent, awaited)
        || floor < flushTo
        || !snapshots.isEmpty()) {
      return false;
    }
    long roomBytes = MAX_HELD_BYTES;
    for (var unsent = segments.tailMap(applied, false).values().iterator();
        roomBytes > 0 && unsent.hasNext(); ) {
      roomBytes -= unsent.next().packedBytes();
    }
    return roomBytes > 0;
  }

  /** The last transactions that the primary has applied, unless the floor has passed them. */
  public Overlay.Sealed lastApplied() {
    for (var segment : segments.headMap(applied, true).descendingMap().values()) {
      if (segment.rows.endAddress() > 0) {
        return segment.rows;
      }
    }
    return Overlay.Sealed.NONE;
  }

  /** What to send now, or null. */
  public Outgoing next() {
    var batches = new ArrayList<Batch>();
    long end = applied;
    long sizeBytes = 0;
    var unsent = segments.tailMap(applied, false).values();
    int left = isPaced() ? (unsent.size() - 1) / slicesLeft + 1 : segments.size();
    var snapshot = snapshots.nextFrom(applied);
    for (var segment : unsent) {
      if (snapshot != null && snapshot.offset() == end) {
        break;
      }
      sizeBytes += segment.packedBytes();
      int limitBytes = left-- > 0 ? RecordPacker.TARGET_MESSAGE_BYTES : MIN_SLICE_BYTES;
      boolean enough = wasRefused || sizeBytes > limitBytes;
      if (segment.end > sendLimit || (enough && end > applied)) {
        break;
      }
      batches.addAll(segment.rows.batches());
      end = segment.end;
    }
    boolean hasSnapshot =
        snapshot != null && snapshot.offset() == end && (snapshot.isInSegment() || end == applied);
    if (end == applied && !hasSnapshot) {
      return null;
    }
    boolean flush = durable < flushTo && flushTo <= end;
    var outgoing =
        new Outgoing(
            applied,
            end,
            end > applied && segments.get(end).markerFollows,
            batches,
            flush,
            flush && isUrgent,
            applied < sent,
            hasSnapshot ? snapshot : null);
    isUrgent &= !flush;
    sent = Math.max(sent, end);
    return outgoing;
  }

  /** What to wait for while there is nothing to send, or null if all that was sent is safe. */
  public Watch.Builder watch() {
    if (floor >= applied) {
      return null;
    }
    boolean flush = durable < flushTo && durable < applied;
    var watch = Watch.newBuilder().setApplied(applied).setFloor(floor).setFlush(flush);
    return snapshots.isEmpty() ? watch : watch.setLastSnapshot(snapshots.lastDurable);
  }

  /** The primary is at {@code offset}, which may be lower than before if it is a new one. */
  public void resumeFrom(long offset) {
    checkBoundary(offset);
    applied = offset;
    // A restore may take back what was durable, and still stay above the floor.
    durable = Math.min(durable, offset);
  }

  /** Applies the primary's offsets, and returns the segments that have left the tail. */
  public List<Segment> progress(Progress progress) {
    if (progress.getFloor() > progress.getDurable()
        || progress.getDurable() > progress.getApplied()) {
      throw Failure.malformed("its offsets are out of order");
    }
    resumeFrom(progress.getApplied());
    long risen = Math.max(floor, progress.getFloor());
    checkBoundary(risen);
    durable = Math.max(durable, progress.getDurable());
    floor = risen;
    wasRefused = false;
    slicesLeft = hasUnsent() ? Math.max(slicesLeft - 1, 0) : 0;
    var below = segments.headMap(floor, true);
    var left = List.copyOf(below.values());
    below.clear();
    return left;
  }

  /**
   * Only this owner's segments advance the store, so the primary's offset must be a segment
   * boundary.
   */
  private void checkBoundary(long offset) {
    if (offset < floor) {
      throw new Failure(
          Kind.FENCED,
          "the store was restored to offset " + offset + ", below the floor of " + floor);
    }
    if (offset > sent || (offset != floor && !segments.containsKey(offset))) {
      throw new Failure(Kind.FENCED, "another writer took the store to offset " + offset);
    }
  }
}
