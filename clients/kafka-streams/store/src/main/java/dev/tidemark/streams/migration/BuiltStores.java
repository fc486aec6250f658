package dev.tidemark.streams.migration;

import dev.tidemark.streams.rows.StoreSpec;
import java.util.HashSet;
import java.util.Set;

/**
 * The stores from Tidemark's suppliers that this thread has built and not started. Streams builds
 * all of a job's stores before it makes any client, and nothing else tells an instance which they
 * are before it has tasks.
 */
public final class BuiltStores {
  private static final ThreadLocal<Set<String>> BUILT = ThreadLocal.withInitial(HashSet::new);

  private BuiltStores() {}

  public static void add(StoreSpec spec) {
    BUILT.get().add(spec.name());
  }

  public static void remove(StoreSpec spec) {
    BUILT.get().remove(spec.name());
  }

  /** Removes all, and returns their names. */
  public static Set<String> take() {
    var built = BUILT.get();
    BUILT.remove();
    return built;
  }
}
