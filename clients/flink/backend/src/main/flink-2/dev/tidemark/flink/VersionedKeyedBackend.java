package dev.tidemark.flink;

import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.metrics.LatencyTrackingStateConfig;
import org.apache.flink.runtime.state.metrics.SizeTrackingStateConfig;

/** The part of a sync subtask's backend that only Flink 2 has. */
abstract class VersionedKeyedBackend<K> extends AbstractKeyedStateBackend<K> {
  record Tracking(LatencyTrackingStateConfig latencies, SizeTrackingStateConfig sizes) {}

  VersionedKeyedBackend(BaseParts<K> it, Tracking tracking) {
    super(
        it.queries,
        it.keys,
        it.code,
        it.config,
        it.clock,
        tracking.latencies,
        tracking.sizes,
        it.resources,
        it.context);
  }

  /** Flink has changed the current key or its key group. */
  abstract void onKeyChange();

  @Override
  public void setCurrentKeyAndKeyGroup(K key, int keyGroup) {
    super.setCurrentKeyAndKeyGroup(key, keyGroup);
    onKeyChange();
  }

  /** Flink calls this from 2.2.2 and 2.3.1 on, for some of PyFlink's reads. */
  @Override
  public void setCurrentKeyForStateAccess(K key) {
    super.setCurrentKeyForStateAccess(key);
    onKeyChange();
  }

  @Override
  public String getBackendTypeIdentifier() {
    return TidemarkStateBackend.NAME;
  }
}
