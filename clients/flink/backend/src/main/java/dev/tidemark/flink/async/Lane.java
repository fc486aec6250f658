package dev.tidemark.flink.async;

import java.util.LinkedList;
import java.util.Queue;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.runtime.asyncprocessing.RecordContext;

/**
 * Keeps one record's calls of one state in the order in which they were made, as a fair
 * readers-writer lock would. Flink lets only one record of a key run at a time, so no other calls
 * can touch the same rows.
 */
final class Lane {
  final Queue<Operation> waiting = new LinkedList<>();
  private final State state;
  private final Lane next;
  private int running;
  private boolean isWriting;

  private Lane(State state, Lane next) {
    this.state = state;
    this.next = next;
  }

  /** A record's lanes are a linked list, in the slot that its context has for the backend. */
  static Lane of(RecordContext<?> context, State state) {
    var first = (Lane) context.getExtra();
    for (var lane = first; lane != null; lane = lane.next) {
      if (lane.state == state) {
        return lane;
      }
    }
    var lane = new Lane(state, first);
    context.setExtra(lane);
    return lane;
  }

  boolean tryEnter(Operation operation) {
    if (running > 0 && (isWriting || operation.writes)) {
      return false;
    }
    running++;
    isWriting = operation.writes;
    return true;
  }

  void leave() {
    running--;
  }
}
