package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class MigrationTest {
  /** Or a new instance on RocksDB would wait ten minutes for a task. */
  private static final String EAGER = "acceptable.recovery.lag=1000000000";

  @Test
  void aRunningJobMovesToTidemarkAndBackByRollingRestarts() throws Exception {
    try (var run = new ComparedRun()) {
      // An instance keeps its name, and so its disk.
      ChildProcess[] instances = {run.start("a", false, EAGER), run.join("b", false, EAGER)};
      run.catchUp("the start on RocksDB");
      run.cluster.await(ComparedRun.JOB, 2000);

      ChildProcess importer =
          run.cluster.operate(
              "import " + ComparedRun.JOB + " --follow" + FraudTopology.STORE_FLAGS);
      importer.await("caught up");
      run.assertVerified();
      roll(run, instances, true);
      String imported = importer.result();
      assertTrue(
          imported.contains(FraudTopology.STORES * ComparedRun.TASKS + " opened by the job"),
          imported);
      run.assertVerified();

      roll(run, instances, false);
      // The store is behind now, and has had an owner.
      roll(run, instances, true);

      List<JobOutput> scores = run.finish();
      scores.get(1).settled().assertSameAs(scores.get(0).settled());
      run.assertVerified();
      assertEquals(List.of(), run.said(JobInstance.DIED));
      for (ChildProcess instance : instances) {
        assertFalse(instance.output().contains("It is dropped"), "an import was thrown away");
      }
      run.cluster.isKept = false;
    }
  }

  private static void roll(ComparedRun run, ChildProcess[] instances, boolean toTidemark)
      throws Exception {
    for (int index = 0; index < instances.length; index++) {
      String name = List.of("a", "b").get(index);
      instances[index].stop();
      int tasksBefore = instances[index].said(Deduplicator.READY).size();
      instances[index] = run.start(name, toTidemark, EAGER);
      instances[index].await(Deduplicator.READY, tasksBefore);
      run.catchUp(name + " went to " + (toTidemark ? "Tidemark" : "RocksDB"));
    }
  }
}
