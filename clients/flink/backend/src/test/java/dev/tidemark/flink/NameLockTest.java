package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tidemark.client.Client;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.JobLock;
import dev.tidemark.flink.cluster.LastRefusal;
import dev.tidemark.flink.cluster.NameLock;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.util.concurrent.FutureTask;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.HighAvailabilityOptions;
import org.apache.flink.configuration.JobManagerOptions;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.util.ExceptionUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two Flink jobs with one {@code tidemark.job}. The tests mostly wait, so they run at once. */
class NameLockTest {
  @AutoClose private final TestJob job = new TestJob();
  private final LastRefusal ofAnotherJob = new LastRefusal(() -> job.jobManager(new JobID(0, 1)));

  private void assertWaitsFor(JobID holder, KeyedStateHandle... handles) {
    TestJob.assertFails("is in use by the Flink job " + holder, () -> job.sync(handles));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aSecondJobIsRefusedAndLeavesAnIdleFirstAlone() throws Exception {
    var first = job.sync();
    var sample = new Sample(first).write(1);
    var checkpoint = job.checkpoint(first, 1);
    var running = job.id;
    job.id = new JobID();
    assertWaitsFor(running, checkpoint);

    var expected = sample.write(2).read();
    var later = job.checkpoint(first, 2);
    job.end();
    assertEquals(expected, new Sample(job.sync(later)).read());
  }

  @ParameterizedTest
  @CsvSource({"none,jobmanager.rpc.address", "zookeeper,high-availability.cluster-id"})
  @Execution(ExecutionMode.CONCURRENT)
  void soIsTheSameSubmissionToAnotherFlinkCluster(String availability, String differing)
      throws Exception {
    job.submitted.set(HighAvailabilityOptions.HA_MODE, availability).setString(differing, "first");
    var first = job.sync();
    var sample = new Sample(first).write(1);
    job.submitted.setString(differing, "second");
    assertWaitsFor(job.id);

    var expected = sample.write(2).read();
    var checkpoint = job.checkpoint(first, 1);
    job.submitted.setString(differing, "first");
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void withHighAvailabilityAJobKeepsItsNameAtANewAddress() throws Exception {
    job.submitted
        .set(HighAvailabilityOptions.HA_MODE, "zookeeper")
        .set(JobManagerOptions.ADDRESS, "first");
    var first = job.sync();
    var expected = new Sample(first).write(1).read();
    var checkpoint = job.checkpoint(first, 1);
    job.submitted.set(JobManagerOptions.ADDRESS, "second");
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
  }

  /** Expected to fail: see docs/known-issues.md. It looks like the first one's restart. */
  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aTwinWithTheSameIdAndAddressesFencesTheFirstJob() throws Exception {
    var first = job.sync();
    new Sample(first).write(1);
    job.sync();
    var thrown = assertThrows(Exception.class, () -> job.checkpoint(first, 1));
    assertEquals(
        Failure.Kind.FENCED,
        ExceptionUtils.findThrowable(thrown, Failure.class).orElseThrow().kind());
  }

  /** That it can be taken from a job without any process is in docs/known-issues.md. */
  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aJobWhoseNameWasTakenWhileItWasDownKeepsItsCheckpointAndTriesAgain() throws Exception {
    var first = job.sync();
    var expected = new Sample(first).write(1).read();
    var checkpoint = job.checkpoint(first, 1);
    var own = job.id;
    var intruder = job.replaceWith(new JobID());
    var second = job.sync();
    new Sample(second).write(2);
    job.checkpoint(second, 2);

    job.id = own;
    // This subtask has no state, and so cannot tell that its job has.
    assertWaitsFor(intruder);
    job.checkpoint(second, 3);
    job.end();
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aJobKeepsItsNameWhileItsTasksRestart() throws Exception {
    var first = job.sync();
    var expected = new Sample(first).write(1).read();
    var checkpoint = job.checkpoint(first, 1);
    first.dispose();
    var own = job.id;
    job.id = new JobID();
    assertWaitsFor(own, checkpoint);
    job.id = own;
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aWaitingJobDoesNotGetTheNameWhenOneTaskManagerLeavesTheFirst() {
    job.sync();
    var config = DevCluster.shared().config(Settings.MIN_MEMORY_BYTES);
    var name = job.config.get(TidemarkOptions.JOB);
    try (var client = new Client(config)) {
      var first = new JobLock(client, name, "a waiting job").tryLock().join();
      new JobLock(client, name, first).unlock().join();
    }
    assertThrows(
        NameLock.InUseException.class,
        () -> new NameLock(config, name, "a waiting job").acquire(true, true, ofAnotherJob));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aNewJobOutwaitsTheLockOfOneThatHasCrashed() throws Exception {
    var config = DevCluster.shared().config(Settings.MIN_MEMORY_BYTES);
    new NameLock(config, job.config.get(TidemarkOptions.JOB), "a dead job")
        .acquire(false, false, ofAnotherJob);
    var subtask = job.sync();
    var expected = new Sample(subtask).write(1).read();
    assertEquals(expected, new Sample(job.sync(job.checkpoint(subtask, 1))).read());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void taskManagersThatSpellTheCheckpointFolderDifferentlyShareTheName() throws Exception {
    job.config.set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, "file:///checkpoints");
    var first = job.sync();
    var expected = new Sample(first).write(1).read();
    var checkpoint = job.checkpoint(first, 1);
    job.config.set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, "file:///checkpoints/");
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aWaitingJobDoesNotGetANameThatANodeHasForgottenForSomeSeconds() throws Exception {
    var config = DevCluster.shared().config(Settings.MIN_MEMORY_BYTES);
    var name = job.config.get(TidemarkOptions.JOB);
    var waiting = new NameLock(config, name, "a waiting job");
    try (var client = new Client(config)) {
      var running = new JobLock(client, name, "a running job");
      for (long forgottenMs : new long[] {0, 4000}) {
        var refusal =
            new FutureTask<>(
                () ->
                    assertThrows(
                        NameLock.InUseException.class,
                        () -> waiting.acquire(true, true, ofAnotherJob)));
        running.tryLock().join();
        new Thread(refusal).start();
        if (forgottenMs > 0) {
          running.unlock().join();
          Thread.sleep(forgottenMs);
        }
        do {
          assertEquals("a running job", running.tryLock().join());
          Thread.sleep(200);
        } while (!refusal.isDone());
        refusal.get();
      }
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aRunningJobGetsItsNameBackFromOneThatTookItAndDied() {
    job.sync();
    var name = job.config.get(TidemarkOptions.JOB);
    try (var client = new Client(DevCluster.shared().config(Settings.MIN_MEMORY_BYTES))) {
      var intruder = new JobLock(client, name, "an intruder");
      var own = new JobLock(client, name, intruder.tryLock().join());
      do {
        own.unlock().join();
      } while (!intruder.tryLock().join().equals("an intruder"));
      var onlooker = new JobLock(client, name, "an onlooker");
      DevCluster.await("the renewals", () -> own.holder().equals(onlooker.unlock().join()));
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aRefusedJobTakesOverLaterOnlyIfItHasState() throws Exception {
    var config = DevCluster.shared().config(Settings.MIN_MEMORY_BYTES);
    var second = new NameLock(config, job.config.get(TidemarkOptions.JOB), "a second job");
    job.sync();
    assertThrows(NameLock.InUseException.class, () -> second.acquire(false, false, ofAnotherJob));
    job.end();
    // Its own settings make it a lock that this process has never met, as on a new TaskManager.
    var moved = new NameLock(config.withReadZone("b"), second.name(), second.flinkJob());
    TestJob.assertFails("submit it again", () -> moved.acquire(true, false, ofAnotherJob));
    second.acquire(true, true, ofAnotherJob);
    second.acquire(true, false, ofAnotherJob);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aSavepointThatItDoesNotClaimIsNoStateOfItsOwn() throws Exception {
    var second = job.id;
    var earlier = job.sync();
    var expected = new Sample(earlier).write(1).read();
    var savepoint = TestJob.canonicalSavepoint(earlier);
    var own = job.checkpoint(earlier, 1);
    var first = job.replaceWith(new JobID());
    job.sync();

    job.id = second;
    assertWaitsFor(first, savepoint);
    job.end();
    job.attempt++;
    assertWaitsFor(first, savepoint);
    assertEquals(expected, new Sample(job.sync(own)).read());
  }
}
