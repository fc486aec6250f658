package dev.tidemark.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.tidemark.client.DevCluster;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AsyncBatchTest {
  @AutoClose private final TestJob job = new TestJob();

  @Test
  void onlyTheLastVersionBeforeACheckpointIsSent() throws Exception {
    var subtask = job.async();
    ValueState<byte[]> value = subtask.state(new ValueStateDescriptor<>("value", byte[].class));
    for (int version = 0; version < 1000; version++) {
      subtask.record(1, () -> value.asyncUpdate(new byte[10_000]));
    }
    subtask.drain();
    assertEquals(10, WriteBackTest.writtenBytes(job.checkpoint(subtask.backend, 1)) / 1000);
  }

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

  /**
   * A wake-up makes its record the current one, and Flink's test harnesses run mail at any moment.
   * So a late one would have the next record read under the last one's key.
   */
  @Test
  void aBlockingReadLeavesNoMailThatCouldChangeTheNextRecordsKey() throws Exception {
    var descriptor = new ValueStateDescriptor<>("value", Integer.class);
    var first = job.async();
    ValueState<Integer> written = first.state(descriptor);
    var keys = IntStream.range(0, 100).boxed().toList();
    keys.forEach(key -> first.withKey(key, () -> written.update(key)));

    var restored = job.async(job.checkpoint(first.backend, 1));
    ValueState<Integer> value = restored.state(descriptor);
    for (int key : keys) {
      restored.withKey(
          key,
          () -> {
            restored.runMail();
            assertEquals(key, value.value());
          });
    }
  }
}
