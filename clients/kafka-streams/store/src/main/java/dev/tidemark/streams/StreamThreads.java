package dev.tidemark.streams;

import java.util.List;

/** Gives a new stream thread its features. */
final class StreamThreads {
  private StreamThreads() {}

  static ThreadContext newContext(WorkerContext worker) {
    var thread = new ThreadContext(worker);
    var gate = new InputGate(thread);
    var writes = new WriteLimiter(thread);
    // Last, since it may throw as a store closes, and the others must still hear of that.
    var guarantee =
        worker.transactional ? new ExactlyOnce(thread) : new AtLeastOnce(thread, writes);
    thread.listeners.addAll(List.of(gate, writes, new ThreadPrefetch(worker), guarantee));
    return thread;
  }
}
