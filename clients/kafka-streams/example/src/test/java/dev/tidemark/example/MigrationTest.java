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
    try (var trial = new Trial()) {
      // An instance keeps its name, and so its disk.
      Child[] instances = {trial.start("a", false, EAGER), trial.join("b", false, EAGER)};
      trial.catchUp("the start on RocksDB");
      trial.site.await(Trial.JOB, 2000);

      Child importer = trial.site.operate("import " + Trial.JOB + " --follow");
      importer.await("in step");
      trial.assertVerified();
      roll(trial, instances, true);
      String imported = importer.result();
      assertTrue(imported.contains(Fraud.STORES * Trial.TASKS + " opened by the job"), imported);
      trial.assertVerified();

      roll(trial, instances, false);
      // The store is behind now, and has had an owner.
      roll(trial, instances, true);

      List<Scores> scores = trial.finish();
      scores.get(1).settled().assertSameAs(scores.get(0).settled());
      trial.assertVerified();
      assertEquals(List.of(), trial.said(Instance.DIED));
      for (Child instance : instances) {
        assertFalse(instance.output().contains("It is dropped"), "an import was thrown away");
      }
      trial.site.isKept = false;
    }
  }

  private static void roll(Trial trial, Child[] instances, boolean toTidemark) throws Exception {
    for (int index = 0; index < instances.length; index++) {
      String name = List.of("a", "b").get(index);
      instances[index].stop();
      int tasksBefore = instances[index].said(Deduplicator.READY).size();
      instances[index] = trial.start(name, toTidemark, EAGER);
      instances[index].await(Deduplicator.READY, tasksBefore);
      trial.catchUp(name + " went to " + (toTidemark ? "Tidemark" : "RocksDB"));
    }
  }
}
