package dev.tidemark.flink;

import dev.tidemark.flink.config.Settings;
import java.io.IOException;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.AbstractStateBackend;
import org.apache.flink.runtime.state.AsyncKeyedStateBackend;
import org.apache.flink.runtime.state.metrics.SizeTrackingStateConfig;

/** The part of the backend that only Flink 2 has: async state, and metrics of sizes. */
abstract class VersionedStateBackend extends AbstractStateBackend {
  private static final long serialVersionUID = 1;

  void configureTracking(ReadableConfig config) {
    latencyTrackingConfigBuilder = latencyTrackingConfigBuilder.configure(config);
    sizeTrackingConfigBuilder = sizeTrackingConfigBuilder.configure(config);
  }

  abstract <K> SubtaskState<K> open(KeyedStateBackendParameters<K> parameters) throws IOException;

  VersionedKeyedBackend.Tracking tracking(KeyedStateBackendParameters<?> parameters) {
    var metrics = parameters.getMetricGroup();
    SizeTrackingStateConfig sizes = sizeTrackingConfigBuilder.setMetricGroup(metrics).build();
    return new VersionedKeyedBackend.Tracking(
        latencyTrackingConfigBuilder.setMetricGroup(metrics).build(), sizes);
  }

  /** For a sync operator that stays on RocksDB. */
  static <K> AbstractKeyedStateBackend<K> besideAsyncState(
      AbstractKeyedStateBackend<K> rocksDb, Settings settings) {
    return settings.savepointsAreCanonical() ? new RocksDbKeyedBackend<>(rocksDb) : rocksDb;
  }

  @Override
  public boolean supportsAsyncKeyedStateBackend() {
    return true;
  }

  @Override
  public <K> AsyncKeyedStateBackend<K> createAsyncKeyedStateBackend(
      KeyedStateBackendParameters<K> parameters) throws IOException {
    return new AsyncKeyedBackend<>(open(parameters), parameters);
  }
}
