package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Flink ignores an interrupt while it waits for records in flight, and goes on. */
class AsyncCancelTest {
  @AutoClose private final TestJob job = new TestJob();
  private AsyncSubtask subtask;

  @BeforeEach
  void startAReadThatMisses() throws Exception {
    var first = job.sync();
    new Sample(first).write(1);
    subtask = job.async(job.checkpoint(first, 1));
    ValueState<Integer> value =
        subtask.state(new ValueStateDescriptor<>("plain value", Integer.class));
    subtask.record(5, () -> value.asyncValue().thenAccept(old -> value.asyncUpdate(old + 1)));
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.MINUTES)
  void aCancelledTaskStopsWaitingForItsRecords() throws Exception {
    subtask.backend.close();
    assertThrows(RuntimeException.class, subtask::drain);
    assertNotNull(subtask.reportedFailure);
  }

  @Test
  void noCheckpointIsTakenInTheMiddleOfARecord() {
    TestJob.assertFails("still under way", () -> job.checkpoint(subtask.backend, 2));
  }
}
