package dev.tidemark.streams;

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

/**
 * Suppliers of stores that live in Tidemark. Each takes the place of the method of the same name in
 * {@link Stores}, whose builders take them as they are. The job needs {@link Tidemark#configure}.
 */
public final class TidemarkStores {
  /** Streams' record cache is told that there is only one segment, since rows are not in any. */
  private static final long SEGMENT_MS = Long.MAX_VALUE;

  private TidemarkStores() {}

  public static KeyValueBytesStoreSupplier persistentKeyValueStore(String name) {
    return new KeyValueSupplier(spec(name, RowLayout.KEY_VALUE, false, Duration.ZERO));
  }

  public static KeyValueBytesStoreSupplier persistentTimestampedKeyValueStore(String name) {
    return new KeyValueSupplier(spec(name, RowLayout.KEY_VALUE, true, Duration.ZERO));
  }

  public static WindowBytesStoreSupplier persistentWindowStore(
      String name, Duration retention, Duration windowSize, boolean retainDuplicates) {
    return windows(
        spec(name, RowLayout.WINDOW, false, retention), windowSize, retainDuplicates, false);
  }

  public static WindowBytesStoreSupplier persistentTimestampedWindowStore(
      String name, Duration retention, Duration windowSize, boolean retainDuplicates) {
    return windows(
        spec(name, RowLayout.WINDOW, true, retention), windowSize, retainDuplicates, false);
  }

  public static SessionBytesStoreSupplier persistentSessionStore(String name, Duration retention) {
    return new SessionSupplier(spec(name, RowLayout.SESSION, false, retention));
  }

  static WindowBytesStoreSupplier windows(
      StoreSpec spec, Duration size, boolean duplicates, boolean emitsFinal) {
    if (size.isNegative() || size.toMillis() > spec.retentionMs()) {
      throw new IllegalArgumentException(
          "The window size of " + spec.name() + " must be between 0 and its retention");
    }
    return new WindowSupplier(spec, size.toMillis(), duplicates, emitsFinal);
  }

  static StoreSpec spec(String name, RowLayout layout, boolean timestamped, Duration retention) {
    StreamsVersion.check();
    if (!Objects.requireNonNull(name, "name cannot be null").matches("[\\w-][\\w.-]*")) {
      throw new IllegalArgumentException(
          name + " is not a store's name: use A-Za-z0-9._- and do not start with a dot");
    }
    if (retention.isNegative()) {
      throw new IllegalArgumentException("The retention of " + name + " cannot be negative");
    }
    return new StoreSpec(name, layout, timestamped, retention.toMillis());
  }

  private record KeyValueSupplier(StoreSpec spec) implements KeyValueBytesStoreSupplier {
    @Override
    public String name() {
      return spec.name();
    }

    @Override
    public KeyValueStore<Bytes, byte[]> get() {
      return spec.timestamped()
          ? new LocalFallbackStore.Timestamped(spec)
          : new LocalFallbackStore(spec);
    }

    @Override
    public String metricsScope() {
      return StoreMetrics.SCOPE;
    }
  }

  private record WindowSupplier(
      StoreSpec spec, long windowSize, boolean retainDuplicates, boolean emitsFinal)
      implements WindowBytesStoreSupplier {
    @Override
    public String name() {
      return spec.name();
    }

    @Override
    public WindowStore<Bytes, byte[]> get() {
      return spec.timestamped()
          ? new RemoteWindowStore.Timestamped(spec, windowSize, retainDuplicates, emitsFinal)
          : new RemoteWindowStore(spec, windowSize, retainDuplicates, emitsFinal);
    }

    @Override
    public String metricsScope() {
      return StoreMetrics.SCOPE;
    }

    @Override
    public long segmentIntervalMs() {
      return SEGMENT_MS;
    }

    @Override
    public long retentionPeriod() {
      return spec.retentionMs();
    }
  }

  private record SessionSupplier(StoreSpec spec) implements SessionBytesStoreSupplier {
    @Override
    public String name() {
      return spec.name();
    }

    @Override
    public SessionStore<Bytes, byte[]> get() {
      return new RemoteSessionStore(spec);
    }

    @Override
    public String metricsScope() {
      return StoreMetrics.SCOPE;
    }

    @Override
    public long segmentIntervalMs() {
      return SEGMENT_MS;
    }

    @Override
    public long retentionPeriod() {
      return spec.retentionMs();
    }
  }
}
