package dev.tidemark.streams;

import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.StreamsVersion;
import dev.tidemark.streams.rows.RowLayout;
import dev.tidemark.streams.rows.StoreSpec;
import dev.tidemark.streams.stores.LocalFallbackStore;
import dev.tidemark.streams.stores.RemoteKeyValueStore;
import dev.tidemark.streams.stores.RemoteSessionStore;
import dev.tidemark.streams.stores.RemoteWindowStore;
import dev.tidemark.streams.stores.StoreMetrics;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.SessionBytesStoreSupplier;
import org.apache.kafka.streams.state.SessionStore;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowBytesStoreSupplier;
import org.apache.kafka.streams.state.WindowStore;
import org.apache.kafka.streams.state.internals.RocksDbTimeOrderedSessionBytesStoreSupplier;

/**
 * Suppliers of stores that live in Tidemark. Each takes the place of the method of the same name in
 * {@link Stores}, whose builders take them as they are. The job needs {@link Tidemark#configure}.
 */
public final class TidemarkStores {
  /** Streams' record cache is told that there is only one segment, since rows are not in any. */
  private static final long SEGMENT_MS = Long.MAX_VALUE;

  private TidemarkStores() {}

  public static KeyValueBytesStoreSupplier persistentKeyValueStore(String name) {
    return new KeyValueSupplier(
        spec(name, RowLayout.KEY_VALUE, false, 0), Stores.persistentKeyValueStore(name));
  }

  public static KeyValueBytesStoreSupplier persistentTimestampedKeyValueStore(String name) {
    return new KeyValueSupplier(
        spec(name, RowLayout.KEY_VALUE, true, 0), Stores.persistentTimestampedKeyValueStore(name));
  }

  /**
   * Its rows are deleted, from the changelog too, once the task's stream time is {@code retention}
   * past their timestamps. Its builder must have caching off.
   */
  public static KeyValueBytesStoreSupplier persistentKeyValueStore(
      String name, Duration retention) {
    return new KeyValueSupplier(
        spec(name, RowLayout.KEY_VALUE, false, positiveMs(name, retention)),
        Stores.persistentKeyValueStore(name));
  }

  /** The same, by the timestamp that is put with each value. */
  public static KeyValueBytesStoreSupplier persistentTimestampedKeyValueStore(
      String name, Duration retention) {
    return new KeyValueSupplier(
        spec(name, RowLayout.KEY_VALUE, true, positiveMs(name, retention)),
        Stores.persistentTimestampedKeyValueStore(name));
  }

  /** For the DSL. */
  static KeyValueBytesStoreSupplier keyValues(String name, boolean timestamped) {
    return new KeyValueSupplier(
        spec(name, RowLayout.KEY_VALUE, timestamped, 0).withIsOfDsl(true),
        timestamped
            ? Stores.persistentTimestampedKeyValueStore(name)
            : Stores.persistentKeyValueStore(name));
  }

  private static long positiveMs(String name, Duration retention) {
    if (retention.toMillis() <= 0) {
      throw new IllegalArgumentException("The retention of " + name + " must be at least 1 ms");
    }
    return retention.toMillis();
  }

  public static WindowBytesStoreSupplier persistentWindowStore(
      String name, Duration retention, Duration windowSize, boolean retainDuplicates) {
    var stock = Stores.persistentWindowStore(name, retention, windowSize, retainDuplicates);
    return new WindowSupplier(windowSpec(stock, false), stock);
  }

  public static WindowBytesStoreSupplier persistentTimestampedWindowStore(
      String name, Duration retention, Duration windowSize, boolean retainDuplicates) {
    var stock =
        Stores.persistentTimestampedWindowStore(name, retention, windowSize, retainDuplicates);
    return new WindowSupplier(windowSpec(stock, true), stock);
  }

  public static SessionBytesStoreSupplier persistentSessionStore(String name, Duration retention) {
    return sessions(Stores.persistentSessionStore(name, retention), false);
  }

  public static WindowBytesStoreSupplier windows(
      WindowBytesStoreSupplier stock, boolean timestamped, boolean emitsFinal) {
    var spec = windowSpec(stock, timestamped).withEmitsFinal(emitsFinal).withIsOfDsl(true);
    return new WindowSupplier(spec, stock);
  }

  private static StoreSpec windowSpec(WindowBytesStoreSupplier stock, boolean timestamped) {
    return spec(stock.name(), RowLayout.WINDOW, timestamped, stock.retentionPeriod());
  }

  static SessionBytesStoreSupplier sessions(SessionBytesStoreSupplier stock) {
    return sessions(stock, true);
  }

  private static SessionBytesStoreSupplier sessions(
      SessionBytesStoreSupplier stock, boolean isOfDsl) {
    var spec = spec(stock.name(), RowLayout.SESSION, false, stock.retentionPeriod());
    boolean emitsFinal = stock instanceof RocksDbTimeOrderedSessionBytesStoreSupplier;
    return new SessionSupplier(spec.withEmitsFinal(emitsFinal).withIsOfDsl(isOfDsl), stock);
  }

  private static StoreSpec spec(
      String name, RowLayout layout, boolean timestamped, long retentionMs) {
    StreamsVersion.check();
    if (!Objects.requireNonNull(name, "name cannot be null").matches("[\\w-][\\w.-]*")) {
      throw new IllegalArgumentException(
          name + " is not a store's name: use A-Za-z0-9._- and do not start with a dot");
    }
    return new StoreSpec(name, layout, timestamped, retentionMs);
  }

  private record KeyValueSupplier(StoreSpec spec, KeyValueBytesStoreSupplier stock)
      implements KeyValueBytesStoreSupplier {
    @Override
    public String name() {
      return spec.name();
    }

    @Override
    public KeyValueStore<Bytes, byte[]> get() {
      return LocalFallbackStore.of(KeyValueStore.class, () -> new RemoteKeyValueStore(spec), stock);
    }

    @Override
    public String metricsScope() {
      return StoreMetrics.SCOPE;
    }
  }

  private record WindowSupplier(StoreSpec spec, WindowBytesStoreSupplier stock)
      implements WindowBytesStoreSupplier {
    @Override
    public String name() {
      return spec.name();
    }

    @Override
    public WindowStore<Bytes, byte[]> get() {
      return LocalFallbackStore.of(
          WindowStore.class,
          () -> new RemoteWindowStore(spec, windowSize(), retainDuplicates()),
          stock);
    }

    @Override
    public long windowSize() {
      return stock.windowSize();
    }

    @Override
    public boolean retainDuplicates() {
      return stock.retainDuplicates();
    }

    @Override
    public String metricsScope() {
      return StoreMetrics.SCOPE;
    }

    @Override
    public long segmentIntervalMs() {
      return CallStack.isInTestDriver() ? stock.segmentIntervalMs() : SEGMENT_MS;
    }

    @Override
    public long retentionPeriod() {
      return spec.retentionMs();
    }
  }

  private record SessionSupplier(StoreSpec spec, SessionBytesStoreSupplier stock)
      implements SessionBytesStoreSupplier {
    @Override
    public String name() {
      return spec.name();
    }

    @Override
    public SessionStore<Bytes, byte[]> get() {
      return LocalFallbackStore.of(SessionStore.class, () -> new RemoteSessionStore(spec), stock);
    }

    @Override
    public String metricsScope() {
      return StoreMetrics.SCOPE;
    }

    @Override
    public long segmentIntervalMs() {
      return CallStack.isInTestDriver() ? stock.segmentIntervalMs() : SEGMENT_MS;
    }

    @Override
    public long retentionPeriod() {
      return spec.retentionMs();
    }
  }
}
