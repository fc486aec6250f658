package org.apache.flink.runtime.state.v2;

import dev.tidemark.flink.FlushesReleases;
import dev.tidemark.flink.SuiteBackend;
import java.util.Collections;
import java.util.List;
import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.state.CheckpointStorage;
import org.apache.flink.runtime.state.ConfigurableStateBackend;
import org.apache.flink.runtime.state.storage.JobManagerCheckpointStorage;
import org.apache.flink.testutils.junit.extensions.parameterized.ParameterizedTestExtension;
import org.apache.flink.testutils.junit.extensions.parameterized.Parameters;
import org.junit.jupiter.api.extension.ExtendWith;

/** Flink's suite for asynchronous state. */
@ExtendWith(ParameterizedTestExtension.class)
class TidemarkAsyncBackendTest extends StateBackendTestV2Base<SuiteBackend>
    implements FlushesReleases {
  private final SuiteBackend backend = new SuiteBackend();

  @Parameters
  static List<Object[]> once() {
    return Collections.singletonList(new Object[0]);
  }

  @Override
  protected void restoreJob() {
    jobID = new JobID();
  }

  @Override
  protected ConfigurableStateBackend getStateBackend() {
    return backend;
  }

  @Override
  protected CheckpointStorage getCheckpointStorage() {
    return new JobManagerCheckpointStorage();
  }
}
