package org.apache.flink.runtime.state;

import dev.tidemark.flink.FlushesReleases;
import dev.tidemark.flink.SuiteBackend;
import java.util.Collections;
import java.util.List;
import org.apache.flink.runtime.state.storage.JobManagerCheckpointStorage;
import org.apache.flink.testutils.junit.extensions.parameterized.ParameterizedTestExtension;
import org.apache.flink.testutils.junit.extensions.parameterized.Parameters;
import org.junit.jupiter.api.extension.ExtendWith;

/** Flink's suite for changes of serializers and TTLs. */
@ExtendWith(ParameterizedTestExtension.class)
class TidemarkMigrationTest extends StateBackendMigrationTestBase<SuiteBackend>
    implements FlushesReleases {
  private final SuiteBackend backend = new SuiteBackend();

  @Parameters
  static List<Object[]> once() {
    return Collections.singletonList(new Object[0]);
  }

  @Override
  protected SuiteBackend getStateBackend() {
    return backend;
  }

  @Override
  protected CheckpointStorage getCheckpointStorage() {
    return new JobManagerCheckpointStorage();
  }
}
