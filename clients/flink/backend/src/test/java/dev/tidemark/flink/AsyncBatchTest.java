package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.tidemark.client.DevCluster;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AsyncBatchTest {
  @AutoClose private final TestJob job = new TestJob();

  @Test
  void aLoneReadIsSentWithoutWaitingForFlinksBufferToFill() throws Exception {
    var first = job.sync();
    new Sample(first).write(1);
    var subtask = job.async(job.checkpoint(first, 1));
    ValueState<Integer> value =
        subtask.state(new ValueStateDescriptor<>("plain value", Integer.class));
    var isRead = new AtomicBoolean();
    subtask.record(5, () -> value.asyncValue().thenAccept(any -> isRead.set(true)));
    assertFalse(isRead.get(), "it was cached");
    DevCluster.await("the read", () -> !subtask.runMail() && isRead.get());
  }
}
