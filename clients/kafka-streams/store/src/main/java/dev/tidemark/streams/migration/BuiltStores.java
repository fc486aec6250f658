package dev.tidemark.streams.migration;

import dev.tidemark.streams.rows.StoreSpec;
import java.util.HashMap;
import java.util.Map;

/**
 * The stores from Tidemark's suppliers that this thread has built and not started. Streams builds
 * all of a job's stores before it makes any client, and nothing else tells an instance which they
 * are before it has tasks.
 */
public final class BuiltStores {
  private static final ThreadLocal<Map<String, StoreSpec>> BUILT =
      ThreadLocal.withInitial(HashMap::new);

  private BuiltStores() {}

  public static void add(StoreSpec spec) {
    BUILT.get().put(spec.name(), spec);
  }

  public static void remove(StoreSpec spec) {
    BUILT.get().remove(spec.name());
  }

  /** Removes all, and returns them by name. */
  public static Map<String, StoreSpec> take() {
    var built = BUILT.get();
    BUILT.remove();
    return built;
  }
}
