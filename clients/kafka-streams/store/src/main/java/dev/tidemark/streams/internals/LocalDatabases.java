package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.field;
import static dev.tidemark.streams.internals.Members.get;
import static dev.tidemark.streams.internals.Members.set;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.streams.processor.StateStore;
import org.apache.kafka.streams.state.internals.metrics.RocksDBMetricsRecorder;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;

/**
 * The open RocksDB databases of one local store: its only one, or one for each segment. The store
 * tells its metrics recorder of each, just after it opens and just before it closes.
 */
public final class LocalDatabases {
  private static final Field OPEN = field(RocksDBMetricsRecorder.class, "storeToValueProviders");

  private static final List<Class<?>> LAYERS =
      List.of(
          StateStore.class,
          Members.type("org.apache.kafka.streams.state.internals.Segments"),
          RocksDBMetricsRecorder.class);

  private final RocksDBMetricsRecorder recorder;

  private LocalDatabases(RocksDBMetricsRecorder recorder) {
    this.recorder = recorder;
  }

  /** For a {@code store} that has started. Empty unless it is one of Kafka's on RocksDB. */
  public static List<LocalDatabases> of(StateStore store) {
    var recorders = Wrappers.find(store, RocksDBMetricsRecorder.class, LAYERS);
    return recorders.stream().map(LocalDatabases::new).toList();
  }

  public List<RocksDB> open() {
    return byName().values().stream().map(LocalDatabases::database).toList();
  }

  @SuppressWarnings("unchecked")
  private Map<String, Object> byName() {
    return (Map<String, Object>) get(OPEN, recorder);
  }

  private static RocksDB database(Object providers) {
    return (RocksDB) get(providers, "db");
  }

  /** From now on {@code closing} gets each one that is about to close, and is no longer open. */
  @SuppressWarnings("serial")
  public void onClose(Consumer<RocksDB> closing) {
    var watched =
        new ConcurrentHashMap<>(byName()) {
          @Override
          public Object remove(Object name) {
            var removed = super.remove(name);
            if (removed != null) {
              closing.accept(database(removed));
            }
            return removed;
          }
        };
    set(OPEN, recorder, watched);
  }

  /** Those that Streams uses. It closes the handle of an empty one in an old format. */
  public static List<ColumnFamilyHandle> families(RocksDB database) {
    return ((List<?>) get(database, "ownedColumnFamilyHandles"))
        .stream()
            .map(ColumnFamilyHandle.class::cast)
            .filter(ColumnFamilyHandle::isOwningHandle)
            .toList();
  }
}
