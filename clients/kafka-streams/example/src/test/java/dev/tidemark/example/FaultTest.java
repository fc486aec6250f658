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

  /** Longer than a broker's session. */
  private static final Duration BROKER_STOP = Duration.ofSeconds(12);

  /** A lone broker loses transactions' markers when it restarts: see journal/kafka-example.md. */
  private static final int BROKERS = 3;

  @Test
  void theOutputIsRocksDbsWhileInstancesCommitsNodesAndBrokersFail() throws Exception {
    try (var run = new ComparedRun(BROKERS)) {
      List<ChildProcess> nodes = run.cluster.nodes;
      ChildProcess killed = run.start("killed", true, FAULTY);
      ChildProcess stopped = run.join("stopped", true, FAULTY);
      killed.await(Deduplicator.READY);
      run.catchUp("the start");

      stopped.signal("STOP");
      long stoppedAt = System.nanoTime();
      run.catchUp("an instance was stopped");

      nodes.get(0).kill();
      run.catchUp("a node was killed");
      nodes.get(0).start();

      ChildProcess added = run.start("added", true, FAULTY + " num.stream.threads=2");
      nodes.get(1).kill();
      killed.kill();
      run.catchUp("an instance and a node were killed together");
      nodes.get(1).start();

      Wait.until("30 s", () -> System.nanoTime() - stoppedAt >= STOP.toNanos());
      int tasksBefore = stopped.said(Deduplicator.READY).size();
      stopped.signal("CONT");
      stopped.await(Deduplicator.READY, tasksBefore);
      run.catchUp("the stopped instance woke");

      nodes.forEach(ChildProcess::kill);
      Wait.pause(Duration.ofSeconds(1));
      for (ChildProcess node : nodes) {
        node.start();
      }
      run.catchUp("all nodes were killed");

      restartBrokers(run);
      freezeABroker(run);

      if (ComparedRun.IS_TRANSACTIONAL) {
        leaveWithAFailedCommit(run, added);
        run.catchUp("a commit failed at close");
      }
      var failures =
          Stream.of(FailingCommitProducer.Failure.values())
              .map(Enum::name)
              .filter(name -> ComparedRun.IS_TRANSACTIONAL || !name.startsWith("ABORTED"))
              .toList();
      Wait.until(
          "each kind of failed commit",
          () -> run.said(FailingCommitProducer.SAYS).containsAll(failures));

      List<JobOutput> scores = run.finish();
      if (ComparedRun.IS_TRANSACTIONAL) {
        scores.get(1).assertSameAs(scores.get(0));
      } else {
        scores.get(1).assertCountsAtLeast(scores.get(0));
      }
      run.assertVerified();
      assertEquals(List.of(), run.said(JobInstance.DIED));
      run.cluster.isKept = false;
    }
  }

  /** A rolling restart, so that every leader and both coordinators move. The first is killed. */
  private static void restartBrokers(ComparedRun run) throws Exception {
    for (ChildProcess broker : run.cluster.brokers) {
      run.cluster.awaitReplicas(BROKERS);
      if (broker == run.cluster.brokers.get(0)) {
        broker.kill();
      } else {
        broker.stop();
      }
      run.cluster.awaitReplicas(BROKERS - 1);
      broker.start();
      broker.await(LocalCluster.LISTENING, 1);
      run.catchUp("a broker was restarted");
    }
  }

  /** It wakes believing that it still leads its partitions. */
  private static void freezeABroker(ComparedRun run) throws Exception {
    run.cluster.awaitReplicas(BROKERS);
    ChildProcess broker = run.cluster.brokers.get(0);
    broker.signal("STOP");
    Wait.pause(BROKER_STOP);
    broker.signal("CONT");
    run.cluster.awaitReplicas(BROKERS);
    run.catchUp("a broker was frozen");
  }

  /** An instance may have no transaction open when it is told to stop. Then another is tried. */
  private static void leaveWithAFailedCommit(ComparedRun run, ChildProcess instance)
      throws Exception {
    String failure = FailingCommitProducer.Failure.ABORTED_AT_CLOSE.name();
    instance.stop();
    for (int tries = 0;
        tries < 10 && !run.said(FailingCommitProducer.SAYS).contains(failure);
        tries++) {
      run.join("leaving-" + tries, true, FAULTY + " commit.interval.ms=3000").stop();
    }
  }
}
