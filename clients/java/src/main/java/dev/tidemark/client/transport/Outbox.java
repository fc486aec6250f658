package dev.tidemark.client.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds reads back until {@link #flush}, so that those for one node share a frame. */
public final class Outbox {
  /** Holds nothing back. */
  public static final Outbox NONE = new Outbox();

  static {
    NONE.flush();
  }

  private final Map<SendQueue, List<Call>> held = new HashMap<>();
  private volatile boolean isFlushed;

  void add(SendQueue queue, Call call) {
    if (isFlushed || !hold(queue, call)) {
      queue.add(List.of(call));
    }
  }

  private synchronized boolean hold(SendQueue queue, Call call) {
    if (!isFlushed) {
      held.computeIfAbsent(queue, none -> new ArrayList<>()).add(call);
    }
    return !isFlushed;
  }

  /** Sends what was held back. Later reads, such as retries, go at once. */
  public synchronized void flush() {
    isFlushed = true;
    held.forEach(SendQueue::add);
    held.clear();
  }
}
