package dev.tidemark.streams;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * With transactions, commits what a task's processors write in {@code close} when their thread
 * stops cleanly. Streams has made its last commit by then, and would abort that.
 *
 * <p>Each task's close is a transaction of its own. It commits just after the last processor has
 * closed, while the task still has its stores and its buffered input. So it is an ordinary commit
 * of Streams', with the records of {@code suppress} and the progress of an emission on close. It is
 * only made if a remote store has a record in it. Only the stream thread uses this.
 */
final class CloseTransaction {
  private static final Logger LOG = LoggerFactory.getLogger(CloseTransaction.class);

  private final ThreadContext thread;
  private final CommitFence fence;

  /** The task whose processors are closing, unless one of them has failed. May be null. */
  private TaskInternals closing;

  CloseTransaction(ThreadContext thread, CommitFence fence) {
    this.thread = thread;
    this.fence = fence;
  }

  /** Runs the {@code close} of one of the task's processors. */
  void around(TaskInternals task, Object processor, Runnable close) {
    if (!thread.worker.transactional || !TaskInternals.isStoppingCleanly()) {
      close.run();
      return;
    }
    var processors = task.processors();
    if (processor == processors.get(0)) {
      closing = succeeds(task, () -> abortEarlier(task)) ? task : null;
    }
    boolean isWhole = task.equals(closing);
    closing = null;
    close.run();
    // After each, since a record cache forwards to processors that are about to close.
    if (isWhole && succeeds(task, task.task()::flush)) {
      closing = task;
      if (processor == processors.get(processors.size() - 1) && hasRemoteRecord()) {
        succeeds(task, task::commitAgain);
      }
    }
  }

  private boolean hasRemoteRecord() {
    return thread.ownerships().stream().anyMatch(fence::hasRecordOf);
  }

  /**
   * Aborts what closed tasks have sent, which may lack the part that says that it was emitted. But
   * Streams flushes an idle task's cache after its last commit, and an abort would fail that store.
   */
  private void abortEarlier(TaskInternals task) {
    if (hasRemoteRecord()) {
      if (thread.writes.hasOtherRecords()) {
        throw new IllegalStateException("The transaction has records of tasks that have closed");
      }
    } else if (thread.writes.isInTransaction()) {
      task.abortTransaction();
      // That has revived no task.
      thread.mustRejoin = false;
    }
  }

  /** An exception would have Streams erase the task's local stores. */
  private boolean succeeds(TaskInternals task, Runnable step) {
    if (thread.mustRejoin) {
      return false;
    }
    try {
      step.run();
      return true;
    } catch (RuntimeException e) {
      LOG.warn("Cannot commit what task {} writes as it closes", task.task().id(), e);
      return false;
    }
  }
}
