package dev.tidemark.streams.thread;

import dev.tidemark.streams.internals.TaskInternals;
import java.util.HashSet;
import java.util.Set;

/**
 * Lets a thread's new tasks open their stores at the same time. Since 4.3 Streams starts one task
 * after another, and asks each store for its offset, which takes a write to object storage.
 *
 * <p>So a task's first question is answered with a timeout. Streams goes on to the next task, and
 * asks again after a poll.
 */
public final class OpensTogether implements ThreadListener {
  private final ThreadContext thread;

  /** The tasks that have been put off since they were last closed. */
  private final Set<TaskInternals> putOff = new HashSet<>();

  /** Those of them that Streams has yet to ask again. */
  private final Set<TaskInternals> waiting = new HashSet<>();

  public OpensTogether(ThreadContext thread) {
    this.thread = thread;
  }

  /**
   * Not with a local store on disk: at the second try, Streams would take its new files for those
   * of a crash.
   */
  boolean putsOff(StoreOwnership store) {
    var task = TaskInternals.of(store.context).orElse(null);
    long remote = thread.stores.ofTask(store.context).size();
    return task != null
        && task.persistentStores() == remote
        && putOff.add(task)
        && waiting.add(task);
  }

  @Override
  public void beforePoll() {
    waiting.forEach(TaskInternals::skipBackoff);
    waiting.clear();
  }

  @Override
  public void storeClosing(StoreOwnership store) {
    putOff.removeIf(task -> task.task().processorContext() == store.context);
  }
}
