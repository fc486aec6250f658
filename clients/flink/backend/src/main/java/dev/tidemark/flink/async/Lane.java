package dev.tidemark.flink.async;

import java.util.LinkedList;
import java.util.Queue;
import org.apache.flink.api.common.state.v2.State;

/**
 * Keeps one record's calls of one state in the order in which they were made, as a fair
 * readers-writer lock would. Flink lets only one record of a key run at a time, so no other calls
 * can touch the same rows.
 */
final class Lane {
  final State state;
  final Queue<Operation> waiting = new LinkedList<>();

  /** One write, or any number of reads. */
  final LinkedList<Operation> running = new LinkedList<>();

  Lane(State state) {
    this.state = state;
  }

  boolean tryEnter(Operation operation) {
    if (!running.isEmpty() && (running.getFirst().writes || operation.writes)) {
      return false;
    }
    return running.add(operation);
  }

  /** A hit is the newest, and misses end about in order, so neither needs a long search. */
  void leave(Operation operation) {
    if (running.getLast() == operation) {
      running.removeLast();
    } else {
      running.remove(operation);
    }
  }
}
