package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.TaskInternals;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives a {@link ProcessorGuard} to the processors of a task with no remote store, so that what
 * they send in {@code close} is kept too. Such a task is first seen once it runs, before it has had
 * input.
 */
public final class LateGuards implements ThreadListener {
  private final ThreadContext thread;

  /** Since the last poll. */
  private boolean hasTaskStarted;

  public LateGuards(ThreadContext thread) {
    this.thread = thread;
  }

  @Override
  public void taskStarting(Set<TopicPartition> inputs) {
    hasTaskStarted = true;
  }

  @Override
  public void beforePoll() {
    if (hasTaskStarted) {
      hasTaskStarted = false;
      TaskInternals.running()
          .filter(TaskInternals::isRunning)
          .forEach(task -> ProcessorGuard.installLate(task, thread));
    }
  }
}
