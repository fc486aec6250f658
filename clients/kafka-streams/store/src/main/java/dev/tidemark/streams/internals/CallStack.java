package dev.tidemark.streams.internals;

import java.lang.StackWalker.StackFrame;
import java.util.List;
import org.apache.kafka.streams.processor.internals.ProcessorNode;

/** What Streams is doing on the calling thread, where only the stack tells. */
public final class CallStack {
  private static final int FRAMES_BELOW_CACHE = 16;

  private CallStack() {}

  private static boolean hasMethod(String... names) {
    var wanted = List.of(names);
    return StackWalker.getInstance()
        .walk(frames -> frames.map(StackFrame::getMethodName).anyMatch(wanted::contains));
  }

  /** Whether Streams has committed the thread's tasks for the last time, and is closing them. */
  public static boolean isStoppingCleanly() {
    return hasMethod("tryCloseCleanActiveTasks");
  }

  /** Whether Streams is suspending tasks that the group has revoked, and none that have failed. */
  public static boolean isRevokingCleanly() {
    return hasMethod("handleRevocation") && !hasMethod("closeDirtyAndRevive");
  }

  /** Whether Streams is closing a task's stores, and will keep their files. */
  public static boolean isClosingCleanly() {
    return hasMethod("closeClean");
  }

  /** Whether Streams is closing the stores of a task that has failed or was lost. */
  public static boolean isClosingDirty() {
    return hasMethod("closeDirty");
  }

  /** Whether Streams is pausing a task's input, to start it again from its committed offsets. */
  public static boolean isReviving() {
    return hasMethod("addPartitionsForOffsetReset");
  }

  /**
   * Whether Streams commits just the tasks that have not failed: before a revival, or at a stop.
   */
  public static boolean isCommittingSurvivors() {
    return hasMethod("handleCorruption", "tryCloseCleanActiveTasks");
  }

  /** Whether the record cache is the caller of a store, to write one of its entries. */
  public static boolean isFlushingCache() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .limit(FRAMES_BELOW_CACHE)
                    .anyMatch(frame -> frame.getMethodName().equals("putAndMaybeForward")));
  }

  /**
   * Whether a processor's {@code close} has called, or has forwarded the record. The task has
   * committed for the last time by then, but its state and its context are still those of one that
   * runs.
   */
  public static boolean isInClose() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getClassName().equals(ProcessorNode.class.getName()))
                    .anyMatch(frame -> frame.getMethodName().equals("close")));
  }

  /**
   * Whether {@code TopologyTestDriver} is building the topology. It has no real producer, and
   * nothing that it passes to a store tells it from a job that lacks {@code Tidemark.configure}.
   */
  public static boolean isInTestDriver() {
    var driver = "org.apache.kafka.streams.TopologyTestDriver";
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().startsWith(driver)));
  }
}
