package dev.tidemark.example;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevivalTest {
  /** It commits before it has worked off a poll, so there is input to skip. */
  private static final String EAGER = "commit.interval.ms=1 statestore.cache.max.bytes=0";

  /** On RocksDB, Streams 4.4.0 fails this. */
  @Test
  void aRebalanceRightAfterACommitHasTimedOutSkipsNoInput() throws Exception {
    try (var trial = new Trial()) {
      Child faulty = trial.join("alone", true, "--fail-one-commit-in 10 --then rebalance " + EAGER);
      String timeout = FailingCommits.Failure.NEVER_SENT.name();
      Wait.until(
          "timeouts", () -> Collections.frequency(trial.said(FailingCommits.SAYS), timeout) >= 3);
      trial.site.await(Trial.JOB, trial.site.committed(Trial.JOB) + 1);
      faulty.stop();
      trial.start("calm", true, "statestore.cache.max.bytes=0");
      trial.site.await(Trial.JOB, 8000);

      List<Scores> scores = trial.finish();
      scores.get(1).assertSameAs(scores.get(0));
      trial.site.isKept = false;
    }
  }
}
