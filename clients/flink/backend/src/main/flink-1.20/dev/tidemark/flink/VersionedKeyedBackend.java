package dev.tidemark.flink;

import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.metrics.LatencyTrackingStateConfig;

/** The part of a sync subtask's backend that differs in Flink 1.20. */
abstract class VersionedKeyedBackend<K> extends AbstractKeyedStateBackend<K> {
  record Tracking(LatencyTrackingStateConfig latencies) {}

  VersionedKeyedBackend(BaseParts<K> it, Tracking tracking) {
    super(
        it.queries,
        it.keys,
        it.code,
        it.config,
        it.clock,
        tracking.latencies,
        it.resources,
        it.context);
  }

  /** Flink has changed the current key or its key group. */
  abstract void onKeyChange();
}
