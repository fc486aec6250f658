package dev.tidemark.streams;

import java.util.HashSet;
import java.util.Set;

/**
 * The stores from Tidemark's suppliers that this thread has built and not started. Streams builds
 * all of a job's stores before it makes any client, and nothing else tells an instance which they
 * are before it has tasks.
 */
final class BuiltStores {
  private static final ThreadLocal<Set<String>> BUILT = ThreadLocal.withInitial(HashSet::new);

  private BuiltStores() {}

  static void add(StoreSpec spec) {
    BUILT.get().add(spec.name());
  }

  static void remove(StoreSpec spec) {
    BUILT.get().remove(spec.name());
  }

  /** Removes all, and returns their names. */
  static Set<String> take() {
    var built = BUILT.get();
    BUILT.remove();
    return built;
  }
}
