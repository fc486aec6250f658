package org.apache.flink.runtime.state.ttl;

import dev.tidemark.flink.FlushesReleases;
import dev.tidemark.flink.SuiteBackend;
import org.apache.flink.runtime.state.CheckpointStorage;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.storage.JobManagerCheckpointStorage;

/** Flink's suite for states with a TTL. */
class TidemarkTtlTest extends TtlStateTestBase implements FlushesReleases {
  @Override
  protected StateBackendTestContext createStateBackendTestContext(TtlTimeProvider clock) {
    return new StateBackendTestContext(clock) {
      @Override
      protected StateBackend createStateBackend() {
        return new SuiteBackend();
      }

      @Override
      protected CheckpointStorage createCheckpointStorage() {
        return new JobManagerCheckpointStorage();
      }
    };
  }

  /** Like RocksDB's, a checkpoint does not filter rows. */
  @Override
  public boolean isSavepoint() {
    return false;
  }
}
