package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.cluster.NameLock;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.io.UncheckedIOException;
import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.util.ExceptionUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two Flink jobs with one {@code tidemark.job}. */
class NameLockTest {
  @AutoClose private final TestJob job = new TestJob();

  /** Returns whether Flink is told not to restart the job. */
  private boolean isRefusedForGood(JobID holder, KeyedStateHandle handle) {
    var thrown = assertThrows(UncheckedIOException.class, () -> job.sync(handle));
    assertTrue(
        thrown.getMessage().contains("is in use by the Flink job " + holder), thrown::getMessage);
    return ExceptionUtils.findThrowable(thrown, SuppressRestartsException.class).isPresent();
  }

  @Test
  void aSecondJobStopsAtItsStartAndLeavesAnIdleFirstAlone() throws Exception {
    var first = job.sync();
    var sample = new Sample(first).write(1);
    var checkpoint = job.checkpoint(first, 1);
    var running = job.id;
    job.id = new JobID();
    assertTrue(isRefusedForGood(running, checkpoint));

    var expected = sample.write(2).read();
    var later = job.checkpoint(first, 2);
    first.dispose();
    assertEquals(expected, new Sample(job.sync(later)).read());
  }

  @Test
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
    assertFalse(isRefusedForGood(intruder, checkpoint));
    job.checkpoint(second, 3);
    second.dispose();
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
  }

  @Test
  void aNewJobOutwaitsTheLockOfOneThatHasCrashed() throws Exception {
    var config = DevCluster.shared().config(Settings.MIN_MEMORY_BYTES);
    new NameLock(config, job.config.get(TidemarkOptions.JOB), "a dead job").acquire();
    var subtask = job.sync();
    var expected = new Sample(subtask).write(1).read();
    assertEquals(expected, new Sample(job.sync(job.checkpoint(subtask, 1))).read());
  }
}
