package dev.tidemark.streams;

import dev.tidemark.client.MemoryBudget;
import dev.tidemark.streams.thread.ThreadContext;
import java.util.Map;

/** Makes an instance's tails count as full, with no outage, but not as exhausted. */
final class FullTails {
  static final Map<String, Object> SETTINGS = Map.of(TidemarkConfig.MEMORY_BYTES, 16 << 20);
  private static final long BYTES = 12 << 20;

  private volatile MemoryBudget memory;

  /** On a stream thread of the instance. */
  void attach() {
    memory = ThreadContext.current().worker.client.memory();
  }

  void fill() {
    memory.addTailBytes(BYTES);
  }

  void flush() {
    memory.addTailBytes(-BYTES);
  }

  /** Waits until the instance has polled with full tails for longer than several commits take. */
  static void awaitPolls(Instance instance) {
    long earlierMs = instance.total("blocked-ms-total");
    instance.await("paused polls", () -> instance.total("blocked-ms-total") > earlierMs + 700);
  }
}
