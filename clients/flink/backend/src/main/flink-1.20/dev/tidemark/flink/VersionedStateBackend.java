package dev.tidemark.flink;

import dev.tidemark.flink.config.Settings;
import java.io.IOException;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.AbstractStateBackend;

/** The part of the backend that differs in Flink 1.20, whose async state is only a preview. */
abstract class VersionedStateBackend extends AbstractStateBackend {
  private static final long serialVersionUID = 1;

  void configureTracking(ReadableConfig config) {
    latencyTrackingConfigBuilder = latencyTrackingConfigBuilder.configure(config);
  }

  abstract <K> SubtaskState<K> open(KeyedStateBackendParameters<K> parameters) throws IOException;

  VersionedKeyedBackend.Tracking tracking(KeyedStateBackendParameters<?> parameters) {
    return new VersionedKeyedBackend.Tracking(
        latencyTrackingConfigBuilder.setMetricGroup(parameters.getMetricGroup()).build());
  }

  /** Without async operators, a job can take RocksDB's own canonical savepoints. */
  static <K> AbstractKeyedStateBackend<K> besideAsyncState(
      AbstractKeyedStateBackend<K> rocksDb, Settings settings) {
    return rocksDb;
  }
}
