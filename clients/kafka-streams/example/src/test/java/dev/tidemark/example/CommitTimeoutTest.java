package dev.tidemark.example;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitTimeoutTest {
  /** Commits in the middle of a poll's records, so that there is input to skip. */
  private static final String EAGER = "commit.interval.ms=1 statestore.cache.max.bytes=0";

  /** On RocksDB, Streams 4.4.0 fails this. */
  @Test
  void aRebalanceRightAfterACommitHasTimedOutSkipsNoInput() throws Exception {
    try (var run = new ComparedRun()) {
      ChildProcess faulty =
          run.join("alone", true, "--fail-one-commit-in 10 --then rebalance " + EAGER);
      String timeout = FailingCommitProducer.Failure.NEVER_SENT.name();
      Wait.until(
          "timeouts",
          () -> Collections.frequency(run.said(FailingCommitProducer.SAYS), timeout) >= 3);
      run.cluster.await(ComparedRun.JOB, run.cluster.committed(ComparedRun.JOB) + 1);
      faulty.stop();
      run.start("calm", true, "statestore.cache.max.bytes=0");
      run.cluster.await(ComparedRun.JOB, 8000);

      List<JobOutput> scores = run.finish();
      scores.get(1).assertSameAs(scores.get(0));
      run.cluster.isKept = false;
    }
  }
}
