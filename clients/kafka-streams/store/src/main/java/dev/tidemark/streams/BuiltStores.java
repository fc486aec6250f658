package dev.tidemark.streams;

import java.util.HashMap;
import java.util.Map;

/**
 * The stores from Tidemark's suppliers that this thread has built and not started. Streams builds
 * all of a job's stores before it makes any client, and nothing else tells an instance which they
 * are before it has tasks.
 */
final class BuiltStores {
  private static final ThreadLocal<Map<String, StoreSpec>> BUILT =
      ThreadLocal.withInitial(HashMap::new);

  private BuiltStores() {}

  static void add(StoreSpec spec) {
    BUILT.get().put(spec.name(), spec);
  }

  static void remove(StoreSpec spec) {
    BUILT.get().remove(spec.name());
  }

  /** Removes and returns all, by name. */
  static Map<String, StoreSpec> take() {
    var built = BUILT.get();
    BUILT.remove();
    return built;
  }
}
