package dev.tidemark.flink.async;

import dev.tidemark.client.RowIterator;
import dev.tidemark.flink.rows.SerializedKey;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.v2.State;

/** What the calls of one record or timer share, until its last callback has run. */
final class RecordCalls {
  /** A default stack holds about five times as many. */
  private static final int MAX_STACK_FRAMES = 1024;

  private static final int CALLS_PER_STACK_CHECK = 64;

  final SerializedKey key;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<RowIterator> cursors = new ArrayList<>();
  private int uncheckedCalls;

  RecordCalls(SerializedKey key) {
    this.key = key;
  }

  Lane lane(State state) {
    for (var lane : lanes) {
      if (lane.state == state) {
        return lane;
      }
    }
    var lane = new Lane(state);
    lanes.add(lane);
    return lane;
  }

  /**
   * Whether the next callback should start on a new stack. A completed future runs its callback on
   * the caller's, so a long chain of cached reads would overflow that.
   */
  boolean isStackDeep() {
    if (++uncheckedCalls < CALLS_PER_STACK_CHECK) {
      return false;
    }
    boolean isDeep =
        StackWalker.getInstance()
            .walk(frames -> frames.skip(MAX_STACK_FRAMES).findAny().isPresent());
    // A deep call may have no callback, so the next is checked too.
    uncheckedCalls = isDeep ? CALLS_PER_STACK_CHECK : 0;
    return isDeep;
  }

  /** Flink never closes an iterator. */
  RowIterator closeAtEnd(RowIterator cursor) {
    cursors.add(cursor);
    return cursor.onClose(() -> cursors.remove(cursor));
  }

  void end() {
    cursors.forEach(RowIterator::close);
  }
}
