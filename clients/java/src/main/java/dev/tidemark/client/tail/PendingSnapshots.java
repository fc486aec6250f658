package dev.tidemark.client.tail;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Wire.Cut;
import dev.tidemark.client.Wire.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The snapshots that the owner has asked for, and that are not known to be durable. They are a part
 * of its tail, so a new primary is asked for them too. No I/O.
 */
public final class PendingSnapshots {
  /**
   * One snapshot.
   *
   * @param isInSegment it goes with the segment that ends at its offset. Otherwise it follows that
   *     in an empty one.
   * @param cut null unless it answers an operator's request
   */
  public record Snapshot(
      long id,
      long previous,
      long offset,
      boolean isInSegment,
      Cut cut,
      CompletableFuture<Void> durable) {}

  /** Oldest first. */
  private final Deque<Snapshot> pending = new ArrayDeque<>();

  /** The last that the primary has named as durable, or 0. */
  long lastDurable;

  PendingSnapshots(long lastDurable) {
    this.lastDurable = lastDurable;
  }

  public boolean isEmpty() {
    return pending.isEmpty();
  }

  private boolean contains(long id) {
    return pending.stream().anyMatch(snapshot -> snapshot.id == id);
  }

  /** A segment that {@code wasSent} without it may still arrive, so it cannot go with that one. */
  Snapshot add(long id, long offset, boolean wasSent, Cut cut) {
    if (id == 0 || id == lastDurable || contains(id)) {
      throw new Failure(Failure.Kind.INVALID, "a snapshot needs a new id, which is not 0");
    }
    var last = pending.peekLast();
    boolean isInSegment = !wasSent && (last == null || last.offset < offset);
    long previous = last == null ? lastDurable : last.id;
    pending.add(new Snapshot(id, previous, offset, isInSegment, cut, new CompletableFuture<>()));
    return pending.getLast();
  }

  /** The first that a primary at offset {@code applied} may not have been asked for, or null. */
  Snapshot nextFrom(long applied) {
    for (var snapshot : pending) {
      if (snapshot.offset > applied || (snapshot.offset == applied && !snapshot.isInSegment)) {
        return snapshot;
      }
    }
    return null;
  }

  /** Removes and returns those that have become durable. */
  public List<Snapshot> progress(Progress progress) {
    lastDurable = progress.getLastSnapshot();
    var durable = new ArrayList<Snapshot>();
    boolean isAhead = contains(lastDurable);
    for (var snapshot : pending) {
      if (isAhead) {
        durable.add(snapshot);
        isAhead = snapshot.id != lastDurable;
      } else if (snapshot.isInSegment && progress.getDurable() >= snapshot.offset) {
        throw Failure.malformed("it has passed a snapshot without taking it");
      }
    }
    pending.removeAll(durable);
    return durable;
  }

  /** Removes and returns all. */
  public List<Snapshot> clear() {
    var all = List.copyOf(pending);
    pending.clear();
    return all;
  }
}
