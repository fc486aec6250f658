package dev.tidemark.flink.internals;

import java.util.Optional;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.checkpoint.CheckpointsCleaner;

/**
 * The job whose JobManager is making its checkpoint storage. No call gives a backend its
 * coordinator, but that is its caller, so it is taken from the stack. See
 * journal/flink-failures.md.
 */
public record StartingJob(CheckpointCoordinator coordinator) {
  private static final PrivateField CLEANER =
      new PrivateField(CheckpointCoordinator.class, "checkpointsCleaner");
  private static final PrivateField CLOSING =
      new PrivateField(CheckpointsCleaner.class, "cleanUpFuture");

  /** False on a TaskManager. */
  public static boolean isOnStack() {
    return CallStack.has(CheckpointCoordinator.class);
  }

  /** Empty unless {@code java.lang} is open, as Flink's default options make it. */
  public static Optional<StartingJob> find() {
    return CallStack.find(CheckpointCoordinator.class).map(StartingJob::new);
  }

  public CheckpointsCleaner cleaner() {
    return (CheckpointsCleaner) CLEANER.get(coordinator);
  }

  /** Both schedulers close it when they end the job or give it up, and not at a restart. */
  public static boolean hasEnded(CheckpointsCleaner cleaner) {
    return CLOSING.get(cleaner) != null;
  }
}
