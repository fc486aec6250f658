package dev.tidemark.streams.thread;

import static dev.tidemark.streams.thread.Constants.POLL_EVERY_NANOS;

import dev.tidemark.streams.internals.TaskInternals;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/**
 * Stops a stream thread's tasks until its next poll. Streams polls once no task can run, so a task
 * is held after the record in hand, and its other records stay in Streams' own buffers. Every hold
 * ends at a poll, which decides anew. {@link InputProgress} keeps it from changing any offset.
 *
 * <p>A task is also held when the last poll was a second ago, because a rebalance waits for every
 * thread to poll.
 */
public final class TaskHolds implements ThreadListener {
  private final Set<TaskInternals> held = new HashSet<>();

  /** Each puts a punctuator back. */
  private final List<Runnable> parked = new ArrayList<>();

  private long lastPoll = System.nanoTime();

  /** Since the last poll. */
  private boolean hasHeld;

  /** Until its next commit, or the next poll. */
  public void hold(TaskInternals task) {
    task.setHeld(true);
    held.add(task);
    hasHeld = true;
  }

  void hold(StoreOwnership store) {
    TaskInternals.of(store.context).ifPresent(this::hold);
  }

  /** No task takes another record before the next poll, and what they have done is committed. */
  void holdAllAndCommit() {
    TaskInternals.running().forEach(this::hold);
    TaskInternals.running()
        .filter(TaskInternals::hasUncommittedWork)
        .forEach(task -> task.task().processorContext().commit());
  }

  @Override
  public void polled(ConsumerRecords<byte[], byte[]> records) {
    lastPoll = System.nanoTime();
    hasHeld = false;
  }

  @Override
  public void processing(StoreOwnership store) {
    if (System.nanoTime() - lastPoll >= POLL_EVERY_NANOS) {
      hold(store);
      // A commit releases held tasks, and one may follow each slow record.
      TaskInternals.markPollOverdue();
    }
  }

  /**
   * Whether Streams would not have made this poll but for a hold. It is then only for the group: it
   * is to bring no input, and to wait for none.
   */
  boolean hasForcedPoll() {
    return hasHeld && TaskInternals.running().anyMatch(TaskInternals::hasRecordToProcess);
  }

  /** After a poll. */
  void releaseUnless(Predicate<TaskInternals> staysHeld) {
    held.forEach(task -> task.setHeld(staysHeld.test(task)));
    held.removeIf(staysHeld.negate());
  }

  /** A timeout by the clock must not fire for a case whose answer waits in paused input. */
  void parkClockPunctuators() {
    TaskInternals.running().forEach(task -> parked.addAll(task.parkClockPunctuators()));
  }

  /** Before a poll, in which tasks may close. */
  void unparkPunctuators() {
    parked.forEach(Runnable::run);
    parked.clear();
  }
}
