package dev.tidemark.client.transport;

import static dev.tidemark.client.transport.Constants.MAX_SHARED_MESSAGE_BYTES;

import dev.tidemark.client.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The calls that wait for a connection's socket. They can be cancelled until they are taken. */
final class SendQueue {
  private final Map<Long, Call> unsent = new LinkedHashMap<>();

  /**
   * Requests that start a segment wait behind all others. So on a slow link only a few segments are
   * under way at once, and each ends before the node gives up on its parts.
   */
  private final Map<Long, Call> unstarted = new LinkedHashMap<>();

  synchronized void add(List<Call> calls) {
    for (var call : calls) {
      if (!call.reply().isDone()) {
        queueOf(call).put(call.id(), call);
      }
    }
    notifyAll();
  }

  /** Returns whether it was still here. */
  synchronized boolean remove(Call call) {
    return queueOf(call).remove(call.id()) != null;
  }

  private Map<Long, Call> queueOf(Call call) {
    return call instanceof Call.Message message && message.startsSegment() ? unstarted : unsent;
  }

  /** The oldest calls that can share a message. None if there were none within {@code limit}. */
  synchronized List<Call> take(Duration limit) throws InterruptedException {
    // Heartbeats are for the node, whose time a test's clock does not move.
    Clock.SYSTEM.await(this, () -> !unsent.isEmpty() || !unstarted.isEmpty(), limit);
    var taken = new ArrayList<Call>();
    long roomBytes = MAX_SHARED_MESSAGE_BYTES;
    for (var queue : List.of(unsent, unstarted)) {
      for (var calls = queue.values().iterator(); calls.hasNext(); calls.remove()) {
        var call = calls.next();
        roomBytes -= call.sizeBytes();
        if (roomBytes < 0 && !taken.isEmpty()) {
          return taken;
        }
        taken.add(call);
      }
    }
    return taken;
  }
}
