package dev.tidemark.flink;

import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.api.common.state.v2.StateDescriptor;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.asyncprocessing.EpochManager;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.asyncprocessing.declare.DeclarationManager;
import org.apache.flink.runtime.state.AsyncKeyedStateBackend;
import org.apache.flink.streaming.runtime.tasks.StreamTaskActionExecutor;
import org.apache.flink.streaming.runtime.tasks.mailbox.MailboxExecutorImpl;
import org.apache.flink.streaming.runtime.tasks.mailbox.TaskMailboxImpl;
import org.apache.flink.util.function.ThrowingRunnable;

/** An async backend behind Flink's real controller and mailbox. The test's thread is the task's. */
final class AsyncSubtask {
  private static final int BATCH_SIZE = 16;
  private static final int RECORDS_IN_FLIGHT = 100;

  final AsyncKeyedStateBackend<Integer> backend;
  final StateExecutionController<Integer> controller;

  /** What a real task would be failed with. */
  volatile Throwable reportedFailure;

  AsyncSubtask(AsyncKeyedStateBackend<Integer> backend) {
    this.backend = backend;
    var mailbox =
        new MailboxExecutorImpl(new TaskMailboxImpl(), 0, StreamTaskActionExecutor.IMMEDIATE);
    controller =
        new StateExecutionController<>(
            mailbox,
            (message, thrown) -> reportedFailure = thrown,
            backend.createStateExecutor(),
            new DeclarationManager(),
            EpochManager.ParallelMode.SERIAL_BETWEEN_EPOCH,
            TestJob.KEY_GROUPS,
            BATCH_SIZE,
            0,
            RECORDS_IN_FLIGHT,
            backend,
            null);
    backend.setup(controller);
  }

  /** Its namespaces are strings, and "" unless one is set. */
  <S extends State> S state(StateDescriptor<?> descriptor) throws Exception {
    return backend.getOrCreateKeyedState("", StringSerializer.INSTANCE, descriptor);
  }

  /** Runs {@code work} once the key's earlier records have ended, as an operator does. */
  void record(int key, ThrowingRunnable<Exception> work) {
    withKey(key, () -> controller.syncPointRequestWithCallback(work, false));
  }

  /** Runs {@code work} at once, for a record that does not hold its key yet. */
  void withKey(int key, Runnable work) {
    var context = controller.buildContext(new Object(), key);
    context.retain();
    controller.setCurrentContext(context);
    work.run();
    context.release();
  }

  /** Returns whether there was any. */
  boolean runMail() {
    return controller.getMailboxExecutor().tryYield();
  }

  void drain() {
    controller.drainInflightRecords(0);
  }
}
