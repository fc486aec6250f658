package dev.tidemark.streams.commit;

import static dev.tidemark.streams.commit.Constants.EARLY_COMMIT_GROWTH_DIVISOR;

import dev.tidemark.streams.internals.TaskInternals;
import dev.tidemark.streams.thread.TaskHolds;

/**
 * Without transactions, makes a thread commit sooner after a failed send. That failure costs all of
 * its tasks their input since the last commit. If sends failed more often than Streams commits, the
 * thread would repeat the same input for ever.
 *
 * <p>So the work between two commits has a limit, like TCP's congestion window: a failure sets it
 * to half of the work that was lost, and each commit raises it a little. Work is counted in sends
 * and calls of processors, since a record cache sends nothing until the commit.
 */
final class EarlyCommits {
  /** Never reached, and can be raised without overflow. */
  private static final long NO_LIMIT = Long.MAX_VALUE / 2;

  private final TaskHolds holds;
  private long limit = NO_LIMIT;

  /** Since the input's offsets were last committed. */
  private long work;

  /** The producer's thread sets this. Only the stream thread uses the rest. */
  private volatile boolean hasFailedSend;

  EarlyCommits(TaskHolds holds) {
    this.holds = holds;
  }

  /** Before a send, or a call of a processor. */
  void noteWork() {
    if (++work >= limit) {
      // Streams would first give each task a whole batch of records.
      TaskInternals.running().filter(TaskInternals::hasUncommittedWork).forEach(this::commitNext);
    }
  }

  private void commitNext(TaskInternals task) {
    holds.hold(task);
    task.task().processorContext().commit();
  }

  void noteFailedSend() {
    hasFailedSend = true;
  }

  /** A task starts from its committed offsets. */
  void noteStart() {
    if (hasFailedSend) {
      hasFailedSend = false;
      limit = Math.min(limit, work) / 2;
      work = 0;
    }
  }

  /** A failure that the job's handler has passed over has cost no work. */
  void noteCommit() {
    hasFailedSend = false;
    limit = Math.min(NO_LIMIT, limit + 1 + limit / EARLY_COMMIT_GROWTH_DIVISOR);
    work = 0;
  }
}
