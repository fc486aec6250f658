package org.apache.flink.runtime.state.ttl;

import dev.tidemark.flink.FlushesReleases;
import dev.tidemark.flink.SuiteBackend;
import org.apache.flink.runtime.state.StateBackend;

/** Flink's suite for states with a TTL. */
class TidemarkTtlTest extends TtlStateTestBase implements FlushesReleases {
  @Override
  protected StateBackendTestContext createStateBackendTestContext(TtlTimeProvider clock) {
    return new StateBackendTestContext(clock) {
      @Override
      protected StateBackend createStateBackend() {
        return new SuiteBackend();
      }
    };
  }

  /** Like RocksDB's, a checkpoint does not filter rows. */
  @Override
  public boolean isSavepoint() {
    return false;
  }
}
