package dev.tidemark.streams.commit;

import dev.tidemark.streams.internals.CallStack;
import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.ThreadContext;
import dev.tidemark.streams.thread.ThreadListener.Closing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * With transactions, commits what a task's processors write in {@code close} when their thread
 * stops cleanly. Streams has made its last commit by then, and would abort that.
 *
 * <p>Each task's close is a transaction of its own. It commits just after the last processor has
 * closed, while the task still has its stores and its buffered input. So it is an ordinary commit
 * of Streams', with the records of {@code suppress} and the progress of an emission on close. It is
 * only made if the task has sent something.
 *
 * <p>Streams erases the local stores of a task that meets any exception as it closes. So after a
 * failure here the stores stay usable, and the producer drops what it is given, which Streams would
 * have aborted anyway. Only the stream thread uses this.
 */
final class CloseTransaction {
  private static final Logger LOG = LoggerFactory.getLogger(CloseTransaction.class);

  private final ThreadContext thread;
  private final CommitFence fence;

  /** The task whose processors are closing, unless one of them has failed. May be null. */
  private TaskInternals closing;

  /** A flush, an abort or a commit of this class's is under way. */
  private boolean isInStep;

  private boolean isCommitting;
  private boolean hasFailed;

  CloseTransaction(ThreadContext thread, CommitFence fence) {
    this.thread = thread;
    this.fence = fence;
  }

  /** Runs the {@code close} of one of the task's processors. */
  void around(Closing place, Runnable close) {
    if (!CallStack.isStoppingCleanly()) {
      close.run();
      return;
    }
    var task = place.task();
    if (place.isFirst()) {
      closing = abortEarlier(task) ? task : null;
    }
    boolean isWhole = task.equals(closing);
    closing = null;
    close.run();
    // After each, since a record cache forwards to processors that are about to close.
    if (isWhole && succeeds(task, task.task()::flush)) {
      closing = task;
      if (place.isLast() && thread.isInTransaction) {
        commit(task);
      }
    }
  }

  boolean isCommitting() {
    return isCommitting;
  }

  /** Whether the thread's producer is to send and commit nothing more. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Streams hides some of these, such as an abort that has timed out. */
  void noteProducerFailure() {
    hasFailed |= isInStep;
  }

  /** If the thread goes on, it does so with a new producer. */
  void noteProducerClosed() {
    hasFailed = false;
  }

  /**
   * Aborts what closed tasks have sent, which may lack the part that says that it was emitted.
   * Returns whether the transaction can commit.
   */
  private boolean abortEarlier(TaskInternals task) {
    return !thread.isInTransaction
        || succeeds(
            task,
            () -> {
              task.abortTransaction();
              // That has revived no task.
              thread.mustRejoin = false;
            });
  }

  private void commit(TaskInternals task) {
    fence.noteClose(task);
    isCommitting = true;
    try {
      succeeds(task, task::commitAgain);
    } finally {
      isCommitting = false;
    }
  }

  private boolean succeeds(TaskInternals task, Runnable step) {
    RuntimeException thrown = null;
    isInStep = true;
    try {
      if (!hasFailed && !thread.mustRejoin) {
        step.run();
      }
    } catch (RuntimeException e) {
      thrown = e;
    } finally {
      isInStep = false;
    }
    if (thrown == null && !hasFailed && !thread.mustRejoin) {
      return true;
    }
    LOG.warn("Cannot commit what task {} writes as it closes", task.task().id(), thrown);
    hasFailed = true;
    thread.mustRejoin = true;
    try {
      task.flushProducer();
    } catch (RuntimeException e) {
      LOG.debug("Streams would have thrown this failed send at the next task that closes", e);
    }
    return false;
  }
}
