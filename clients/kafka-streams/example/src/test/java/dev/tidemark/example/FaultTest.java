package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultTest {
  /** Without Streams' own cache every update is written, so all of them can be compared. */
  private static final String FAULTY =
      "--fail-one-commit-in 40 statestore.cache.max.bytes=0 tidemark.memory.bytes=4000000";

  private static final Duration STOP = Duration.ofSeconds(30);

  /** A lone broker loses transactions' markers when it restarts: see journal/kafka-example.md. */
  private static final int BROKERS = 3;

  @Test
  void theOutputIsRocksDbsWhileInstancesCommitsNodesAndBrokersFail() throws Exception {
    try (var trial = new Trial(BROKERS)) {
      List<Child> nodes = trial.site.nodes;
      Child killed = trial.start("killed", true, FAULTY);
      Child stopped = trial.join("stopped", true, FAULTY);
      killed.await(Deduplicator.READY);
      trial.catchUp("the start");

      stopped.signal("STOP");
      long stoppedAt = System.nanoTime();
      trial.catchUp("an instance was stopped");

      nodes.get(0).kill();
      trial.catchUp("a node was killed");
      nodes.get(0).start();

      Child added = trial.start("added", true, FAULTY + " num.stream.threads=2");
      nodes.get(1).kill();
      killed.kill();
      trial.catchUp("an instance and a node were killed together");
      nodes.get(1).start();

      Wait.until("30 s", () -> System.nanoTime() - stoppedAt >= STOP.toNanos());
      int tasksBefore = stopped.said(Deduplicator.READY).size();
      stopped.signal("CONT");
      stopped.await(Deduplicator.READY, tasksBefore);
      trial.catchUp("the stopped instance woke");

      nodes.forEach(Child::kill);
      Wait.pause(Duration.ofSeconds(1));
      for (Child node : nodes) {
        node.start();
      }
      trial.catchUp("all nodes were killed");

      restartBrokers(trial);

      leaveWithAFailedCommit(trial, added);
      trial.catchUp("a commit failed at close");
      var failures = Stream.of(FailingCommits.Failure.values()).map(Enum::name).toList();
      Wait.until(
          "each kind of failed commit",
          () -> trial.said(FailingCommits.SAYS).containsAll(failures));

      List<Scores> scores = trial.finish();
      scores.get(1).assertSameAs(scores.get(0));
      trial.assertVerified();
      var deaths = trial.said(Instance.DIED).stream().filter(why -> why.contains("Tidemark"));
      assertEquals(List.of(), deaths.toList());
      trial.site.isKept = false;
    }
  }

  /** Each in turn, so every leader and both coordinators move. The first is killed. */
  private static void restartBrokers(Trial trial) throws Exception {
    for (Child broker : trial.site.brokers) {
      trial.site.awaitReplicas(BROKERS);
      if (broker == trial.site.brokers.get(0)) {
        broker.kill();
      } else {
        broker.stop();
      }
      trial.site.awaitReplicas(BROKERS - 1);
      broker.start();
      broker.await(Site.LISTENING, 1);
      trial.catchUp("a broker was restarted");
    }
  }

  /** An instance may have no transaction open when it is told to stop. Then another is tried. */
  private static void leaveWithAFailedCommit(Trial trial, Child instance) throws Exception {
    String failure = FailingCommits.Failure.ABORTED_AT_CLOSE.name();
    instance.stop();
    for (int tries = 0; tries < 10 && !trial.said(FailingCommits.SAYS).contains(failure); tries++) {
      trial.join("leaving-" + tries, true, FAULTY + " commit.interval.ms=3000").stop();
    }
  }
}
