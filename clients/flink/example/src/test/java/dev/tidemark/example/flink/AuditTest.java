package dev.tidemark.example.flink;

import java.util.List;
import org.junit.jupiter.api.Test;

/** On real processes and the shaded jar. The audit throws if any of its checks fails. */
class AuditTest {
  @Test
  void countsStayExactUnderFaultsAndNoSnapshotIsLeft() throws Exception {
    var faults =
        "freeze-task-manager,kill-in-checkpoint,kill-in-restore,kill-job-manager,kill-node,rescale,rocksdb";
    Audit.run(
        List.of(
            "--rate",
            "1000",
            "--state-mib",
            "10",
            "--faults",
            faults,
            "--back-to-back",
            "savepoint,kill-in-checkpoint",
            "--dir",
            "target/trials"));
  }
}
