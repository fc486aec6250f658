package dev.tidemark.flink;

import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.InternalKeyContextImpl;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.metrics.LatencyTrackingStateConfig;

/** The part of a sync subtask's backend that differs in Flink 1.20. */
abstract class VersionedKeyedBackend<K> extends AbstractKeyedStateBackend<K> {
  record Tracking(LatencyTrackingStateConfig latencies) {}

  VersionedKeyedBackend(
      SubtaskState<K> subtask,
      StateBackend.KeyedStateBackendParameters<K> parameters,
      Tracking tracking) {
    super(
        parameters.getKvStateRegistry(),
        subtask.keys,
        parameters.getEnv().getUserCodeClassLoader().asClassLoader(),
        parameters.getEnv().getExecutionConfig(),
        parameters.getTtlTimeProvider(),
        tracking.latencies,
        subtask.resources,
        new InternalKeyContextImpl<>(subtask.keyGroups, parameters.getNumberOfKeyGroups()));
  }

  /** Flink has changed the current key or its key group. */
  abstract void onKeyChange();
}
