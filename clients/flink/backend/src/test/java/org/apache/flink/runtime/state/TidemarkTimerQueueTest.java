package org.apache.flink.runtime.state;

import dev.tidemark.flink.TestJob;
import org.junit.jupiter.api.AutoClose;

/** Flink's suite for queues of timers. */
class TidemarkTimerQueueTest extends InternalPriorityQueueTestBase {
  @AutoClose private final TestJob job = new TestJob();

  @Override
  protected InternalPriorityQueue<InternalPriorityQueueTestBase.TestElement> newPriorityQueue(
      int capacity) {
    return job.sync()
        .create("timers", InternalPriorityQueueTestBase.TestElementSerializer.INSTANCE);
  }

  @Override
  protected boolean testSetSemanticsAgainstDuplicateElements() {
    return true;
  }
}
